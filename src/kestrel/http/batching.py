"""Connections that repeat one request's head are read and answered together, in one native pass each.

Their requests stay in the kernel until the endpoint's next turn, so they don't wake the process one by one. Any other
input sends the socket back to its `Connection` and the parser. See `journal/front-turns.md`.
"""

from __future__ import annotations

import contextlib
import select
import time
from collections.abc import Callable
from typing import TYPE_CHECKING

from kestrel.http import _sockets
from kestrel.http.messages import Request, Response

if TYPE_CHECKING:
    from kestrel.http.api import Endpoint, Exchange, Waiter
    from kestrel.http.connection import Connection
    from kestrel.http.head import Head, Template
    from kestrel.http.server import Server


class BatchedSocket(_sockets.Socket):
    """The `Exchange` of each request that it reads. It has one at a time, and its connection has none meanwhile."""

    __slots__ = ("_batch", "_connection", "form", "head")

    def __init__(self, batch: SocketBatch, connection: Connection, descriptor: int, head: Head | None) -> None:
        self._batch, self._connection, self.descriptor = batch, connection, descriptor
        if head is not None:
            self.head, self.form = head, head.form

    def respond(self, response: Response) -> None:
        data = self._batch.server.wire.whole(response, True, False, False)
        for _, sent in [(0, 0)] if response.rest else _sockets.write_answers([self], [data]):
            if sent:
                self.finish_writing(data[sent:])
            else:
                self._finish(lambda connection: connection.out.next_turn().respond(response))

    def delegate(self, endpoint: Endpoint, request: Request) -> None:
        self._finish(lambda connection: connection.out.next_turn().delegate(endpoint, request))

    def finish_writing(self, rest: bytes) -> None:
        self._finish(lambda connection: connection.out.write(rest))

    def leave(self) -> None:
        """Returns the socket to its connection, once any request in hand has been answered."""
        self.leaving = True
        if not self.waiting:
            self.hand_back(b"")

    def hand_back(self, unparsed: bytes) -> None:
        if self.close():
            self._connection.resume_after_batch(unparsed)

    def close(self) -> bool:
        """Must come before the descriptor is closed, since another socket may then get its number."""
        if is_open := self.descriptor >= 0:
            self._batch.remove(self)
            self.descriptor, self.leaving = -1, True
        return is_open

    def _finish(self, write: Callable[[Connection], None]) -> None:
        if self.descriptor >= 0:
            write(self._connection)
            self.waiting = False
            if self.leaving or not self._connection.is_plain:
                self.hand_back(b"")


class SocketBatch:
    """The batched sockets of one endpoint."""

    def __init__(self, server: Server) -> None:
        self.server = server
        self._poller = select.epoll()
        self._sockets: dict[int, BatchedSocket] = {}

    def fileno(self) -> int:
        """Readable while any socket has input."""
        return self._poller.fileno()

    def add(
        self, connection: Connection, descriptor: int, head: Head | None, template: Template | None
    ) -> BatchedSocket:
        self._poller.register(descriptor, select.EPOLLIN | select.EPOLLRDHUP | select.EPOLLET)
        socket = self._sockets[descriptor] = BatchedSocket(self, connection, descriptor, head)
        if template is not None:
            socket.before, socket.after = template
        return socket

    def remove(self, socket: BatchedSocket) -> None:
        del self._sockets[socket.descriptor]
        with contextlib.suppress(OSError, ValueError):
            self._poller.unregister(socket.descriptor)

    def read(self, exchanges: list[Exchange], bodies: list[bytes], most_bytes: int) -> bool:
        """Appends the requests that have arrived. Returns whether it stopped early, at about `most_bytes`."""
        self.server.enforce_expiry()
        others: list[tuple[BatchedSocket, bytes]] = []
        more = _sockets.read_requests(self._poller.fileno(), self._sockets, most_bytes, exchanges, bodies, others)
        for socket, data in others:
            socket.hand_back(data)
        return more

    def read_polls(self, find: Callable[[bytes], Callable[[Waiter], None] | None], most_bytes: int) -> int:
        """Starts the polls that have arrived, on sockets that have no template. Returns how many sockets it read."""
        self.server.enforce_expiry()
        arrived: list[tuple[BatchedSocket, bytes]] = []
        _sockets.read_requests(self._poller.fileno(), self._sockets, most_bytes, [], [], arrived)
        is_informed = time.monotonic() < self.server.informed_until
        for socket, data in arrived:
            if is_informed and not socket.leaving and (start := find(data)):
                socket.used = True
                start(socket)
            else:
                socket.hand_back(data)
        return len(arrived)

    def respond_ok(self, exchanges: list[Exchange], bodies: list[bytes]) -> None:
        """Answers each with status 200 and this JSON. The exchanges need not be batched."""
        self._write(exchanges, list(map(self.server.wire.ok, bodies)), lambda index: Response(bodies[index]))

    def respond(self, exchanges: list[Exchange], responses: list[Response]) -> None:
        """For short responses, many of which are the same object."""
        distinct = {id(response): response for response in responses}
        written = {key: self.server.wire.whole(response, True, False, False) for key, response in distinct.items()}
        self._write(exchanges, [written[id(response)] for response in responses], responses.__getitem__)

    def _write(self, exchanges: list[Exchange], answers: list[bytes], response_at: Callable[[int], Response]) -> None:
        for index, sent in _sockets.write_answers(exchanges, answers):
            if sent and isinstance(exchange := exchanges[index], BatchedSocket):
                exchange.finish_writing(answers[index][sent:])
            else:
                exchanges[index].respond(response_at(index))

    def close(self) -> None:
        self._poller.close()
