"""Answers, checked against a naive count after every move of a seeded partition."""

import csv
import io
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from kestrel.archive.query import CountsReader, TooMany
from kestrel.errors import Expired, NotLeader
from kestrel.serving.render import Label, csv_rows, finish_csv
from kestrel.serving.small import Layout, Sums, snapshot
from kestrel.serving.windows import Query, outline
from kestrel.settings import Settings
from kestrel.storage.store import MissingFiles
from kestrel.timeline.records import Restatement
from kestrel.timeline.timeline import Timeline
from tests.serving.answering import begin_answer, small_answer
from tests.serving.world import ADVERTISERS, START, World


def check_succession(old: dict[str, Any], new: dict[str, Any]) -> None:
    assert new["version"] >= old["version"]
    if new["version"] == old["version"]:
        assert new == old
    assert (old["kind"], new["kind"]) != ("exact", "provisional")
    assert new["closed"] >= old["closed"]
    if old["closed"] and old["campaigns"] != new["campaigns"]:
        assert new["cause"] in ("amendment", "epoch")


@pytest.mark.parametrize("seed", range(6))
def test_minutes_equal_a_recount_and_only_move_forward(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed, retention_minutes=45)
    seen: dict[tuple[str, int], dict[str, Any]] = {}
    causes = set()
    for _ in range(150):
        world.act()
        advertiser, (start, end) = world.random.choice(ADVERTISERS), world.span
        for minute, window in enumerate(world.read(Query(advertiser, None, list(range(start, end + 1)))), start):
            assert window["campaigns"] == world.expected(advertiser, minute, minute + 1)
            assert window["epoch"] == world.timeline.epoch_of(minute).number
            if window["kind"] == "exact":
                assert window["campaigns"] == world.expected(advertiser, minute, minute + 1, window["through"])
            check_succession(seen.get((advertiser, minute), window), window)
            seen[advertiser, minute] = window
            causes.add(window.get("cause"))
    assert causes >= {None, "close", "amendment"}


@pytest.mark.parametrize("seed", range(3))
def test_a_roll_up_is_the_sum_of_its_minutes(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed)
    for _ in range(150):
        world.act()
        advertiser, campaign = world.random.choice(ADVERTISERS), world.random.choice((None, "c1", "absent"))
        edges = sorted(world.random.sample(range(*world.span), 4))
        for (start, end), rollup in zip(
            pairwise(edges), world.read(Query(advertiser, campaign, edges, True)), strict=True
        ):
            minutes = world.read(Query(advertiser, None, list(range(start, end + 1))))
            expected = world.expected(advertiser, start, end)
            assert rollup["campaigns"] == {name: each for name, each in expected.items() if campaign in (None, name)}
            assert rollup["version"] == max(minute["version"] for minute in minutes)
            assert rollup["epochs"] == sorted({minute["epoch"] for minute in minutes})
            assert rollup["epoch"] == rollup["epochs"][-1]
            assert (rollup["kind"], rollup["closed"]) == (minutes[-1]["kind"], minutes[-1]["closed"])


@pytest.mark.parametrize("budget", [50_000, 10**6])
def test_remembered_sums_are_never_out_of_date(tmp_path: Path, budget: int) -> None:
    world, sums = World(tmp_path, 4), Sums(budget)
    for _ in range(200):
        world.act()
        advertiser, campaign = world.random.choice(ADVERTISERS[:2]), world.random.choice((None, "c1"))
        query = Query(advertiser, campaign, list(range(*world.span, 7)), True)
        asked = world.store, world.timeline, world.fold, query
        assert small_answer(*asked, sums=sums) == small_answer(*asked)


def test_a_range_that_moves_on_cannot_gather_more_than_the_loop_should_join(tmp_path: Path) -> None:
    world = World(tmp_path, 4)
    world.send()
    world.settle()
    with pytest.raises(TooMany):
        small_answer(world.store, world.timeline, world.fold, Query("a1", None, [*range(*world.span)]), sums=Sums(8000))


def test_a_capture_is_one_snapshot_however_late_its_blocks_are_read(tmp_path: Path) -> None:
    world = World(tmp_path, 1)
    for _ in range(40):
        world.act()
    finish = begin_answer(world.store, world.timeline, world.fold, Query("a1", None, list(range(*world.span))))
    before = finish()
    for _ in range(80):
        world.act()
    assert finish() == before


def test_what_is_unknown_is_an_error_and_never_zero(tmp_path: Path) -> None:
    world = World(tmp_path, 2, retention_minutes=20)
    for _ in range(60):
        world.act()
    world.settle()
    world.expire()
    start, end = world.span
    with pytest.raises(Expired):
        world.read(Query("a1", None, [start - 1, end], True))
    with pytest.raises(NotLeader):
        small_answer(world.store, world.timeline, None, Query("a1", None, [start, end], True))
    for block in world.timeline.select("block"):
        world.store.path(block.name).unlink()
    with pytest.raises(MissingFiles):
        world.read(Query("a1", None, [start, end], True))


def test_a_reader_that_outlives_a_block_names_it_as_missing(tmp_path: Path) -> None:
    world = World(tmp_path, 2)
    world.send()
    world.settle()
    blocks, edges = world.timeline.select("block"), [world.span[0], world.timeline.exact_until]
    reader = CountsReader(world.store, blocks, world.timeline.schedule, edges)
    for block in blocks:
        world.store.path(block.name).unlink()
    with pytest.raises(MissingFiles):
        reader.read("a10", None)


def test_a_long_range_before_the_first_cutover_costs_only_its_minutes_with_counts(tmp_path: Path) -> None:
    world = World(tmp_path, 2)
    world.accept([{"id": "e", "type": "click", "advertiser": "a1", "campaign": "c1", "time": world.now}])
    world.timeline.exact_until, query = 0, Query("a1", None, [START - 90_000, START + 9], True)
    taken = snapshot(world.timeline, world.fold, query, Layout(world.timeline, query.edges, True))
    assert [*taken.live] == [world.now // 60_000]


def test_csv_keeps_names_as_text_and_lists_empty_windows() -> None:
    counts = b'{"impressions":1,"clicks":2,"invalid_impressions":3,"invalid_clicks":4}'
    campaigns = b'{"=1+1":%b," @x":%b,"a,\\"b\\"\\r\\n\\u00ff":%b}' % (counts, counts, counts)
    label = Label(START, START + 1, "exact", True, 7, 1)
    text = finish_csv(csv_rows("-a", [(label, campaigns), (label, b"{}")]), 0, stale=True).decode()
    rows = list(csv.DictReader(io.StringIO(text, newline="")))
    assert [row["campaign"] for row in rows] == ["' @x", "'=1+1", 'a,"b"\r\nÿ', ""]
    assert [row["clicks"] for row in rows] == ["2", "2", "2", "0"]
    assert {(row["advertiser"], row["version"], row["stale"]) for row in rows} == {("'-a", "7", "true")}


def test_an_outline_does_not_grow_with_the_advertisers_that_replays_changed() -> None:
    counts = {f"a{number}": (2, 2, 1, 1) for number in range(1000)}
    replayed = Timeline(Settings(), changed={2: tuple(counts)}, restated={2: Restatement(0, 1, counts)})
    assert outline(replayed, 0, 1) == outline(Timeline(Settings()), 0, 1)
