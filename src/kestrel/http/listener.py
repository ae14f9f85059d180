"""Accepts connections, and refuses with a 429 those that the server has no room or time for."""

import asyncio
import contextlib
import errno
import os
import resource
import socket
import time
from collections import deque
from collections.abc import Callable

from kestrel import limits, metrics
from kestrel.overload import REFUSE_AFTER_S, TARGET_S

_BACKLOG = 4096
_SLICE_S = TARGET_S / 2
"""More would spend a slow core on refusals. What it can't accept waits in the kernel, at no cost."""
_LINGERING = 32
"""Closing a socket before its request has arrived resets it, so the latest refused ones stay open a moment."""
_DRAINED_BYTES, _DRAIN_EVERY_S = 32 * limits.KIB, 0.2
_TCP_NOTSENT_LOWAT = 25  # A Python that was built for an old libc lacks the name.
_UNSENT_BYTES = 128 * limits.KIB
"""The kernel would take megabytes, and say nothing until a third had gone. A slow reader would look stalled."""


def usable_descriptors() -> int:
    """Clients may have so many, and the rest are kept for files and peers."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    return most - min(limits.RESERVED_DESCRIPTORS, most // 4)


class Listener:
    def __init__(self, take: Callable[[socket.socket], None], refusal: Callable[[str], bytes]) -> None:
        """`refusal` gives the answer for a cause."""
        self._take, self._refusal = take, refusal
        self._sockets: list[socket.socket] = []
        self._refused: deque[socket.socket] = deque()
        self._spare: int | None = None
        """A descriptor to give up when there is no other, so that a client can still be refused."""

    async def listen(self, host: str, port: int) -> int:
        """Returns the port, for a caller who passed 0."""
        loop = asyncio.get_running_loop()
        bound = await loop.create_server(asyncio.Protocol, host, port, reuse_address=True, start_serving=False)
        self._sockets = [socket.socket(fileno=os.dup(each.fileno())) for each in bound.sockets]
        bound.close()
        for each in self._sockets:
            each.setblocking(False)
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)  # Its connections inherit that.
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, 1)  # Most then come with their request.
            each.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
            each.listen(_BACKLOG)
            self._watch(each)
        return int(self._sockets[0].getsockname()[1])

    def close(self) -> None:
        for each in self._sockets:
            asyncio.get_running_loop().remove_reader(each)
            each.close()
        self._sockets = []
        while self._free_descriptor():
            pass

    def refuse(self, client: socket.socket, cause: str) -> None:
        metrics.DROPPED_CONNECTIONS.labels(cause).inc()
        with contextlib.suppress(OSError):
            client.send(self._refusal(cause), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)
            client.shutdown(socket.SHUT_WR)
        self._refused.append(client)
        asyncio.get_running_loop().call_later(REFUSE_AFTER_S, _linger, client, _DRAINED_BYTES)
        if len(self._refused) > _LINGERING:
            self._free_descriptor()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            self._keep_spare()
            asyncio.get_running_loop().add_reader(listening, self._accept, listening)

    def _accept(self, listening: socket.socket) -> None:
        until = time.monotonic() + _SLICE_S
        while time.monotonic() < until:
            try:
                client, _ = listening.accept()
            except BlockingIOError:
                break
            except ConnectionAbortedError:
                continue
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE) and self._free_descriptor():
                    continue
                (loop := asyncio.get_running_loop()).remove_reader(listening)
                loop.call_later(TARGET_S, self._watch, listening)
                break
            self.refuse(client, "descriptors") if self._spare is None else self._take(client)
        self._keep_spare()

    def _keep_spare(self) -> None:
        if self._spare is None:
            with contextlib.suppress(OSError):
                self._spare = os.open(os.devnull, os.O_RDONLY)

    def _free_descriptor(self) -> bool:
        if self._refused:
            with self._refused.popleft() as client:
                _drain(client, 1)
        elif self._spare is not None:
            os.close(self._spare)
            self._spare = None
        else:
            return False
        return True


def _linger(client: socket.socket, least: int, received: int = 0) -> None:
    """A client may read nothing until it has sent its body, so one that has sent `least` more bytes gets more time."""
    size = _drain(client, limits.BODY_BYTES)
    if size >= least and received + size <= limits.BODY_BYTES + limits.HEADER_BYTES:
        asyncio.get_running_loop().call_later(_DRAIN_EVERY_S, _linger, client, 1, received + size)
    else:
        client.close()


def _drain(client: socket.socket, most: int) -> int:
    size = 0
    with contextlib.suppress(OSError):
        while size < most and (data := client.recv(_DRAINED_BYTES, socket.MSG_DONTWAIT)):
            size += len(data)
    return size
