"""The way to one peer: dials when there is something to send, and backs off briefly while the peer is down."""

import asyncio
import time
from collections.abc import Awaitable, Callable
from typing import Any

from kestrel import levels
from kestrel.errors import KestrelError, Unreachable
from kestrel.net import codec
from kestrel.net.admission import Origin
from kestrel.net.connection import Counters, Dialled
from kestrel.net.frames import Kind

BACK_OFF_S = 0.1
BUFFER_BYTES = 32 * 1024 * 1024
"""With this much still unsent to a peer, further messages are dropped and calls are refused."""
WAITING_MESSAGES = 256


class Link:
    def __init__(
        self, peer: str, dial: Callable[[], Awaitable[Dialled]], counters: Counters, opened: Callable[[], None]
    ) -> None:
        self._opened = opened
        self.used = True
        self._peer = peer
        self._dial = dial
        self._counters = counters
        self._connection: Dialled | None = None
        self._dialling: asyncio.Task[None] | None = None
        self._waiting: list[tuple[int, bytes]] = []
        self._waiting_bytes = 0
        self._retry_at = 0.0
        self._failure = "the connection closed"

    @property
    def busy(self) -> bool:
        return bool(self._dialling or (self._connection and self._connection.calls))

    def for_peer(self, message: object) -> object:
        """Until there is a connection, the peer may run the previous release."""
        if (connection := self._connection) and connection.usable:
            return codec.for_peer(message, connection.origin.level) if connection.is_earlier else message
        return levels.trimmed(message, levels.PREVIOUS)

    def send(self, topic: int, body: bytes) -> None:
        if connection := self._connect():
            if connection.transport.get_write_buffer_size() < BUFFER_BYTES:
                connection.write(Kind.MESSAGE, topic, 0, body)
                return
        elif self._dialling and len(self._waiting) < WAITING_MESSAGES and self._waiting_bytes < BUFFER_BYTES:
            self._waiting.append((topic, body))
            self._waiting_bytes += len(body)
            return
        self._counters.messages_dropped += 1

    def session(self) -> Dialled | None:
        connection = self._connect()
        return connection if connection and connection.transport.get_write_buffer_size() < BUFFER_BYTES else None

    async def call(self, topic: int, body: bytes, reply_type: Any, timeout: float) -> Any:
        connection = self._connect()
        if connection is None and self._dialling:
            started = time.monotonic()
            await asyncio.wait([self._dialling], timeout=timeout)
            timeout -= time.monotonic() - started
            connection = self._connection
        if connection is None or timeout <= 0:
            reason = "no connection in time" if connection or self._dialling else self._failure
            raise Unreachable(f"node {self._peer} can't be reached: {reason}")
        if connection.transport.get_write_buffer_size() >= BUFFER_BYTES:
            raise Unreachable(f"node {self._peer} is not reading what was sent to it")
        return await connection.call(topic, body, reply_type, timeout)

    def follow_keyring(self) -> None:
        if self._connection:
            self._connection.follow_keyring()

    def drop_unless(self, origin: Origin) -> None:
        """The peer's name has passed to another process. A paused one would keep its connection open."""
        if self._connection and self._connection.origin != origin:
            self._connection.abort()

    def drop_below(self, level: int) -> None:
        if self._connection and self._connection.origin.level < level:
            self._connection.abort()

    def close(self) -> None:
        if self._dialling:
            self._dialling.cancel()
        if self._connection:
            self._connection.abort()

    def _connect(self) -> Dialled | None:
        self.used = True
        if self._connection and self._connection.usable:
            return self._connection
        self._connection = None
        if self._dialling is None and time.monotonic() >= self._retry_at:
            self._dialling = asyncio.create_task(self._open())
        return None

    async def _open(self) -> None:
        try:
            self._connection = await self._dial()
            self.follow_keyring()
            for topic, body in self._waiting:
                self._connection.write(Kind.MESSAGE, topic, 0, body)
            asyncio.get_running_loop().call_soon(self._opened)
        except (OSError, KestrelError, LookupError, ValueError) as error:
            self._failure = str(error) or "it did not answer"
            self._retry_at = time.monotonic() + BACK_OFF_S
            self._counters.messages_dropped += len(self._waiting)
        finally:
            self._dialling, self._waiting, self._waiting_bytes = None, [], 0
