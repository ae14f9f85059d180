"""The gateway's side of spend: it joins the partitions' answers, and says how fresh each is."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Coroutine, Iterable
from functools import partial
from typing import Any, NamedTuple

import msgspec
from msgspec import Struct

from kestrel import metrics
from kestrel.billing import relay
from kestrel.billing.spend import stream
from kestrel.billing.spend.messages import FRESHNESS, ListRated, Place, ReadBudgets, ReadSpend, Spend
from kestrel.errors import Expired, Invalid, KestrelError, NotFound
from kestrel.http import tokens
from kestrel.http.api import Access, Api
from kestrel.http.messages import JSON, Download, Reply, Request, Response
from kestrel.names import partition_of
from kestrel.serving import source
from kestrel.serving.host import Host
from kestrel.serving.render import fresh_for_s, good_for_s, is_stale
from kestrel.times import format_time, uptime

ASK_AGAIN_S = 0.85
"""A partition's answer that is older than this, after waiting for another partition, is replaced."""
_REPLICAS_S = 0.5


class Cursor(Struct, frozen=True, array_like=True):
    advertiser: str | None
    places: dict[int, Place]


class _Answer(NamedTuple):
    spend: Spend
    taken: float
    """An `uptime` that lies before its snapshot."""

    def age_ms(self, at: float) -> int | None:
        return self.spend.watermark.age_after(at - self.taken)


def install(node: Host, api: Api) -> None:
    api.route("GET", "/v1/spend", partial(_get, node))
    api.route("GET", "/v1/advertisers/{advertiser}/budgets", partial(_get_budgets, node), Access.ADVERTISER)
    stream.install(node, api)


async def _get_budgets(node: Host, request: Request) -> Reply:
    read = ReadBudgets(partition_of(request.advertiser, node.view.settings.partitions), request.advertiser)
    return relay.reply(node, await source.ask_leader(node, read.partition, read, relay.Document))


async def _get(node: Host, request: Request) -> Download:
    with contextlib.ExitStack() as held:
        body = await _gather(node, request, held)
        return Download(body.rest(node, held.pop_all()), stamp=body.stamp)


async def _gather(node: Host, request: Request, held: contextlib.ExitStack) -> _Body:
    """Closing `held` has the leaders drop their pieces of the answer."""
    source.check_open(node)
    advertiser, count = request.advertiser if "advertiser" in request.query else None, node.view.settings.partitions
    places = _read_cursor(request.query.get("after"), advertiser)
    numbers = range(count) if advertiser is None else [partition_of(advertiser, count)]
    reads = [ReadSpend(number, advertiser, places.get(number)) for number in numbers]
    answers, unknown, unavailable = dict[int, _Answer](), list[str](), list[int]()

    async def ask(read: ReadSpend) -> None:
        began = uptime()
        try:
            spend = await source.ask_leader(node, read.partition, read, Spend)
        except (Expired, NotFound):
            raise
        except KestrelError:
            if read.partition not in answers:
                unavailable.append(read.partition)
                unknown.extend(await _ask_replicas(node, read.partition) if advertiser is None else [advertiser])
        else:
            held.callback(relay.drop, node, spend.advertisers)
            if replaced := answers.get(read.partition):
                relay.drop(node, replaced.spend.advertisers)
            answers[read.partition] = _Answer(spend, began + spend.waited_s)

    await _all(map(ask, reads))
    outdated = {number for number, each in answers.items() if uptime() - each.taken > ASK_AGAIN_S}
    await _all(ask(read) for read in reads if read.partition in outdated)

    places |= {number: each.spend.place for number, each in answers.items()}
    oldest = min((each.spend.watermark.as_of for each in answers.values()), default=None)
    about: dict[str, object] = {
        "as_of": oldest and format_time(oldest),
        "stale": True,
        "cursor": tokens.encode(msgspec.msgpack.encode(Cursor(advertiser, places))),
        "unknown": sorted([*unknown, *(name for each in answers.values() for name in each.spend.unknown)]),
        "unavailable_partitions": sorted(unavailable),
    }
    return _Body(about, [each for _, each in sorted(answers.items())])


async def _all(calls: Iterable[Coroutine[Any, Any, None]]) -> None:
    """Raises the first error, and ends the other calls."""
    tasks = [*map(asyncio.create_task, calls)]
    try:
        await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()


async def _ask_replicas(node: Host, partition: int) -> set[str]:
    """The advertisers with rates, as far as any replica in reach knows them."""
    names: set[str] = set()

    async def ask(replica: str) -> None:
        with contextlib.suppress(KestrelError):
            names.update(await node.network.call(replica, ListRated(partition), list[str], _REPLICAS_S, bulk=True))

    route = node.view.routes.get(partition)
    await _all(map(ask, route.nodes if route else ()))
    return names


class _Body:
    def __init__(self, about: dict[str, object], answers: list[_Answer]) -> None:
        self._about, self._answers, self._stamped_for = about, answers, 0.0

    def stamp(self, ahead_s: float) -> Response:
        self._stamped_for = at = uptime() + ahead_s
        ages_ms = [each.age_ms(at) for each in self._answers]
        age_ms = None if not ages_ms or None in ages_ms else max(filter(None, ages_ms), default=0)
        if stale := is_stale(age_ms):
            metrics.STALE_ANSWERS.inc()
        opening = msgspec.json.encode(self._about | {"stale": stale})[:-1] + b',"advertisers":['
        return Response(opening, 200, JSON, good_until=at + good_for_s(age_ms), fresh_until=at + fresh_for_s(age_ms))

    async def rest(self, node: Host, held: contextlib.ExitStack) -> AsyncIterator[bytes]:
        with held:
            for answer in self._answers:  # Each waits until those before it have been read.
                held.enter_context(relay.keeping(node, answer.spend.advertisers))
            yield b""
            for index, answer in enumerate(each for each in self._answers if each.spend.advertisers.first):
                if index:
                    yield b","
                as_of = format_time(answer.spend.watermark.as_of)
                async with contextlib.aclosing(relay.fetch(node, answer.spend.advertisers)) as pieces:
                    async for piece in pieces:
                        freshness = {"as_of": as_of, "stale": is_stale(answer.age_ms(max(uptime(), self._stamped_for)))}
                        yield piece.replace(FRESHNESS, msgspec.json.encode(freshness)[1:-1])
        yield b"]}"


def _read_cursor(text: str | None, advertiser: str | None) -> dict[int, Place]:
    if text is None:
        return {}
    try:
        cursor = msgspec.msgpack.decode(tokens.decode(text), type=Cursor)
    except (ValueError, msgspec.DecodeError):
        raise Invalid(f"after {text[:64]!r} is not a cursor; give the `cursor` of an earlier answer") from None
    if cursor.advertiser != advertiser:
        raise Invalid("the cursor comes from a request with another `advertiser`")
    return cursor.places
