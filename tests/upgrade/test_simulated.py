"""Mixed levels in the simulator, whose logs the real previous release then applies too."""

import subprocess
from unittest.mock import patch

import msgspec
import pytest

from kestrel import levels
from kestrel.log.entry import Snapshot
from kestrel.timeline.records import Level, encode_record
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline
from tests.simulator.oracle import Broken
from tests.simulator.upgrading import simulate_upgrade

APPLY = """
import sys, msgspec
from kestrel.log.entry import Entry
from kestrel.settings import Settings
from kestrel.timeline.timeline import Timeline

settings, entries = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=tuple[Settings, list[Entry]])
timeline = Timeline(settings)
for entry in entries:
    timeline.apply(entry)
sys.stdout.buffer.write(timeline.snapshot().state)
"""


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_through_an_upgrade_and_both_releases_read_the_log_alike(previous, seed):
    world = simulate_upgrade(seed, spread=seed % 3 > 0)
    for number, log in world.oracle.entries.items():
        if is_stripe(number):
            continue
        entries = [entry for _, entry in sorted(world.logs[number].items()) if entry.position in log]
        entries = entries[: [bytes(each.payload) for each in entries].index(encode_record(Level(levels.NEWEST)))]
        ours = Timeline(settings := world.cluster.of_new_timeline(), level=levels.PREVIOUS)
        for entry in entries:
            ours.apply(entry)
        theirs = subprocess.check_output(
            [previous, "-P", "-c", APPLY], input=msgspec.msgpack.encode((settings, entries))
        )
        assert Timeline.restore(Snapshot(0, 0, theirs)) == Timeline.restore(ours.snapshot())


def test_a_leader_that_raises_the_level_by_itself_is_caught():
    async def hasty(node, partition):
        return await partition.propose(Level(levels.NEWEST))

    with patch("kestrel.node.upgrading.log_level", hasty), pytest.raises(Broken, match="before the upgrade"):
        simulate_upgrade(0)
