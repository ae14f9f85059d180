"""The one-way messages of fetches, carried by a network that only has calls."""

import asyncio
from collections.abc import Awaitable, Callable
from types import SimpleNamespace
from typing import Any

from kestrel.errors import KestrelError
from kestrel.serving.messages import Fetched, Fetches


def as_call(take: Callable[[Any, Fetches], None]) -> Callable[[Fetches], Awaitable[list[Fetched]]]:
    """The leader's listener as a handler, which returns all its replies."""

    async def handle(request: Fetches) -> list[Fetched]:
        replies: asyncio.Queue[Fetched] = asyncio.Queue()
        take(SimpleNamespace(send=replies.put_nowait), request)
        return [await replies.get() for _ in request.fetches]

    return handle


class Session:
    """It closes when a message is lost, as a connection would."""

    def __init__(self, process: Any, peer: str) -> None:
        self._process, self.peer, self.closed = process, peer, False

    def send(self, request: Fetches) -> None:
        self._process.spawn(self._exchange(request))

    async def _exchange(self, request: Fetches) -> None:
        try:
            replies = await self._process.call(self.peer, request, list[Fetched], 10.0)
        except KestrelError:
            self.closed = True
            return
        for reply in replies:
            self._process.take_fetched(self.peer, reply)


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
