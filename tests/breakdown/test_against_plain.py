"""Random histories, broken down by the workers' jobs and in plain Python."""

import json
import random
import re
from collections.abc import Sequence
from functools import cache
from pathlib import Path
from typing import Any

import pytest
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive import block, ordered
from kestrel.breakdown import from_counts, groups, leader
from kestrel.breakdown.from_counts import Subtotal, add_up, largest
from kestrel.breakdown.messages import FIELDS, Found, Pass, Question, Snapshot, Task
from kestrel.breakdown.render import render
from kestrel.breakdown.scan import scan
from kestrel.breakdown.search import Search, advance, combine
from kestrel.counting import reference
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Invalid
from kestrel.settings import MINUTE_MS
from kestrel.slowpath import compaction
from kestrel.timeline.files import visible
from tests.breakdown import plain
from tests.slowpath.conftest import quick_disk, tiny_sizes, world  # noqa: F401
from tests.slowpath.test_against_recount import Story
from tests.slowpath.world import MIDNIGHT, World, event


def shown(partition: World, question: Question, top: Found) -> dict[str, Any]:
    answer = json.loads(render(partition.store, question, top, [Snapshot(True, 0, [1])], False))
    return {"rows": answer["rows"], "other": answer["other"]}


def scanned(partition: World, question: Question, first_bytes: int = 1 << 20) -> tuple[dict[str, Any], int]:
    """The answer, and how many passes it took."""
    store, timeline, files = partition.store, partition.timeline, partition.files("archive")
    tasks = leader.tasks_of(timeline, question.start, question.end)
    fixed = timeline.settings, timeline.schedule, timeline.archived, files
    outcome: Search | Found | None = None
    passes = 0
    while not isinstance(outcome, Found):
        wanted, passes = outcome.wanted if outcome else Pass(None, first_bytes), passes + 1
        parts = [scan(store, Task(replace(question, start=start, end=end), wanted, *fixed)) for start, end in tasks]
        outcome = advance(store, question, outcome, [combine(store, question, wanted, parts[:2]), *parts[2:]])
    return shown(partition, question, outcome), passes


def judged(partition: World) -> list[tuple[Any, int]]:
    timeline = partition.timeline
    log = [each for position, each in partition.log if position <= timeline.archived]
    originals = reference.originals(log, timeline.settings.dedup_minutes)
    return plain.judged(originals, cache(lambda minute: reference.Version1(timeline.epoch_of(minute).rules)))


def expected(events: Sequence[tuple[Any, int]], question: Question) -> dict[str, Any]:
    chosen = [
        (each, kind)
        for each, kind in events
        if question.start <= each["time"] // MINUTE_MS < question.end
        if question.advertiser in (None, each["advertiser"]) and question.campaign in (None, each["campaign"])
    ]
    return plain.breakdown(chosen, question.by, question.top)


@pytest.mark.parametrize("seed", range(12))
def test_a_random_history_is_broken_down_as_plain_python_does(
    tmp_path: Path, seed: int, request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch
) -> None:
    if seed % 2:
        request.getfixturevalue("tiny_sizes")
        monkeypatch.setattr(ordered, "BATCH_RECORDS", 7)
        monkeypatch.setattr(leader, "TASK_RECORDS", 60)
        monkeypatch.setattr(from_counts, "JOB_S", 0)
        monkeypatch.setattr(block, "_BATCH_PAGES", 1)
    if seed % 4 < 2:
        monkeypatch.setattr(compaction, "MINUTE_TOTALS_ROWS", 0)
    monkeypatch.setattr(groups, "BUCKET_BITS", 8)
    monkeypatch.setattr(limits, "BREAKDOWN_BYTES", 4000 if seed % 3 else 1 << 20)
    story = Story(tmp_path, seed)
    rng, partition, timeline = story.random, story.world, story.world.timeline
    actions = [story.send] * 9 + [story.wait] * 4 + [story.step, story.settle, story.replay] * 3 + [story.compact]
    for _ in range(120):
        rng.choice(actions)()
    partition.settle()
    events, now = judged(partition), partition.now_ms // MINUTE_MS
    for _ in range(10):
        start = max(timeline.floor, rng.choice([0, 0, MIDNIGHT - 8, MIDNIGHT]))
        only = rng.choice([None, None, "whale", "a"]), rng.choice([None, None, None, "c"])
        by, top = tuple(rng.sample(FIELDS, rng.choice([1, 1, 1, 2, 3]))), rng.choice([0, 1, 3, 100])
        question = Question(start, max(start, rng.choice([now + 1, now - 2])), by, top, *only)
        assert scanned(partition, question, rng.choice([100, 1 << 20]))[0] == expected(events, question), question
        question = replace(question, by=("advertiser",), end=max(start, timeline.exact_until))
        blocks = visible(partition.files("block"), timeline.schedule, question.start, question.end)
        done = Subtotal()
        while not done.rows or done.blocks < len(blocks):
            done = add_up(partition.store, question, done, done.next_of(blocks), [])
        counted = largest(partition.store, question, done)
        assert shown(partition, question, counted) == expected(events, question), question


