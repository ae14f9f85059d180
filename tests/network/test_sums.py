"""One partition's part of the network's counts, from blocks of every layout, and the counting of users."""

import asyncio
import itertools
import random
import subprocess
import time
from collections import Counter
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import MagicMock

import msgspec
import numpy as np
import pyarrow as pa
import pytest
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive import block
from kestrel.archive._kernels import different_pairs
from kestrel.breakdown.gather import Breakdown
from kestrel.breakdown.groups import Rows
from kestrel.breakdown.leader import Plan, tasks_of
from kestrel.breakdown.messages import Question, Snapshot, Task
from kestrel.breakdown.scan import scan
from kestrel.counting.epoch import Epoch
from kestrel.counting.figures import Tally
from kestrel.counting.versions import NEWEST
from kestrel.errors import Invalid
from kestrel.serving.overall import replica, sums
from kestrel.serving.overall.messages import FollowTotals, Share
from kestrel.serving.runs import shared_labels
from kestrel.serving.windows import amended, labels_of, outline, visible_blocks
from kestrel.slowpath import compaction
from tests.slowpath.conftest import quick_disk, tiny_sizes, world  # noqa: F401
from tests.slowpath.test_against_recount import Story
from tests.slowpath.world import MIDNIGHT, World, event
from tests.upgrade.conftest import previous  # noqa: F401


def added_up(partition: World, edges: list[int], names: tuple[str, ...], since: int = -1) -> list[Share]:
    timeline, span = partition.timeline, (edges[0], edges[-1])
    captured = sums.Capture(outline(timeline, *span), visible_blocks(timeline, *span), {}, edges, True, names, since)
    return msgspec.msgpack.decode(sums.add_up(partition.store, captured), type=list[Share])


