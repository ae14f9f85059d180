"""Chooses the campaigns of streams that follow a top, and chooses again when others may have overtaken them."""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import Struct

from kestrel.errors import KestrelError
from kestrel.serving import source
from kestrel.serving.host import Asker
from kestrel.serving.messages import Selection, Subject, selection_of
from kestrel.serving.render import NO_OTHERS
from kestrel.serving.stream import Stream
from kestrel.serving.where import Where
from kestrel.topics import topic

LARGEST_TOP = 10_000
REVIEW_S = 0.5
FULL_TOP_S = 30.0
"""About how long a full top is kept. One with room is chosen again as soon as a campaign is seen outside it."""
_AT_ONCE = 16


@topic(0xA0E944D3)
class ChooseTop(source.Read, frozen=True):
    """Ranks campaigns by their events from `start` until now."""

    advertiser: str
    campaign: str | None
    start: int
    count: int
    view: str = ""
    where: Where = ()


class Chosen(Struct, frozen=True):
    names: tuple[str, ...]


@dataclass(slots=True)
class _Follower:
    partition: int
    count: int
    redirect: Callable[[Stream, Subject], None]
    due: float = 0.0
    has_others: bool = False


class Tops:
    def __init__(self, host: Asker) -> None:
        self._host = host
        self._followers: dict[Stream, _Follower] = {}
        self._choosing: set[Stream] = set()
        self._in_use = asyncio.Event()

    async def add(
        self, stream: Stream, partition: int, count: int, redirect: Callable[[Stream, Subject], None]
    ) -> None:
        """Gives a stream that has yet to open its first top."""
        follower = _Follower(partition, count, redirect)
        stream.subject = await self._choose(stream, follower)
        if count:
            self._followers[stream] = follower
            self._in_use.set()

    async def run(self) -> None:
        while await self._in_use.wait():
            await asyncio.sleep(REVIEW_S)
            now = time.monotonic()
            for stream, follower in list(self._followers.items()):
                if stream.closed:
                    del self._followers[stream]
                elif stream.started and stream not in self._choosing:
                    windows = stream.view.counts.values()
                    follower.has_others = follower.has_others or not all(w.endswith(NO_OTHERS) for w in windows)
                    if follower.has_others and now >= follower.due and len(self._choosing) < _AT_ONCE:
                        self._choosing.add(stream)
                        self._host.spawn(self._choose_again(stream, follower))
            if not self._followers:
                self._in_use.clear()

    async def _choose_again(self, stream: Stream, follower: _Follower) -> None:
        try:
            with contextlib.suppress(KestrelError):  # Its counts stay right with the top that it has.
                if (subject := await self._choose(stream, follower)) != stream.subject:
                    follower.has_others = False
                    follower.redirect(stream, subject)
        finally:
            self._choosing.discard(stream)

    async def _choose(self, stream: Stream, follower: _Follower) -> Selection:
        old, names = selection_of(stream.subject), tuple[str, ...]()
        if follower.count:
            request = ChooseTop(
                old.advertiser,
                old.campaign,
                stream.start,
                follower.count,
                old.view,
                old.where,
                partition=follower.partition,
            )
            names = (await source.ask(self._host, request, Chosen, stream.after))[0].names
        if len(names) == follower.count:
            follower.due = time.monotonic() + FULL_TOP_S * random.uniform(0.75, 1.25)
        return Selection(old.advertiser, old.campaign, names, old.view, old.where)
