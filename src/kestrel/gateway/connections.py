"""Moves each connection to the process that should answer its next request, by its first bytes.

Reads of counts go to the serving process, and all else to the node. A connection moves only between requests, when it
has been sent every answer. The node answers the reads that can't move: those in the middle of a pipeline, and all
while there is no serving process.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable
from typing import cast

from kestrel import limits
from kestrel.http.reading import Hold
from kestrel.http.relay import address_of
from kestrel.http.responder import REST_S, Phase
from kestrel.http.server import Server
from kestrel.serving.connection import READ, ReadConnection
from kestrel.serving.known import PREFIX, KnownPolls
from kestrel.serving.reads import Reads

Send = Callable[[asyncio.Transport, bytes], bool]

POLLS_BEFORE_MOVING = 8
"""After a sender's request. A move costs the node more than several polls do, and would put events behind readers."""
_FIRST_WAIT_S = 0.002


class _Movable(ReadConnection):
    def __init__(self, server: Server, reads: Reads, known: KnownPolls, send: Send, first: bytes = b"") -> None:
        super().__init__(server, reads, known)
        self._send, self._first = send, first

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._transport = cast(asyncio.Transport, transport)
        self._client = self._client._replace(origin=address_of(transport.get_extra_info("peername")))
        first, self._first = self._first, b""
        if first:
            self.data_received(first)
            asyncio.get_running_loop().call_soon(self._reader.apply)  # The loop starts reading after this call.

    def _move(self, data: bytes) -> bool:
        if self._transport.is_closing() or self._transport.get_write_buffer_size():
            return False
        return self._send(self._transport, data)


class Encrypted(asyncio.Protocol):
    """A new connection to a gateway with TLS. It leaves for a relay before anything is read."""

    def __init__(self, relay: Callable[[socket.socket], None]) -> None:
        self._relay = relay

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        with contextlib.suppress(OSError):
            self._relay(socket.socket(fileno=os.dup(transport.get_extra_info("socket").fileno())))
        cast(asyncio.Transport, transport).abort()


class NodeConnection(_Movable):
    _polls_to_stay = 0

    def data_received(self, data: bytes) -> None:
        self._server.enforce_expiry()
        if not data.startswith(PREFIX):
            if data.startswith((b"POST /v1/events", b"GET /v1/receipts/")):
                self._polls_to_stay = POLLS_BEFORE_MOVING
        elif self.idle and len(data) <= limits.HEADER_BYTES and (read := READ.match(data)):
            self._polls_to_stay -= 1
            stays = self._polls_to_stay >= 0 and not data.startswith(b"/stream", len(PREFIX))
            if not stays and self._move(data):
                return
            if read.end() == len(data):
                if not self.take_known(data):
                    self.take_read(data)
                return
        super().data_received(data)


class ServingConnection(_Movable):
    """Takes one request at a time, so that a pipeline's answers never go back, and it can move at any of them."""

    _unread = b""
    _taking = _ended = False
    _returning = False
    _timer: asyncio.TimerHandle | None = None

    @property
    def _resting(self) -> bool:
        """The rest of a pipeline waits too, or each rest would buy a whole pipeline of refusals."""
        return Hold.REST in self._reader.holds

    def data_received(self, data: bytes) -> None:
        self._server.enforce_expiry()
        if self._returning and self.idle and not self._unread and self._move(data):
            return
        if self._unread or not (self.idle and self.take_known(data)):
            self._unread += data
            self._go_on()

    def send_back(self) -> None:
        """It goes back to the node with its next request."""
        self._returning = True

    def eof_received(self) -> bool:
        self._ended = True
        return bool(self._unread) or super().eof_received()

    def answered(self) -> None:
        if self._unread and not self._taking:
            self._go_on()

    def _go_on(self, wait_s: float = _FIRST_WAIT_S) -> None:
        if self._timer is not None:
            self._timer.cancel()
        unread, start, self._timer, self._taking = self._unread, 0, None, True
        while self.idle and not self._resting and (read := READ.match(unread, start)):
            start = read.end()
            if not self.take_known(read[0]):
                self.take_read(read[0])
        self._unread, self._taking = unread[start:] if self.out.phase is Phase.OPEN else b"", False
        if self._unread and self.idle and not self._resting and self._move(self._unread):
            self._unread = b""
        elif self._unread:
            if len(self._unread) > limits.HEADER_BYTES:
                self._reader.hold(Hold.MOVE)
            if not self.polling:
                wait_s = REST_S / 4 if self._resting else wait_s
                self._timer = asyncio.get_running_loop().call_later(wait_s, self._go_on, min(1.0, 1.2 * wait_s))
        elif self._ended:
            if not super().eof_received():
                self._transport.close()
        elif Hold.MOVE in self._reader.holds:
            self._reader.release(Hold.MOVE)
