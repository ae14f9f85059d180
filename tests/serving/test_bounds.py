"""A read costs what it asks for, and every bound on a reply's size still lets each reader advance."""

import asyncio
import json
from collections.abc import AsyncIterator
from itertools import count
from pathlib import Path
from typing import Any

import pytest

from kestrel import limits
from kestrel.errors import Invalid
from kestrel.serving import publish, streaming
from kestrel.serving.messages import Fetches, Gap, Load, Selection
from kestrel.serving.stream import difference
from kestrel.settings import END_OF_TIME, MINUTE_MS
from tests.node.hanging_up import whole_answer
from tests.serving.site import Reader, Site, clicks, request, running_site
from tests.serving.world import START

OPEN = 3
"""So many minutes take events that are not late."""


@pytest.fixture
async def site(tmp_path: Path) -> AsyncIterator[Site]:
    with running_site(tmp_path) as site:
        yield site


async def poll(site: Site, start: int, end: int, advertiser: str = "a1") -> Any:
    asked = request(advertiser=advertiser, from_=start * MINUTE_MS, to=end * MINUTE_MS)
    return json.loads((await whole_answer(site.reads.counts, asked)).body)


def record_loads(site: Site) -> list[list[int]]:
    load, sizes = site.handlers[Load], []

    async def recorded(asked: Load) -> Any:
        sizes.append([end - start for _, start, end in asked.ranges])
        return await load(asked)

    site.handlers[Load] = recorded
    return sizes


@pytest.mark.parametrize("back", [500, 90_000, 300_000])
async def test_two_polls_far_apart_load_only_their_own_minutes(site: Site, back: int) -> None:
    site.world.settle()
    await site.poll("a2")
    sizes = record_loads(site)
    old, new = await asyncio.gather(poll(site, START - back, START - back + 60), poll(site, START - 59, START + 1))
    is_expired = START - back < site.timeline.floor
    assert (old.get("status"), clicks(new)) == (410 if is_expired else None, 1)
    assert sum(map(sum, sizes)) == (60 if is_expired else 120)


async def test_adjacent_polls_are_not_joined_into_one_long_load(site: Site) -> None:
    site.world.settle()
    await site.poll("a2")
    sizes, ends = record_loads(site), range(START + 1, START - 30_000, -180)
    answers = await asyncio.gather(*(poll(site, end - 180, end) for end in ends))
    assert ({len(each["windows"]) for each in answers}, sum(map(clicks, answers))) == ({180}, 1)
    assert max(map(sum, sizes)) <= limits.WINDOWS_IN_ANSWER


async def test_a_top_stream_from_the_last_minute_begins(site: Site) -> None:
    await asyncio.wait_for(site.open_stream(top=1, from_=END_OF_TIME * MINUTE_MS), 10)
    assert site.messages()[0]["windows"] == []


