"""`kestrel status` prints no figure that nobody has reported."""

import time

from msgspec.structs import replace

from kestrel.cli import status as command
from kestrel.control.diagnosis import describe
from kestrel.control.messages import AskStatus
from kestrel.control.roster import Roster
from kestrel.log.route import Route, Voter
from tests.control.fleet import HollowNode


async def test_a_partition_without_a_leader_has_no_lag_of_zero(tmp_path, capsys):
    node = await HollowNode("a", tmp_path, str(tmp_path / "meta")).start()
    await node.stop()
    node.view.routes = {0: Route(0, tuple(map(Voter, "abc")), term=3, leader="a")}
    status = describe(node.view, Roster(60), time.monotonic(), AskStatus())
    dead = status.partitions[0]

    def printed(part, *partitions):
        part(replace(status, partitions=list(partitions)))
        return capsys.readouterr().out

    assert printed(command._print_partitions, dead).split()[-6:] == ["?"] * 6
    assert "lag 0" not in printed(command._print_summary, dead)
    led = replace(dead, partition=1, leader="b")
    assert "without the partitions that have no leader" in printed(command._print_summary, dead, led)
    assert "without the partitions" not in printed(command._print_summary, led)
