"""The one-way messages of fetches, carried by a network that only has calls.

Each further answer to a standing fetch is collected by a call of its own: `Fetches` with no fetch, and that one's key.
"""

import asyncio
from collections.abc import Awaitable, Callable
from itertools import count
from types import SimpleNamespace
from typing import Any

from msgspec.structs import replace

from kestrel.errors import KestrelError, Unavailable
from kestrel.serving.messages import Fetched, Fetches

_KEYS = 1000
_senders = count()


def as_call(take: Callable[[Any, Fetches], None]) -> Callable[[Fetches], Awaitable[list[Fetched]]]:
    """The leader's listener as a handler, which returns the first reply to each fetch."""
    further: dict[int, tuple[int, asyncio.Queue[Fetched]]] = {}

    async def handle(request: Fetches) -> list[Fetched]:
        if not request.fetches:
            ((number, key),) = request.standing
            if further.get(key, (None,))[0] != number:
                raise Unavailable("the node has restarted")
            return [await further[key][1].get()]
        replies = {number: asyncio.Queue[Fetched]() for number in request.fetches}
        further.update((key, (number, replies[number])) for number, key in request.standing)
        take(SimpleNamespace(send=lambda each: replies[each.number].put_nowait(each), peer="", closed=False), request)
        return [await each.get() for each in replies.values()]

    return handle


class Session:
    """It closes when a message is lost, as a connection would."""

    def __init__(self, process: Any, peer: str) -> None:
        self._process, self.peer, self.closed = process, peer, False
        self._first_key, self._standing = _KEYS * next(_senders), dict[int, int]()

    def send(self, request: Fetches) -> None:
        standing = tuple((number, self._first_key + key) for number, key in request.standing)
        self._standing.update((key, number) for number, key in standing)
        self._process.spawn(self._exchange(replace(request, standing=standing)))

    async def _exchange(self, request: Fetches) -> None:
        keys = dict(request.standing)
        try:
            replies = await self._process.call(self.peer, request, list[Fetched], 10.0)
        except KestrelError:
            self.closed |= bool(request.fetches) or any(self._standing[key] == number for number, key in keys.items())
            return
        for reply in replies:
            self._process.take_fetched(self.peer, reply)
            if reply.goes_on and self._standing[key := keys[reply.number]] == reply.number:
                self._process.spawn(self._exchange(Fetches({}, standing=((reply.number, key),))))


class Sessions:
    """For a stand-in of a `Network` that has `call` and `spawn`."""

    def __init__(self) -> None:
        self._sessions: dict[str, Session] = {}

    def session_with(self, node: str, bulk: bool = False) -> Session:
        if node not in self._sessions or self._sessions[node].closed:
            self._sessions[node] = Session(self, node)
        return self._sessions[node]

    def listen(self, kind: type, handler: Any) -> None:
        if kind is Fetched:
            self.take_fetched = handler

    def on_connect(self, _: object) -> None:
        pass