def keep_changing(site: Site, advertisers: list[str], campaigns: int, in_turn: bool = False) -> None:
    """Before each fetch, each advertiser gets an event in every open minute, or in one after another."""
    for advertiser in advertisers:
        for minutes_ago in range(OPEN):
            site.send(f"wide{minutes_ago}", advertiser, campaigns, minutes_ago)
    call, fetches = site.call, count()

    async def call_after_changes(node: str, message: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(message, Fetches):
            number = next(fetches)
            for minutes_ago in [number % OPEN] if in_turn else range(OPEN):
                for advertiser in [*advertisers, "small"]:
                    site.send(f"change{number}.{minutes_ago}", advertiser, minutes_ago=minutes_ago)
        return await call(node, message, *arguments, **options)

    site.call = call_after_changes


async def all_advance(site: Site, readers: list[Reader]) -> None:
    for _ in range(3):
        for reader in readers:
            reader.received = b""
        await site.until(lambda: all(b'"c1"' in reader.received for reader in readers))


@pytest.mark.parametrize("campaigns", [30, 90, 200], ids=["a third of a reply", "most of one", "over one"])
@pytest.mark.parametrize("query", [{}, {"top": 25}], ids=["all", "top"])
async def test_advertisers_whose_changes_fill_a_reply_hold_up_neither_themselves_nor_others(
    site: Site, monkeypatch: pytest.MonkeyPatch, campaigns: int, query: dict[str, Any]
) -> None:
    monkeypatch.setattr(publish, "REPLY_BYTES", 25_000)
    names = ["mid1", "mid2", "mid3", "mid4"]
    keep_changing(site, names, campaigns)
    readers = {name: Reader() for name in [*names, "small"]}
    async with asyncio.timeout(20):
        for name, reader in readers.items():
            await site.open_stream(name, reader, from_=(START - 5) * MINUTE_MS, **query)
    await all_advance(site, [*readers.values()])
    for _ in range(3):
        answers = await asyncio.gather(*(poll(site, START - 5, START + 1, name) for name in readers))
        assert [each.get("detail") for each in answers] == [None] * 5


async def test_a_large_advertiser_advances_although_more_changes_between_its_turns_than_a_reply_holds(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    for name, value in ("LARGE_BYTES", 1000), ("_LARGE_ROWS", 10), ("LARGE_REPLY_BYTES", 20_000):
        monkeypatch.setattr(publish, name, value)
    monkeypatch.setattr(streaming, "BYTES_PER_S", 50_000)
    keep_changing(site, ["large1", "large2"], 200, in_turn=True)
    readers = [Reader(), Reader()]
    async with asyncio.timeout(20):
        for number, reader in enumerate(readers, 1):
            await site.open_stream(f"large{number}", reader, from_=(START - 5) * MINUTE_MS)
    await all_advance(site, readers)


async def test_a_stream_that_is_too_wide_ends_no_narrower_one(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in ("LARGE_BYTES", 1000), ("_LARGE_ROWS", 10), ("STREAMED_ROWS", 300):
        monkeypatch.setattr(publish, name, value)
    keep_changing(site, ["large"], 200)
    narrow = await site.open_stream("large", reader := Reader(), from_=START * MINUTE_MS)
    with pytest.raises(Invalid, match="a stream holds at most"):
        await site.open_stream("large", Reader(), from_=(START - 5) * MINUTE_MS)
    assert not narrow.closed
    await all_advance(site, [reader])


async def test_a_stream_that_can_never_catch_up_is_told_so(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    small = ("LARGE_BYTES", 1000), ("_LARGE_ROWS", 10), ("LARGE_REPLY_BYTES", 20_000), ("STREAMED_ROWS", 300)
    for name, value in small:
        monkeypatch.setattr(publish, name, value)
    monkeypatch.setattr(streaming, "BYTES_PER_S", 50_000)
    feed = await site.open_stream("large", from_=(START - 5) * MINUTE_MS)
    site.send("wide", "large", 200)
    await site.until(lambda: b'"c200"' in site.received)
    for minutes_ago in range(1, OPEN):
        site.send(f"wide{minutes_ago}", "large", 200, minutes_ago)
        site.received = b""
        await site.until(lambda: b'"c200"' in site.received)
    keep_changing(site, ["large"], 1, in_turn=True)
    await site.until(lambda: feed.closed)
    assert "use top" in site.messages()[-1]["detail"]


@pytest.mark.parametrize("after", ["ac", "acd", "bcd", "cba"])
def test_merging_a_difference_never_keeps_a_campaign_that_has_gone(after: str) -> None:
    def window(names: str) -> bytes:
        return json.dumps({name: {"clicks": 1} for name in names}, separators=(",", ":")).encode()

    changed = difference(window("ab"), window(after))
    assert changed is None or json.loads(window("ab")) | json.loads(changed) == json.loads(window(after))


async def test_slow_readers_hold_up_no_open_stream_of_their_advertiser(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(streaming, "UNSENT_BYTES", 1_000_000)
    site.send("wide", campaigns=4000)
    await site.open_stream()
    for _ in range(5):
        slow = await site.open_stream(reader=(reader := Reader()))
        await site.until(reader.messages)
        slow.congested = True
        if sum(each.sent_bytes for each in slow.view.streams if each.congested) > streaming.UNSENT_BYTES:
            break
    site.send("second")
    await site.until(lambda: 3 in map(clicks, site.messages()))


async def test_a_large_top_is_paced_by_the_bytes_that_it_takes(site: Site) -> None:
    site.send("wide", "large", 200)
    windows = publish._Windows(site.world.timeline, site.world.fold, {}, {})
    subject = Selection("large", None, tuple(f"c{n}" for n in range(100)))
    windows.fill_large(Gap(subject, [START], START))
    assert windows.costs == [(subject, len(windows.by_minute[START][subject]))]
