"""Accepts connections as fast as they come, and opens the newest first.

In a queue that is served oldest first, every client may have timed out by its turn, and then none is ever served. So
the kernel's queue is kept empty, and a connection that can't be opened in time gets a 429, which costs far less.
"""

import asyncio
import contextlib
import errno
import os
import resource
import select
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable

import httptools

from kestrel import limits, metrics
from kestrel.errors import Overloaded
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_BACKLOG = 4096
_ACCEPTED_PER_S, _MOST_ACCEPTED = 8000, 512
"""Of the time since the last pass. So a pass takes no longer than the loop's other work did, and can't hold that up."""
_OPENED_PER_S, _FEWEST_OPENED = 2500, 16
"""Opening takes about a third of the loop's time at that rate, however long the loop's iterations are."""
_Queue = deque[tuple[socket.socket, float]]
_PEEKED_BYTES = 1024
_LINGERING = 32
"""Closing a socket before its request has arrived resets it, so the latest refused ones stay open a moment."""

Divert = Callable[[socket.socket, bytes], bool]
"""Takes a connection and a copy of its first bytes. Returns whether it has dealt with it, so that it can be closed.
Raises `Overloaded` if it would, but can't yet."""


def usable_descriptors() -> int:
    """Clients may have so many, and the rest are kept for files and peers."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return most - min(limits.RESERVED_DESCRIPTORS, most // 4)


class Listener:
    def __init__(
        self,
        new_protocol: Callable[[], asyncio.Protocol],
        tls: ssl.SSLContext | None,
        refusal: Callable[[str, bool], bytes],
    ) -> None:
        """`refusal` gives the answer for a cause, "crowd" or "descriptors", and whether the connection stays open."""
        self._new_protocol, self._tls, self._refusal = new_protocol, tls, refusal
        self.divert: Divert = lambda client, first: False
        self._loop = asyncio.get_running_loop()
        self._sockets: list[socket.socket] = []
        self._readers, self._others = _Queue(), _Queue()
        """They take turns, so that a crowd of either can't shut the other out."""
        self._undiverted, self._refused = _Queue(), _Queue()
        self._opening: set[asyncio.Task[None]] = set()
        self._next: asyncio.Handle | None = None
        self._accepted_at = self._opened_at = 0.0
        self._spare: int | None = None
        """A descriptor to give up when there is no other, so that a client can still be refused."""

    async def listen(self, host: str, port: int) -> int:
        """Returns the port, for a caller who passed 0."""
        bound = await self._loop.create_server(asyncio.Protocol, host, port, reuse_address=True, start_serving=False)
        self._sockets = [each.dup() for each in bound.sockets]
        bound.close()
        for each in self._sockets:
            each.setblocking(False)
            each.listen(_BACKLOG)
            # A connection is accepted when its first bytes come, or after a second. They say where it belongs.
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)
            self._watch(each)
        return int(self._sockets[0].getsockname()[1])

    def close(self) -> None:
        for each in self._sockets:
            self._loop.remove_reader(each)
            each.close()
        self._sockets = []
        self._release_spare()
        for queue in self._readers, self._others, self._undiverted, self._refused:
            while queue:
                queue.pop()[0].close()
        for task in self._opening:
            task.cancel()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            self._keep_spare()
            self._loop.add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        now, usable = time.monotonic(), usable_descriptors()
        for _ in range(min(_MOST_ACCEPTED, _FEWEST_OPENED + int((now - self._accepted_at) * _ACCEPTED_PER_S))):
            try:
                client, _ = listening.accept()
            except BlockingIOError:
                break
            except ConnectionAbortedError:
                continue
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE) and (self._close_refused() or self._release_spare()):
                    continue
                self._loop.remove_reader(listening)
                self._loop.call_later(TARGET_S, self._watch, listening)
                break
            # The kernel gives out the lowest free number, so all below this one are in use.
            if client.fileno() >= usable or self._spare is None:
                self._refuse(client, "descriptors", now)
            elif not self._sort(client, now):
                self._undiverted.append((client, now))
        if self._next is not None:
            self._next.cancel()
        self._open_some()
        self._accepted_at = time.monotonic()

    def _sort(self, client: socket.socket, now: float) -> bool:
        """Diverts it, or queues it to be opened. Returns False if it has to wait to be diverted."""
        first = b""
        with contextlib.suppress(OSError):
            first = client.recv(_PEEKED_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT)
        try:
            is_diverted = self.divert(client, first)
        except Overloaded:
            return False
        if is_diverted:
            client.close()
        else:
            is_crowded = self._readers or len(self._others) >= _FEWEST_OPENED
            (self._readers if is_crowded and first.startswith(b"GET ") else self._others).append((client, now))
        return True

    def _open_some(self) -> None:
        now, queues = time.monotonic(), (self._readers, self._others)
        for queue in *queues, self._undiverted:
            while queue and queue[0][1] < now - REFUSE_AFTER_S:
                client, _ = queue.popleft()
                if queue is self._undiverted:
                    if _has_hung_up(client) or not self._sort(client, now):
                        self._refuse(client, "crowd", now)
                elif self._put_off(client):
                    queue.append((client, now))
                else:
                    self._refuse(client, "crowd", now)
        places = max(_FEWEST_OPENED, int(min(now - self._opened_at, 2 * TARGET_S) * _OPENED_PER_S))
        is_standing, self._opened_at = sum(map(len, queues)) > 2 * places, now
        while any(queues) and places:
            client, _ = (queues[places % 2] or queues[1 - places % 2]).pop()
            if is_standing and _has_hung_up(client):
                self._refuse(client, "crowd", now)
            else:
                self._opening.add(task := self._loop.create_task(self._open(client)))
                task.add_done_callback(self._opening.discard)
                places -= 1
        while self._refused and self._refused[0][1] < now - REFUSE_AFTER_S:
            self._close_refused()
        if self._spare is None and self._sockets:
            self._keep_spare()
        is_busy = any(queues) or self._undiverted or self._refused
        self._next = self._loop.call_later(0 if any(queues) else TARGET_S, self._open_some) if is_busy else None

    async def _open(self, client: socket.socket) -> None:
        patience_s = limits.SLOW_REQUEST_S if self._tls else None
        try:
            client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            await self._loop.connect_accepted_socket(
                self._new_protocol, client, ssl=self._tls, ssl_handshake_timeout=patience_s
            )
        except OSError:
            client.close()

    def _put_off(self, client: socket.socket) -> bool:
        """Refuses a whole request and keeps its connection, since many clients would connect again at once."""
        request = _Request()
        try:
            request.parser.feed_data(data := client.recv(limits.HEADER_BYTES, socket.MSG_PEEK | socket.MSG_DONTWAIT))
            if request.seen != [None, True]:
                return False
            metrics.SHED_REQUESTS.labels("crowd").inc()
            client.recv(len(data), socket.MSG_DONTWAIT)
            answer = self._refusal("crowd", True)
            return client.send(answer, socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL) == len(answer)
        except BlockingIOError:
            return not request.seen
        except (OSError, httptools.HttpParserError, httptools.HttpParserUpgrade):
            return False

    def _refuse(self, client: socket.socket, cause: str, now: float) -> None:
        metrics.DROPPED_CONNECTIONS.labels(cause).inc()
        with contextlib.suppress(OSError):
            client.send(self._refusal(cause, False), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            client.shutdown(socket.SHUT_WR)
        self._refused.append((client, now))
        if len(self._refused) > _LINGERING:
            self._close_refused()

    def _close_refused(self) -> bool:
        if not self._refused:
            return False
        with self._refused.popleft()[0] as client, contextlib.suppress(OSError):
            client.recv(4 * limits.HEADER_BYTES, socket.MSG_DONTWAIT)
        return True

    def _keep_spare(self) -> None:
        with contextlib.suppress(OSError):
            self._spare = os.open(os.devnull, os.O_RDONLY) if self._spare is None else self._spare

    def _release_spare(self) -> bool:
        spare, self._spare = self._spare, None
        if spare is not None:
            os.close(spare)
        return spare is not None


class _Request:
    def __init__(self) -> None:
        self.parser = httptools.HttpRequestParser(self)
        self.seen: list[bool | None] = []
        """None where a request begins. Where it ends, whether an answer with a body may keep the connection open."""

    def on_message_begin(self) -> None:
        self.seen.append(None)

    def on_message_complete(self) -> None:
        self.seen.append(self.parser.should_keep_alive() and self.parser.get_method() != b"HEAD")


def _has_hung_up(client: socket.socket) -> bool:
    poller = select.poll()
    poller.register(client, select.POLLRDHUP)
    return bool(poller.poll(0))
