"""Status lists a planned stripe as soon as its home depends on it, so that `trust-disks` can name it."""

import time

import pytest
from msgspec.structs import replace

from kestrel.cluster.layouts import Layout
from kestrel.control import diagnosis
from kestrel.control.messages import AskStatus
from kestrel.control.roster import Roster
from kestrel.log.route import Loss, Route, Voter
from tests.control.fleet import HollowNode


@pytest.mark.parametrize("has_lost_records", [False, True])
async def test_a_planned_stripe_is_listed_once_its_home_may_have_forgotten_opening_it(
    tmp_path, monkeypatch, has_lost_records
):
    def with_a_working_home(*arguments, describe_log=diagnosis._partition):
        log = describe_log(*arguments)
        return log if log.partition else replace(log, state="healthy", leader="a")

    monkeypatch.setattr(diagnosis, "_partition", with_a_working_home)
    node = await HollowNode("a", tmp_path, str(tmp_path / "meta")).start()
    await node.stop()
    view, route = node.view, Route(0, tuple(map(Voter, "abc")), term=3, leader="a")
    view.layouts = {0: Layout(version=10, planned=(1024,), serials=1)}
    loss = Loss(3, 10, 10, 2**32, ordered=has_lost_records)
    view.routes = {0: replace(route, loss=loss), 1024: replace(route, partition=1024)}
    logs = diagnosis.describe(view, Roster(60), time.monotonic(), AskStatus()).logs()
    assert (1024 in logs and logs[1024].state == "unavailable") == has_lost_records
