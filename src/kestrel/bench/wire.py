"""A bare HTTP/1.1 client connection. With a general client, a request would cost more to send than to serve."""

import asyncio
import random
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar, cast
from urllib.parse import urlsplit

import httptools

from kestrel.bench.tls import client_context
from kestrel.client.watchdog import READY_S, Watchdog

_CONNECT_S = 2.0
_SHUN_S = 0.5


class Connection(asyncio.Protocol):
    """Subclasses take httptools' callbacks, such as `on_body`, and `connection_lost`."""

    transport: asyncio.Transport

    def __init__(self, gateway: "Gateway") -> None:
        self.gateway = gateway
        self.parser = httptools.HttpResponseParser(self)

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            self.parser.feed_data(data)
        except httptools.HttpParserCallbackError:
            raise
        except httptools.HttpParserError:
            self.transport.abort()


class Exchanges(Connection):
    """Hands each whole response to `take`, with its status."""

    def __init__(self, take: Callable[[int, bytes], None], gateway: "Gateway") -> None:
        super().__init__(gateway)
        self.lost: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._take = take
        self._parts: list[bytes] = []

    def send(self, request: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(request)

    def get(self, path: str) -> None:
        self.send(self.gateway.head("GET", path) + b"\r\n")

    def on_body(self, data: bytes) -> None:
        self._parts.append(data)

    def on_message_complete(self) -> None:
        parts, self._parts = self._parts, []
        if not self.parser.should_keep_alive():
            self.transport.abort()
        self._take(self.parser.get_status_code(), b"".join(parts))

    def connection_lost(self, _: Exception | None) -> None:
        if not self.lost.done():
            self.lost.set_result(None)


C = TypeVar("C", bound=Connection)


class Gateway:
    def __init__(self, url: str, token: str) -> None:
        self.url = url
        self._url = urlsplit(url)
        self._headers = f"Host: {self._url.netloc}\r\nAuthorization: Bearer {token}\r\n"
        self._shunned_until = 0.0

    def head(self, method: str, path: str) -> bytes:
        """A request's first lines, without the blank one that ends them."""
        return f"{method} {self._url.path}{path} HTTP/1.1\r\n{self._headers}".encode()

    @property
    def shunned(self) -> bool:
        return time.monotonic() < self._shunned_until

    async def connect(self, factory: Callable[[], C]) -> C | None:
        """None if the gateway can't be reached, in which case it is shunned for a moment."""
        secure = self._url.scheme == "https"
        try:
            async with asyncio.timeout(_CONNECT_S):
                _, connection = await asyncio.get_running_loop().create_connection(
                    factory,
                    self._url.hostname or "",
                    self._url.port or (443 if secure else 80),
                    ssl=client_context() if secure else None,
                )
        except OSError:
            self._shunned_until = time.monotonic() + _SHUN_S
            return None
        return connection

    async def is_ready(self, seconds: float = READY_S) -> bool:
        statuses: asyncio.Queue[int] = asyncio.Queue(1)
        with suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                if connection := await self.connect(partial(Exchanges, lambda s, _: statuses.put_nowait(s), self)):
                    try:
                        connection.get("/readyz")
                        return await statuses.get() < 500
                    finally:
                        connection.transport.abort()
        return False


class Moving:
    """One client's choice of gateway. It leaves a slow or silent one as the Python client does, and on its own."""

    def __init__(self, gateways: list[Gateway], home: int) -> None:
        self._gateways, self._urls, self._home = gateways, [gateway.url for gateway in gateways], home
        self.left = False
        """It ended its last connection itself, for a gateway that is ready."""

    async def connect(self, factory: Callable[[Gateway], C]) -> tuple[C, Watchdog]:
        connection = await connect_any(self._gateways, self._home, factory)
        self.left = False
        self._home = self._gateways.index(connection.gateway) + random.randint(1, max(1, len(self._gateways) - 1))

        def leave(better: str) -> None:
            self._home, self.left = self._urls.index(better), True
            connection.transport.abort()

        return connection, Watchdog(connection.gateway.url, self._urls, self._is_ready, leave)

    async def _is_ready(self, url: str, seconds: float) -> bool:
        return await self._gateways[self._urls.index(url)].is_ready(seconds)


async def connect_any(gateways: list[Gateway], first: int, factory: Callable[[Gateway], C]) -> C:
    """Connects to gateway `first`, or else to the next that answers, however long that takes."""
    while True:
        for offset in range(len(gateways)):
            gateway = gateways[(first + offset) % len(gateways)]
            if not gateway.shunned and (connection := await gateway.connect(partial(factory, gateway))):
                return connection
        await asyncio.sleep(_SHUN_S)