@pytest.mark.parametrize("seed", range(8))
def test_a_random_history_adds_up_to_its_advertisers_own_answers(
    tmp_path: Path, seed: int, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    if seed & 1:
        request.getfixturevalue("tiny_sizes")
        monkeypatch.setattr(sums, "FEW_NAMES", 1)
    monkeypatch.setattr(block, "OVERALL_ROWS", 0 if seed & 2 else 10**9)
    monkeypatch.setattr(compaction, "MINUTE_TOTALS_ROWS", 0 if seed & 4 else 10**9)
    story, versions = Story(tmp_path, seed), Counter[int]()
    rng, partition, timeline = story.random, story.world, story.world.timeline
    actions = [story.send] * 9 + [story.wait] * 4 + [story.step, story.settle, story.replay] * 3 + [story.compact] * 2
    for _ in range(8):
        for _ in range(15):
            rng.choice(actions)()
        if (first := max(timeline.floor, MIDNIGHT - 3000)) >= timeline.exact_until - 3:
            continue
        everyone = sorted({each["advertiser"] for _, each in partition.log})
        minutes = range(max(first, timeline.exact_until - 60), timeline.exact_until + 1)
        for edges in [*minutes], sorted({first, *rng.sample(minutes, 3)}), [first, timeline.exact_until]:
            names = tuple(sorted(rng.sample(everyone, rng.randrange(len(everyone) + 1))))
            own = {name: partition.read(name, edges) for name in everyone}
            shares = added_up(partition, edges, names)
            for at, (share, label) in enumerate(zip(shares, labels_of(timeline, edges, True), strict=True)):
                totals = {
                    name: sum((Tally(*each) for each in own[name][at].campaigns.values()), Tally()) for name in own
                }
                listed = msgspec.json.decode(b"{%b}" % share.advertisers, type=dict[str, Tally])
                assert listed == {name: totals[name] for name in names if totals[name].events}
                assert share.other == sum((totals[name] for name in own if name not in names), Tally())
                assert share.version == max(label.version, *(amended(label, each[at]).version for each in own.values()))
            since = rng.choice(shares).version
            assert added_up(partition, edges, names, since) == [share for share in shares if share.version > since]
        for share in added_up(partition, [*minutes], ()):
            assert share.version >= versions[share.start]
            versions[share.start] = share.version
    assert versions


@pytest.mark.parametrize("seed", range(3))
def test_shared_labels_differ_from_each_windows_own_only_in_their_times(tmp_path: Path, seed: int) -> None:
    story = Story(tmp_path, seed)
    rng, timeline = story.random, story.world.timeline
    for _ in range(60):
        rng.choice([story.send, story.wait] * 3 + [story.step, story.settle, story.replay])()
        minutes = range(max(timeline.floor, timeline.exact_until - 200), timeline.closed_until + 9)
        lost = replace(timeline, incomplete=[tuple(sorted(rng.sample(minutes, 2)))])
        for edges, rollup in (minutes, False), (minutes[::3], True), (sorted(rng.sample(minutes, 6)), True):
            shared, own = shared_labels(lost, edges, rollup), labels_of(lost, edges, rollup)
            assert [replace(a, start=b.start, end=b.end) for a, b in zip(shared, own, strict=True)] == own
            assert len({*shared}) < 40


def test_the_previous_release_reads_a_block_that_has_overall_totals(
    world: World,  # noqa: F811
    previous: str,  # noqa: F811
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(block, "OVERALL_ROWS", 0)
    world.send(*(event(f"e{number}", MIDNIGHT - 30 - number % 3) for number in range(7)))
    world.settle()
    (file,) = world.files("block")
    path = world.store.path(file.name)
    assert block.OVERALL in block._header(path)["totals"]
    script = f"""
import msgspec, numpy, pathlib
from kestrel.archive import block, series
ref = msgspec.msgpack.decode({msgspec.msgpack.encode(file)!r}, type=block.FileRef)
for edges in (0, 2**31), ({MIDNIGHT - 31}, 2**31):
    pieces = block.read_totals(pathlib.Path({str(path)!r}), ref, numpy.array(edges), series.ALL_KEYS)
    print(sum(int(piece.values.sum()) for piece in pieces))
"""
    assert subprocess.check_output([previous, "-P", "-c", script], text=True).split() == ["7", "5"]


def test_pairs_that_begin_alike_are_still_told_apart() -> None:
    rng = np.random.default_rng(1)
    pairs = np.stack([rng.integers(0, 5, 4000) << 50 | rng.integers(0, 3, 4000), rng.integers(0, 40, 4000)], axis=1)
    found = np.frombuffer(different_pairs(pairs), np.int64).reshape(-1, 2).tolist()
    assert sorted(map(tuple, found)) == sorted({*map(tuple, pairs.tolist())})


class _Runner:
    """Runs the gateway's jobs and the tasks in this process."""

    def __init__(self, partition: World) -> None:
        self._partition, self.tasks = partition, 0

    async def read(self, lane: str, job: Any, *arguments: Any) -> Any:
        return job(self._partition.store, *arguments)

    async def run(self, number: int, task: Task) -> Any:
        self.tasks += 1
        await asyncio.sleep(0)
        return scan(self._partition.store, msgspec.structs.replace(task, files=self._partition.files("archive")))


async def count_users(partition: World, folder: Path) -> tuple[list[int], int, int]:
    """Of the publishers p0 and p1, and of all. Also the passes and the tasks that this took."""
    runner, timeline, span = _Runner(partition), partition.timeline, (MIDNIGHT - 30, MIDNIGHT)
    node: Any = SimpleNamespace(workers=runner, view=SimpleNamespace(folder=folder), spawn=asyncio.create_task)
    breakdown = Breakdown(node, Question(*span, ("publisher",), 2, counts_users=True))
    breakdown._runner = runner  # type: ignore[assignment]
    plan = Plan(
        Snapshot(True, 0, [1]), timeline.settings, timeline.schedule, timeline.archived, tasks_of(timeline, *span, True)
    )
    top = Rows(pa.array([b"p0", b"p1"]), np.ones((2, 4), np.int64)).pack()
    found = await breakdown._users({0: plan}, top, 3)
    return found.tolist(), breakdown.progress.number - 1, runner.tasks


async def test_more_users_than_a_task_or_the_disk_holds_are_counted_exactly(
    world: World,  # noqa: F811
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    rng, seen = random.Random(1), set[tuple[str, str]]()
    for minute in range(MIDNIGHT - 30, MIDNIGHT - 24):
        own = [(f"p{rng.randrange(3)}", f"u{rng.randrange(3000)}") for _ in range(1500)]
        world.send(*(event(f"{minute}-{at}", minute, publisher=name, user=user) for at, (name, user) in enumerate(own)))
        seen.update(own)
    world.settle()
    right = [len({user for name, user in seen if name in names}) for names in (["p0"], ["p1"], ["p0", "p1", "p2"])]
    assert await count_users(world, tmp_path) == (right, 1, 1)

    monkeypatch.setattr(limits, "USERS_IN_TASK", 400)
    found, passes, tasks = await count_users(world, tmp_path)
    assert (found, passes) == (right, 1) and tasks > 20

    monkeypatch.setattr(limits, "USERS_ON_DISK", 2000)
    found, passes, _ = await count_users(world, tmp_path)
    assert found == right and passes > 3

    monkeypatch.setattr(limits, "USERS_ON_DISK", 200)
    with pytest.raises(Invalid, match="over 3,200 users together"):
        await count_users(world, tmp_path)


async def test_a_placeholder_is_a_user_only_in_minutes_whose_definition_says_so(tmp_path: Path) -> None:
    """Bug 2002."""
    partition, users = World(tmp_path), ["u", "null", "undefined", "00000000-0000-0000-0000-000000000000"]
    partition.timeline.schedule = [(0, Epoch(1, definition=1)), (MIDNIGHT - 20, Epoch(2, definition=NEWEST))]
    for minute, publisher in (MIDNIGHT - 21, "p0"), (MIDNIGHT - 20, "p1"):
        partition.send(*(event(f"{minute}-{user}", minute, publisher=publisher, user=user) for user in users))
    partition.settle()
    assert (await count_users(partition, tmp_path))[0] == [4, 1, 4]


def test_a_pause_of_the_leaders_machine_is_not_taken_for_the_cost_of_an_update(monkeypatch: pytest.MonkeyPatch) -> None:
    clock = SimpleNamespace(monotonic=itertools.count(0, 10).__next__, thread_time=time.thread_time)
    monkeypatch.setattr(replica, "time", clock)
    for name in "source", "check_readable", "_start_of":
        monkeypatch.setattr(replica, name, MagicMock())
    home = MagicMock(timeline=MagicMock(closed_until=0), state=MagicMock(feed=MagicMock(revised=0)))
    totals = replica._provisional_changes(home, FollowTotals(0, (), 1, 0, False, False, partition=0), True, 0)
    assert totals and totals.loop_s < 10