def test_the_cap_falls_on_the_later_clicks_wherever_they_lie(tmp_path: Path) -> None:
    partition = World(tmp_path, rules=Rules(max_clicks_per_user=2))
    for number in range(40):
        # Late clicks, each in a file of its own, beside one of another day. Compaction then mixes the files.
        days = random.Random(number).randrange(1, 20)
        click = event(f"e{number}", MIDNIGHT - 30, "click", user="u", publisher=f"p{99 - number}")
        partition.send(click, event(f"o{number}", MIDNIGHT - 1440 * days, "click"))
        partition.settle()
        if number % 7 == 6:
            partition.compact()
    rows = scanned(partition, Question(MIDNIGHT - 30, MIDNIGHT, ("publisher",)))[0]["rows"]
    assert [row["publisher"] for row in rows if row["clicks"]] == ["p98", "p99"]
    assert sum(row["invalid_clicks"] for row in rows) == 38


@pytest.fixture
def crowd(world: World, monkeypatch: pytest.MonkeyPatch) -> World:  # noqa: F811
    """6,000 users with an event each, and three with more, of whom one is never the busiest in any minute."""
    monkeypatch.setattr(groups, "BUCKET_BITS", 12)
    monkeypatch.setattr(leader, "TASK_RECORDS", 1000)
    monkeypatch.setattr(limits, "BREAKDOWN_BYTES", 20_000)
    for minute in range(MIDNIGHT - 30, MIDNIGHT):
        users = [f"u{minute}-{number}" for number in range(200)] + ["steady"]
        users += {MIDNIGHT - 5: ["burst"] * 25, MIDNIGHT - 9: ["spike"] * 20}.get(minute, [])
        world.send(*(event(f"{minute}-{at}", minute, user=user) for at, user in enumerate(users)))
    world.settle()
    return world


def test_the_top_of_more_keys_than_memory_holds_is_exact(crowd: World) -> None:
    question = Question(MIDNIGHT - 30, MIDNIGHT, ("user",), 3)
    answer, passes = scanned(crowd, question, 2000)
    assert [(row["user"], row["impressions"]) for row in answer["rows"]] == [
        ("steady", 30),
        ("burst", 25),
        ("spike", 20),
    ]
    assert (answer["other"]["impressions"], passes) == (6000, 2)
    answer, passes = scanned(crowd, question := replace(question, top=50), 2000)
    assert answer == expected(judged(crowd), question) and passes > 10


def test_a_top_that_would_take_too_many_passes_is_refused(crowd: World, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(limits, "BREAKDOWN_PASSES", 5)
    question = Question(MIDNIGHT - 30, MIDNIGHT, ("user",), 50)
    with pytest.raises(
        Invalid, match=r"in 5 passes; ask for the top 3, .* or one advertiser, or one campaign$"
    ) as refusal:
        scanned(crowd, question, 2000)
    minutes = int(re.findall(r"about (\d+) minutes", str(refusal.value))[0])
    for advised in replace(question, top=3), replace(question, start=MIDNIGHT - minutes):
        assert scanned(crowd, advised, 2000)[0] == expected(judged(crowd), advised)


def test_a_pass_that_overflows_is_repeated_for_fewer_keys(crowd: World) -> None:
    """The first pass measures short keys, and the fullest buckets then hold long ones."""
    long = [event(f"x{n}-{copy}", MIDNIGHT - 1, user=f"{n:0>900}") for n in range(40) for copy in range(15)]
    crowd.send(*long)
    crowd.settle()
    question = Question(MIDNIGHT - 30, MIDNIGHT, ("user",), 5)
    answer, passes = scanned(crowd, question, 2000)
    assert answer == expected(judged(crowd), question) and passes > 2


def test_a_reader_may_name_a_removed_views_field_only_for_minutes_that_have_it() -> None:
    """Bug 2224."""
    schedule = [(0, Epoch(1, views={"members": ("member",)})), (100, Epoch(2, views={"geo": ("country",)}))]
    allowed = [leader.viewed(schedule, *minutes) for minutes in ((90, 100), (90, 101), (100, 110))]
    assert allowed == [("country", "member"), ("country",), ("country",)]
