"""`GET /v1/spend/stream`: tells ad servers which budgets are spent.

A gateway follows each partition once, however many readers it has, and only while it has any.
"""

from __future__ import annotations

import asyncio
import contextlib
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

import msgspec

from kestrel import limits
from kestrel.billing import relay
from kestrel.billing.spend.messages import ReadStates, State, States
from kestrel.errors import KestrelError
from kestrel.http import broadcast
from kestrel.http.api import Api
from kestrel.http.messages import Feed, Request, chunk_of
from kestrel.names import partition_of
from kestrel.serving import source
from kestrel.serving.host import Host
from kestrel.serving.render import Watermark, fresh_for_s, is_stale
from kestrel.times import format_time, uptime

HEARTBEAT_S = 0.8
GATHER_S = 0.08
"""All leaders look at the same moment. A change waits so long for those of the others, to share their message."""
RETRY_S = 0.2
_FEEDS_IN_TURN = 200
_COPIED_BYTES = 16 * limits.KIB


def install(node: Host, api: Api) -> None:
    api.route("GET", "/v1/spend/stream", Hub(node).open)


class _Followed:
    """What a gateway knows of one partition."""

    def __init__(self) -> None:
        self.closed: dict[str, dict[str | None, State]] = defaultdict(dict)
        """By advertiser and campaign, the states that are not open."""
        self.version: tuple[int, int] | None = None
        self.mark: Watermark | None = None
        self.taken = 0.0
        """An `uptime` that lies before the watermark."""
        self.has_failed = False

    def take(self, version: tuple[int, int], states: list[State]) -> list[State]:
        """Returns what has changed. Another sheet than before lists all that are not open."""
        if self.version is None or self.version[0] != version[0]:
            listed = {(each.advertiser, each.campaign) for each in states}
            known = ((name, campaign) for name, own in self.closed.items() for campaign in own)
            states = [*states, *(State(*key, "open") for key in known if key not in listed)]
        self.version, changes = version, []
        for each in states:
            before = self.closed[each.advertiser].pop(each.campaign, None)
            if each.state != "open":
                self.closed[each.advertiser][each.campaign] = each
            if each.state != (before.state if before else "open"):
                changes.append(each)
        return changes


