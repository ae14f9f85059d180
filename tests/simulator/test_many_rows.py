"""The stripes' sums in tiny pieces, as if they had millions of rows, while rules change and nodes fail."""

import asyncio
import json
from unittest.mock import AsyncMock, Mock

import pytest

from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.epochs import following
from kestrel.fastpath import striped_counts
from kestrel.fastpath.rebuild import Rebuild
from kestrel.fastpath.state import State
from kestrel.settings import Settings
from kestrel.slowpath import striped_counting
from kestrel.stripes import lending, merging, recounting, service
from kestrel.timeline import records
from kestrel.timeline.timeline import EFFECTS, Timeline
from tests.simulator.disasters import kill_all
from tests.simulator.run import simulate
from tests.simulator.test_activation import activate
from tests.simulator.test_hard_times import soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene, changing_rules


@pytest.mark.parametrize("seed", [0, 1])
def test_the_promises_hold_when_sums_and_recounts_are_cut_into_pieces(seed, monkeypatch):
    install, recounts, merges = service.install, Mock(wraps=EFFECTS[records.Recounted]), Mock(wraps=merging.merge)
    monkeypatch.setattr(service, "install", lambda node: (install(node), node.spawn(merging.keep_merged(node))))
    monkeypatch.setitem(EFFECTS, records.Recounted, recounts)
    monkeypatch.setattr(merging, "merge", merges)
    monkeypatch.setattr(recounting, "RECORD_ROWS", 1)
    for name, value in {"RECENT_BYTES": 0, "SLICE_ROWS": 1, "UNMERGED_BYTES": 0}.items():
        monkeypatch.setattr(striped_counts, name, value)
    assert simulate(seed, changing_rules, spread=True).oracle.seen["Enforce"]
    assert merges.called and any(call.args[1].hashed for call in recounts.call_args_list)


@pytest.fixture
def left_out(monkeypatch):
    """Every sum is too large for a checkpoint, and every minute for a message. Gives the sums that were borrowed."""
    fill, filled = striped_counts.Sum.fill, []
    monkeypatch.setattr(striped_counts, "CHECKPOINT_BYTES", -1)
    monkeypatch.setattr(striped_counting, "PIECE_ROWS", 2)
    monkeypatch.setattr(striped_counts.Sum, "fill", lambda own, *given: (filled.append(own), fill(own, *given))[1])
    return filled


@pytest.mark.parametrize("seed", [0, 1])
def test_the_promises_hold_when_checkpoints_leave_the_sums_out(seed, left_out):
    assert simulate(seed, changing_rules, spread=True).oracle.seen["Enforce"]
    assert left_out


@pytest.mark.parametrize("at_once", [False, True])
def test_restarted_replicas_borrow_the_sum_and_count_it_again_only_if_none_has_it(at_once, left_out):
    async def shown(scene):
        while (answer := await scene.reader.read("acme", confirmed=True)) is None:
            await asyncio.sleep(0.01)
        windows = [each for each in json.loads(b"[%b]" % answer.windows) if each["campaigns"]]
        return [(each["kind"], each["campaigns"]["c1"]["impressions"]) for each in windows]

    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(2)
        await scene.until(scene.closes_at)
        await scene.sender.send([scene.event(name, scene.closes_at) for name in "abcdef"])
        assert await shown(scene) == [("provisional", 6)]
        await scene.leader.spawn(scene.leader.partitions[scene.number].archive_all_written())
        await asyncio.sleep(0.5)
        if at_once:
            kill_all(world)
        for name in world.routes[scene.number].nodes if not at_once else world.names:
            if not at_once:
                world.processes[name].crash()
            world.start(name)
            await asyncio.sleep(0 if at_once else 3)
        assert await shown(scene) == [("provisional", 6)]
        assert bool(world.oracle.seen["Recounted"]) == at_once and (at_once or left_out)

    simulate(SEED, story)


async def test_both_sums_are_regained_although_an_epoch_comes_into_force_meanwhile(monkeypatch):
    """Bug 2200."""
    striped = striped_counts.StripedCounts(timeline := Timeline(Settings()))
    striped.current, striped.pending = striped_counts.Sum(None), striped_counts.Sum(None)

    async def borrow(node, partition, is_pending, own):
        if is_pending:
            striped.current, striped.pending = striped.current.followed_by(own, 0), striped_counts.Sum()
        own.fill([], 0)

    monkeypatch.setattr(lending, "_borrow", borrow)
    await lending.regain_sums(None, Mock(state=Mock(striped=striped), timeline=timeline))
    assert not (striped.current.is_missing or striped.pending.is_missing)


async def test_no_fold_is_attached_without_the_stripes_counts():
    state = State(Settings(), None)
    state.fold, state.striped.current = None, striped_counts.Sum(None)
    await Rebuild(state).catch_up(Fold(Settings()), Mock(), AsyncMock(), lambda: True)
    assert state.folding is None


def test_a_notice_compares_the_open_windows_one_minute_at_a_time(monkeypatch):
    compare, minutes = following.comparable_tables, []

    def noting(*tables):
        minutes.extend(len(each["minute"].unique()) for each in tables)
        return compare(*tables)

    async def story(world):
        scene = SpreadScene(world)
        next_minute = scene.event("b", (scene.minute + 1) * 60_000) | {"publisher": "p2"}
        await scene.until(next_minute["time"])
        await scene.sender.send([scene.event("a", world.start_ms), next_minute])
        activate(world, Epoch(2, Rules(block_publishers=("p2",))), notice="blocked")
        await soon(lambda: scene.timeline.in_force.number == 2)
        assert scene.timeline.changed == {2: ("acme",)}

    monkeypatch.setattr(following, "comparable_tables", noting)
    simulate(SEED, story)
    assert set(minutes) == {1} and len(minutes) >= 4
