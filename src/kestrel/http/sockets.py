"""Clients' sockets, which are read and answered many at a time, in one native pass each.

An asyncio transport costs more to set up than a request does to serve, and wakes the process for each request. Here
a request stays in the kernel until its socket's batch is read. See `journal/storm-of-readers.md`.
"""

from __future__ import annotations

import asyncio
import contextlib
import fcntl
import select
import socket
import sys
import termios
import time
from collections.abc import Callable, Sequence
from itertools import accumulate, takewhile
from typing import TYPE_CHECKING, Any

from kestrel import limits
from kestrel.http import _sockets
from kestrel.http.messages import Response

if TYPE_CHECKING:
    from kestrel.http.api import Exchange, Waiter
    from kestrel.http.connection import Connection
    from kestrel.http.server import Server

_EVENTS = select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET
_JOINED_BYTES = 64 * limits.KIB
_FLUSHED_BYTES = 4 * limits.MIB
"""In one iteration of the loop, however fast the client reads."""


def waited_s(raw: socket.socket) -> float:
    """Since its last input reached the kernel, so also before this process had it. 0 for a relay's local socket."""
    return int.from_bytes(_tcp_info(raw)[52:], sys.byteorder) / 1000  # tcpi_last_data_recv


def has_hung_up(raw: socket.socket) -> bool:
    return not _tcp_info(raw).startswith(b"\1")  # tcpi_state is ESTABLISHED


def unread_bytes(raw: socket.socket) -> int:
    return int.from_bytes(fcntl.ioctl(raw, termios.FIONREAD, bytes(4)), sys.byteorder)


def _tcp_info(raw: socket.socket) -> bytes:
    try:
        return raw.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 56)
    except OSError:
        return b""


