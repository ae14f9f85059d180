"""Tops and large answers, against a naive count. Small and large answers are made in different ways, and must agree."""

import json
import random
from itertools import pairwise
from pathlib import Path
from typing import Any

import pytest

from kestrel import limits
from kestrel.archive import block, scan_counts
from kestrel.archive.query import TooMany
from kestrel.errors import Invalid
from kestrel.serving import exact, top
from kestrel.serving.large import capture, write_large
from kestrel.serving.windows import Query, Top
from kestrel.settings import MINUTE_MS
from tests.serving.answering import small_answer
from tests.serving.world import ADVERTISERS, HISTORY, NAMES, START, World


def large(world: World, query: Query, csv: bool = False) -> tuple[bytes, int | None]:
    cells = world.fold.counter.tallies.rows(query.advertiser, query.edges[0], query.edges[-1], query.campaign)
    pieces, ranked, _ = write_large(world.store, capture(world.timeline, query, cells), csv)
    return b"".join(pieces), ranked


def small(world: World, query: Query, csv: bool = False) -> tuple[bytes, int | None]:
    return small_answer(world.store, world.timeline, world.fold, query, csv)


def parsed(answer: tuple[bytes, int | None]) -> tuple[list[dict[str, Any]], int | None]:
    return json.loads(b"[%b]" % answer[0]), answer[1]


def send_many(world: World, events: int) -> None:
    draw = world.random
    world.accept(
        [
            {
                "id": str(draw.getrandbits(64)),
                "type": draw.choice(("impression", "click")),
                "advertiser": draw.choice(ADVERTISERS),
                "campaign": f"{draw.choice('cÉ')}{int(40 * draw.random() ** 2)}",
                "publisher": draw.choice(("p1", "p2")),
                "time": world.now - draw.choice((0, 1, draw.randrange(HISTORY))) * MINUTE_MS,
            }
            for _ in range(events)
        ]
    )


def check(world: World, query: Query) -> None:
    windows, ranked = answer = parsed(large(world, query))
    assert parsed(small(world, query)) == answer
    assert large(world, query, csv=True) == small(world, query, csv=True)

    def expected(start: int, end: int) -> dict[str, dict[str, int]]:
        found = world.expected(query.advertiser, start, end)
        return {name: counts for name, counts in found.items() if query.campaign in (None, name)}

    kept = whole = expected(query.edges[0], query.edges[-1])
    if query.top is not None:
        matching = [name for name in whole if query.top.search.lower() in name.lower()]
        order = sorted(matching, key=lambda name: (-sum(whole[name].values()), name))
        kept = query.top.names or order[query.top.offset :][: query.top.count]
        assert ranked == len(matching)
    for window, bounds in zip(windows, pairwise(query.edges), strict=True):
        counts = expected(*bounds)
        assert window["campaigns"] == {name: each for name, each in counts.items() if name in kept}
        other = {kind: sum(each[kind] for name, each in counts.items() if name not in kept) for kind in NAMES}
        assert window.get("other") == (query.top and other)


@pytest.mark.parametrize("seed", range(6))
def test_any_top_of_any_range_equals_a_naive_count(tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int) -> None:
    for module, name, value in (block, "PAGE_KEYS", 7), (block, "_BATCH_PAGES", 3), (scan_counts, "_SLACK_ROWS", 50):
        monkeypatch.setattr(module, name, value)
    monkeypatch.setattr("kestrel.serving.large.PIECE_BYTES", 1000)
    world, draw = World(tmp_path, seed), random.Random(seed)
    for _ in range(40):
        send_many(world, 30)
        for _ in range(3):
            world.act()
        start, end = world.span
        step, first = draw.choice((1, 1, 7, 15, 60, 10_000)), draw.choice((start, draw.randrange(start, end)))
        edges = [first, *range(first + step - first % step, end, step), end]
        for _ in range(2):
            ranking = Top(draw.randrange(9), draw.choice((0, 0, 3)), draw.choice(("", "", "é1")))
            chosen = draw.choice((None, ranking, ranking, Top(0, names=("c1", "x"))))
            advertiser, campaign = draw.choice(ADVERTISERS[::2]), draw.choice((None, None, None, "c1"))
            check(world, Query(advertiser, campaign, edges, step > 1, chosen))


def test_limits_apply_to_what_is_sent(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    world = World(tmp_path, 1)
    send_many(world, 3000)
    world.settle()
    send_many(world, 1000)
    minutes = list(range(*world.span))
    with monkeypatch.context() as patch, pytest.raises(TooMany):
        patch.setattr(exact, "SMALL_ROWS", 100)
        small(world, Query("a1", None, minutes))
    monkeypatch.setattr(limits, "ROWS_IN_ANSWER", 100)
    with pytest.raises(Invalid, match="top campaigns"):
        large(world, Query("a1", None, minutes))
    assert large(world, Query("a1", None, minutes, top=Top(2)))[1] == 80
    assert len(parsed(large(world, Query("a1", None, list(world.span), True)))[0][0]["campaigns"]) == 80
    monkeypatch.setattr(limits, "ANSWER_BYTES", 9000)
    with pytest.raises(Invalid, match="top campaigns"):
        large(world, Query("a1", None, minutes, top=Top(2)))


def test_a_streams_live_window_is_the_same_as_an_answers(tmp_path: Path) -> None:
    world = World(tmp_path, 2)
    send_many(world, 500)
    names = "c0", "É1", "absent"
    for minute in range(world.now // MINUTE_MS - 1, world.now // MINUTE_MS + 2):
        (window,) = world.read(Query("a1", None, [minute, minute + 1], top=Top(3, names=names)))
        live = json.loads(b'{"campaigns":%b}' % top.live(world.fold, "a1", minute, names))
        assert live == {"campaigns": window["campaigns"], "other": window["other"]}


def test_many_windows_are_cut_by_the_worker(tmp_path: Path) -> None:
    world = World(tmp_path, 3)
    send_many(world, 500)
    large(world, Query("a1", None, list(range(*world.span))))  # The worker remembers live campaigns in their own order.
    world.settle()
    edges = list(range(START - 300, START + 5))
    uncut = Query("a1", None, [edges[0], edges[-1]], steps=("minute", "UTC"))
    assert parsed(large(world, uncut)) == parsed(large(world, Query("a1", None, edges)))
    assert large(world, uncut, csv=True) == large(world, Query("a1", None, edges), csv=True)
