"""Accepts connections, and refuses with a 429 those that the server has no room or time for."""

import asyncio
import contextlib
import errno
import os
import socket
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import cache

from kestrel import limits, metrics
from kestrel.http.arrivals import Arrivals
from kestrel.http.gate import CROWD, Gate
from kestrel.load.overload import REFUSE_AFTER_S, TARGET_S

_NARROW_BACKLOG, _FEW = 256, 64
"""Behind a narrow gate, no more wait in the kernel, and unopened."""
_DEFERRED_S = 3
"""The kernel keeps a connection until its request comes, or for this long. It is then far cheaper to refuse."""
_LINGERING = 32
"""Closing a socket before its request has arrived resets it, so the latest refused ones stay open a moment."""
_DRAINED_BYTES, _DRAIN_EVERY_S = 32 * limits.KIB, 0.2
_WITH_THE_END = socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL | socket.MSG_MORE
_DISCARDING, _NOWHERE = socket.MSG_DONTWAIT | socket.MSG_TRUNC, bytearray(limits.MIB)
"""With `MSG_TRUNC`, TCP drops input without copying it."""
_TCP_NOTSENT_LOWAT = 25  # A Python that was built for an old libc lacks the name.
_UNSENT_BYTES = 128 * limits.KIB
"""The kernel would take megabytes, and say nothing until a third had gone. A slow reader would look stalled."""
_dropped = cache(metrics.DROPPED_CONNECTIONS.labels)


class Listener:
    def __init__(
        self, take: Callable[[socket.socket], None], refusal: Callable[[str], bytes], arrivals: Arrivals
    ) -> None:
        """`refusal` gives the answer for a cause. `arrivals` is where the senders that it has taken wait."""
        self._take, self._refusal, self._arrivals = take, refusal, arrivals
        self._gate = Gate()
        self._sockets: list[socket.socket] = []
        self._refused: deque[socket.socket] = deque()
        self._spare: int | None = None
        """A descriptor to give up when there is no other, so that a client can still be refused."""

    async def listen(self, host: str, port: int) -> int:
        """Returns the port, for a caller who passed 0."""
        self._sockets = await bound_sockets(host, port)
        for each in self._sockets:
            each.setsockopt(socket.IPPROTO_TCP, socket.TCP_DEFER_ACCEPT, _DEFERRED_S)
            each.setsockopt(socket.IPPROTO_TCP, _TCP_NOTSENT_LOWAT, _UNSENT_BYTES)
            each.listen(CROWD)
            self._watch(each)
        return int(self._sockets[0].getsockname()[1])

    def close(self) -> None:
        for each in self._sockets:
            asyncio.get_running_loop().remove_reader(each)
            each.close()
        self._sockets = []
        while self._free_descriptor():
            pass

    def refuse(
        self, client: socket.socket, cause: str, is_quiet: bool = False, encode: Callable[[bytes], bytes] = bytes
    ) -> None:
        """`is_quiet` says that it has long sent nothing, so its request has ended unless that has filled the socket."""
        _dropped(cause).inc()
        try:
            client.send(encode(self._refusal(cause)), _WITH_THE_END)
            if is_quiet and not _drain(client, limits.BODY_BYTES):
                client.close()
                return
            client.shutdown(socket.SHUT_WR)
        except OSError:
            client.close()
            return
        self._refused.append(client)
        asyncio.get_running_loop().call_later(REFUSE_AFTER_S, _linger, client, _DRAINED_BYTES)
        if len(self._refused) > _LINGERING:
            self._free_descriptor()

    def _watch(self, listening: socket.socket) -> None:
        if listening in self._sockets:
            self._keep_spare()
            asyncio.get_running_loop().add_reader(listening, self._accept, listening)

    def _rest(self, listening: socket.socket, seconds: float) -> None:
        (loop := asyncio.get_running_loop()).remove_reader(listening)
        loop.call_later(seconds, self._watch, listening)

    def _accept(self, listening: socket.socket) -> None:
        began, family, is_narrow = time.monotonic(), listening.family, self._gate.is_narrow
        until, arrivals = began + self._arrivals.accepting_s(), self._arrivals
        while time.monotonic() < until:
            if is_narrow and arrivals.newcomers >= _FEW:
                break
            try:
                client = _next_client(listening, family)
            except BlockingIOError:
                break
            except ConnectionAbortedError:
                continue
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE) and self._free_descriptor():
                    continue
                self._rest(listening, TARGET_S)
                break
            self._keep_spare()
            self.refuse(client, "descriptors") if self._spare is None else self._take(client)
        self._keep_spare()
        arrivals.note_accepting((now := time.monotonic()) - began)
        self._gate.review(_unaccepted(listening), arrivals.newcomers, now)
        if self._gate.is_narrow != is_narrow:
            arrivals.is_gated = self._gate.is_narrow
            for each in self._sockets:
                each.listen(CROWD if is_narrow else _NARROW_BACKLOG)

    def _keep_spare(self) -> None:
        if self._spare is None:
            with contextlib.suppress(OSError):
                self._spare = os.open(os.devnull, os.O_RDONLY)

    def _free_descriptor(self) -> bool:
        if self._refused:
            with self._refused.popleft() as client:
                _drain(client, limits.BODY_BYTES)
        elif self._spare is not None:
            os.close(self._spare)
            self._spare = None
        else:
            return False
        return True


async def bound_sockets(host: str, port: int) -> list[socket.socket]:
    """One for each of the host's addresses. They don't block, and don't listen yet."""
    loop = asyncio.get_running_loop()
    bound = await loop.create_server(asyncio.Protocol, host, port, reuse_address=True, start_serving=False)
    sockets = [socket.socket(fileno=os.dup(each.fileno())) for each in bound.sockets]
    bound.close()
    for each in sockets:
        each.setblocking(False)
        each.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)  # Its connections inherit that.
    return sockets


def _unaccepted(listening: socket.socket) -> int:
    return int.from_bytes(listening.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 28)[24:], sys.byteorder)  # unacked


def _next_client(listening: socket.socket, family: socket.AddressFamily) -> socket.socket:
    """As `accept`, which takes twice as long."""
    descriptor, _ = listening._accept()  # type: ignore[attr-defined]
    try:
        return socket.socket(family, socket.SOCK_STREAM, 0, descriptor)
    except OSError:
        os.close(descriptor)
        raise


def _linger(client: socket.socket, least: int, received: int = 0) -> None:
    """A client may read nothing until it has sent its body, so one that has sent `least` more bytes gets more time."""
    size = _drain(client, limits.BODY_BYTES)
    if size >= least and received + size <= limits.BODY_BYTES + limits.HEADER_BYTES:
        asyncio.get_running_loop().call_later(_DRAIN_EVERY_S, _linger, client, 1, received + size)
    else:
        client.close()


def _drain(client: socket.socket, most: int) -> int:
    size = 0
    try:
        while size < most and (count := client.recv_into(_NOWHERE, 0, _DISCARDING)):
            size += count
    except OSError:
        pass
    return size
