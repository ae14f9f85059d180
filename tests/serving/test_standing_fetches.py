"""A leader goes on answering the fetch of a process with few streams."""

import asyncio
import time
from collections.abc import AsyncIterator
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from msgspec.structs import replace

from kestrel.serving import publish, rounds
from kestrel.serving.messages import Fetch, Fetched, Fetches, Interest
from kestrel.settings import END_OF_TIME
from tests.serving.site import Reader, Site, clicks, running_site


@pytest.fixture
async def site(tmp_path: Path) -> AsyncIterator[Site]:
    with running_site(tmp_path) as site:
        yield site


def record_fetches(site: Site) -> list[Fetches]:
    call, sent = site.call, list[Fetches]()

    async def recorded(node: str, message: Any, *arguments: Any, **options: Any) -> Any:
        if isinstance(message, Fetches) and message.fetches:
            sent.append(message)
        return await call(node, message, *arguments, **options)

    site.call = recorded
    return sent


async def see_one_more(site: Site, reader: Reader, total: int, advertiser: str = "a1") -> None:
    site.send(f"{advertiser} {total}", advertiser)
    await site.until(lambda: total in map(clicks, reader.messages()))


@pytest.mark.parametrize("is_cheap", [True, False])
async def test_few_streams_get_their_updates_without_asking(site: Site, monkeypatch: Any, is_cheap: bool) -> None:
    monkeypatch.setattr(rounds, "CHEAP_MESSAGES_PER_S", 1000 if is_cheap else 5)
    await site.open_stream()
    await see_one_more(site, site, 2)
    sent = record_fetches(site)
    for total in range(3, 13):
        await see_one_more(site, site, total)
    assert len(sent) <= 4 if is_cheap else len(sent) >= 9 and not any(each.standing for each in sent)


async def test_a_leader_of_the_previous_release_is_asked_each_time(site: Site) -> None:
    handle = site.handlers[Fetches]
    site.handlers[Fetches] = lambda request: handle(replace(request, standing=()))
    await site.open_stream()
    for total in range(2, 6):
        await see_one_more(site, site, total)


async def test_a_stream_that_joins_is_followed_too(site: Site) -> None:
    await site.open_stream()
    await see_one_more(site, site, 2)
    await site.open_stream("a2", other := Reader())
    for total in range(1, 4):
        await see_one_more(site, other, total, "a2")
        await see_one_more(site, site, total + 2)


async def test_an_answer_that_was_held_up_states_its_age(site: Site) -> None:
    await site.open_stream()
    await see_one_more(site, site, 2)
    take, held = site.take_fetched, list[tuple[float, Fetched]]()
    site.take_fetched = lambda _, reply: held.append((time.monotonic(), reply))
    site.send("held")
    await site.until(lambda: held and held[-1][1].outcome.windows)
    await asyncio.sleep(0.5)
    site.received, site.take_fetched, now = b"", take, time.monotonic()
    for _, reply in held:
        take("", reply)
    (message,) = [each for each in site.messages() if each["windows"]]
    assert message["age_ms"] >= 1000 * (now - next(at for at, reply in held if reply.outcome.windows))


async def answers_to(site: Site, *keys: int, campaigns: int = 1) -> list[Fetched]:
    """All that a leader sends for fetches with these keys."""
    publisher, replies, since = publish._Publisher(site), list[Fetched](), site.timeline.position
    site.state.feed.folded(since, site.timeline, site.fold, 0, [])
    site.send("more", campaigns=campaigns)
    fetch = Fetch(since, 0, False, interests=[Interest(0, END_OF_TIME, ["a1"])], partition=0)
    session = SimpleNamespace(send=replies.append, peer="g", closed=False)
    for number, key in enumerate(keys):
        publisher.take(session, Fetches({number: fetch}, standing=((number, key),)))
    await site.until(lambda: not publisher._standing)
    return replies


async def test_a_standing_fetch_ends_by_itself_and_replaces_the_last_one(site: Site, monkeypatch: Any) -> None:
    monkeypatch.setattr(publish, "STANDING_ANSWERS", 3)
    replies = await answers_to(site, 7, 7)
    assert [(each.number, each.goes_on) for each in replies] == [(1, True), (1, True), (1, False)]
    assert [bool(each.outcome.windows) for each in replies] == [True, False, False]
    assert replies[2].waited_s > replies[1].waited_s + 0.002 > replies[0].waited_s + 0.004


async def test_a_large_answer_is_the_last(site: Site) -> None:
    assert [each.goes_on for each in await answers_to(site, 7, campaigns=2000)] == [False]