class Hub:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._feeds: dict[Feed, str | None] = {}
        """Each with its advertiser, if it has one."""
        self._joining: dict[Feed, str | None] = {}
        self._partitions: list[_Followed] = []
        self._changes: dict[tuple[str, str | None], State] = {}
        self._woken, self._is_running = asyncio.Event(), False
        self._common_beat = 0.0
        """When the feeds of all advertisers need a heartbeat. Any message to them stands for one."""

    async def open(self, request: Request) -> Feed:
        source.check_open(self._node)
        advertiser = request.advertiser if "advertiser" in request.query else None
        feed: Feed = Feed(lambda: (self._feeds.pop(feed, None), self._joining.pop(feed, None)))
        self._joining[feed] = advertiser
        self._woken.set()
        if not self._is_running:
            self._is_running = True
            self._node.spawn(self._run())
        return feed

    async def _run(self) -> None:
        self._partitions, self._changes = [_Followed() for _ in range(self._node.view.settings.partitions)], {}
        tasks = [self._node.spawn(self._follow(*each)) for each in enumerate(self._partitions)]
        try:
            self._common_beat = own_beat = uptime()
            while self._feeds or self._joining:
                beat = min(own_beat, self._common_beat)
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(self._woken.wait(), max(0, beat - GATHER_S - uptime()))
                await asyncio.sleep(GATHER_S)
                self._woken.clear()
                if is_beat := uptime() >= own_beat - GATHER_S:
                    own_beat = uptime() + HEARTBEAT_S
                await self._send(is_beat)
        finally:
            self._is_running = False
            for task in tasks:
                task.cancel()

    async def _follow(self, number: int, known: _Followed) -> None:
        while True:
            began, node = uptime(), self._node
            try:
                answer = await source.ask_leader(node, number, ReadStates(number, known.version), States)
                async with contextlib.aclosing(relay.fetch(node, answer.states)) as pieces:
                    states = msgspec.msgpack.decode(b"".join([each async for each in pieces]), type=list[State])
            except KestrelError:
                known.has_failed = True
                await asyncio.sleep(RETRY_S)
                continue
            changes = known.take(answer.version, states)
            known.mark, known.taken, known.has_failed = answer.watermark, began + answer.waited_s, False
            self._changes |= {(each.advertiser, each.campaign): each for each in changes}
            if changes or self._joining:
                self._woken.set()
            await asyncio.sleep(answer.next_s)

    async def _send(self, is_beat: bool) -> None:
        """What each message says is settled before the first is written, since answers arrive between the turns."""
        changes: dict[str | None, list[State]] = defaultdict(list)
        for each in self._changes.values():
            changes[None].append(each)
            changes[each.advertiser].append(each)
        self._changes, names = {}, {*self._feeds.values()}
        news = {name for name in names - {None} if is_beat or name in changes}
        if changes or uptime() >= self._common_beat - GATHER_S:
            self._common_beat, news = uptime() + HEARTBEAT_S, news | (names & {None})
        messages = {name: self._message(name, changes.get(name, ())) for name in news}
        due = [(feed, messages[name]) for feed, name in self._feeds.items() if name in messages]
        ready = {name for name in self._joining.values() if all(p.mark or p.has_failed for _, p in self._of(name))}
        firsts = {name: self._message(name, self._all_closed(name)) for name in ready}
        for feed in [feed for feed, name in self._joining.items() if name in ready]:
            self._feeds[feed] = name = self._joining.pop(feed)
            due.append((feed, firsts[name]))
        for at in range(0, len(due), _FEEDS_IN_TURN):
            _send_all(due[at : at + _FEEDS_IN_TURN])
            await asyncio.sleep(0)

    def _of(self, advertiser: str | None) -> list[tuple[int, _Followed]]:
        every = [*enumerate(self._partitions)]
        return every if advertiser is None else [every[partition_of(advertiser, len(every))]]

    def _all_closed(self, advertiser: str | None) -> Iterator[State]:
        for _, known in self._of(advertiser):
            for own in known.closed.values() if advertiser is None else [known.closed.get(advertiser, {})]:
                yield from own.values()

    def _message(self, advertiser: str | None, states: Iterable[State]) -> _Message:
        partitions, now = self._of(advertiser), uptime()
        ages = [each.mark.age_after(now - each.taken) if each.mark else None for _, each in partitions]
        age_ms = None if None in ages else max(filter(None, ages), default=0)
        as_of = min(each.mark.as_of if each.mark else 0 for _, each in partitions)
        unavailable = [number for number, each in partitions if each.has_failed]
        rest = msgspec.json.encode({"unavailable_partitions": unavailable, "states": [*states]})[1:] + b"\n\n"
        fresh_until = -math.inf if unavailable or is_stale(age_ms) else now + fresh_for_s(age_ms)
        return _Message(msgspec.json.encode(format_time(as_of) if as_of else None), rest, fresh_until)


def _send_all(due: list[tuple[Feed, _Message]]) -> None:
    """Nearly all feeds get the same message."""
    feeds_of: defaultdict[int, list[Feed]] = defaultdict(list)
    for feed, message in due:
        feeds_of[id(message)].append(feed)
    for key, message in {id(message): message for _, message in due}.items():
        message.send(feeds_of[key])


class _Message(NamedTuple):
    as_of: bytes
    rest: bytes
    fresh_until: float

    def send(self, feeds: list[Feed]) -> None:
        if len(self.rest) < _COPIED_BYTES:
            opening, until = self._opening()
            left = broadcast.send_each(feeds, [chunk_of(opening + self.rest)] * len(feeds), math.inf, until)
            feeds = [feeds[index] for index in left]
        for feed in feeds:
            opening, until = self._opening()
            feed.send_pieces([opening, self.rest], fresh_until=until)

    def _opening(self) -> tuple[bytes, float]:
        """With its `fresh_until`."""
        is_fresh = uptime() < self.fresh_until
        opening = b'data: {"as_of":%b,"stale":%b,' % (self.as_of, b"false" if is_fresh else b"true")
        return opening, self.fresh_until if is_fresh else math.inf