class Socket(_sockets.Socket):
    """Writes at once what the kernel takes, and keeps the rest. A subclass supplies the three `on_` methods."""

    def __init__(self, raw: socket.socket) -> None:
        self.raw, self.descriptor = raw, raw.fileno()
        self.unsent_bytes = 0
        self._unsent: list[memoryview] = []
        self._reader: SocketBatch | None = None

    @property
    def closed(self) -> bool:
        return self.descriptor < 0

    def untaken_bytes(self) -> int:
        """With those in the kernel, which has room for more only after most of them have gone."""
        if not self.unsent_bytes or self.closed:
            return 0
        return self.unsent_bytes + int.from_bytes(fcntl.ioctl(self.raw, termios.TIOCOUTQ, bytes(4)), sys.byteorder)

    def waited_s(self) -> float:
        return waited_s(self.raw)

    def read_with(self, batch: SocketBatch | None) -> None:
        """None pauses reading. Raises `OSError` if the kernel is short of memory."""
        if batch is not self._reader:
            if self._reader is not None:
                del self._reader.sockets[self.descriptor]
                self._reader.poller.unregister(self.descriptor)
            self._reader = None
            if batch is not None:
                batch.poller.register(self.descriptor, _EVENTS)
                self._reader, batch.sockets[self.descriptor] = batch, self
        elif batch is not None and self.unsettled:
            batch.poller.modify(self.descriptor, _EVENTS)  # This reports the input that is there already.
        self.unsettled = False

    def write(self, data: bytes) -> None:
        if (sent := 0 if self._unsent else self.send(data)) < len(data):
            self._keep([memoryview(data)[sent:]])

    def write_pieces(self, pieces: Sequence[bytes]) -> None:
        """Large ones are not copied. Those before them go at once, since they may state an age."""
        count = sum(1 for _ in takewhile(_JOINED_BYTES.__ge__, accumulate(map(len, pieces))))
        if count:
            self.write(b"".join(pieces[:count]))
        if count < len(pieces):
            self._keep([memoryview(piece) for piece in pieces[count:]])

    def close(self) -> None:
        """Drops what is unsent."""
        if not self.closed:
            with contextlib.suppress(ValueError):  # Its batch was closed first.
                self.read_with(None)
            loop = asyncio.get_running_loop()
            if self._unsent:
                loop.remove_writer(self.descriptor)
            self.descriptor, self.unsettled, self.unsent_bytes, self._unsent = -1, True, 0, []
            self.raw.close()
            loop.call_soon(self.on_closed)

    def _keep(self, pieces: list[memoryview]) -> None:
        if not self.closed:
            was_clear = not self._unsent
            self._unsent += pieces
            self.unsent_bytes += sum(map(len, pieces))
            if was_clear:
                asyncio.get_running_loop().add_writer(self.descriptor, self._flush)
                self.on_congestion(True)

    def _flush(self) -> None:
        unsent, goal = self._unsent, self.unsent_bytes - _FLUSHED_BYTES
        try:
            while unsent and self.unsent_bytes > goal:
                sent = self.raw.send(unsent[0][:_FLUSHED_BYTES], socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
                self.unsent_bytes -= sent
                unsent[:1] = [unsent[0][sent:]] if sent < len(unsent[0]) else []
        except BlockingIOError:
            pass
        except OSError:
            self.close()
            return
        if not unsent:
            asyncio.get_running_loop().remove_writer(self.descriptor)
            self.on_congestion(False)

    def on_input(self, data: bytes | None) -> None:
        """Empty at the end of the input, and None after an error. Nothing more is read while it is `waiting`."""
        raise NotImplementedError

    def on_congestion(self, congested: bool) -> None:
        raise NotImplementedError

    def on_closed(self) -> None:
        raise NotImplementedError


class SocketBatch:
    """Sockets that are read together: the senders, the pollers, or all others."""

    def __init__(self, server: Server) -> None:
        self._server = server
        self.poller = select.epoll()
        self.sockets: dict[int, Socket] = {}

    def fileno(self) -> int:
        """Readable while any socket has input."""
        return self.poller.fileno()

    def read(self, exchanges: list[Exchange], bodies: list[bytes], most_bytes: int) -> bool:
        """Appends the requests that match a template. Returns whether it stopped early, at about `most_bytes`."""
        self._server.enforce_expiry()
        others: list[tuple[Socket, bytes | None]] = []
        more = _sockets.read_requests(self.fileno(), self.sockets, most_bytes, exchanges, bodies, others)
        for each, data in others:
            each.on_input(data)
        self._server.arrivals.serve()
        return more

    def read_polls(self, find: Callable[[bytes], Callable[[Waiter], None] | None], most_bytes: int) -> int:
        """Starts the polls that have arrived. Returns how many sockets it read."""
        self._server.enforce_expiry()
        arrived: list[tuple[Connection, bytes | None]] = []
        _sockets.read_requests(self.fileno(), self.sockets, most_bytes, [], [], arrived)
        is_informed = time.monotonic() < self._server.informed_until
        for connection, data in arrived:
            if is_informed and data and not connection.unsettled and (start := find(data)):
                connection.used = True
                start(connection)
            else:
                connection.on_input(data)
        self._server.arrivals.serve()
        return len(arrived)

    def respond_ok(self, exchanges: list[Exchange], bodies: list[bytes]) -> None:
        """Answers each with status 200 and this JSON. The exchanges need not be sockets."""
        _write(exchanges, list(map(self._server.wire.ok, bodies)), lambda index: Response(bodies[index]))

    def respond(self, exchanges: list[Exchange], responses: list[Response]) -> None:
        """For short responses, many of which are the same object."""
        distinct = {id(response): response for response in responses}
        written = {key: self._server.wire.whole(response, True, False, False) for key, response in distinct.items()}
        _write(exchanges, [written[id(response)] for response in responses], responses.__getitem__)

    def close(self) -> None:
        self.poller.close()


def _write(exchanges: list[Any], answers: list[bytes], response_at: Callable[[int], Response]) -> None:
    for index, sent in _sockets.write_answers(exchanges, answers):
        if sent:
            exchanges[index].finish_answer(answers[index][sent:])
        else:
            exchanges[index].respond(response_at(index))
