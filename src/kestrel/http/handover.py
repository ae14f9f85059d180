"""Passes open connections between two processes of one machine, each with the bytes already read from it."""

import asyncio
import errno
import logging
import os
import socket
import struct
import time
from collections import deque
from collections.abc import Callable

from kestrel import limits
from kestrel.http.preconditions import NO_DELAY, Delay

log = logging.getLogger(__name__)

_MESSAGE_BYTES = 192 * limits.KIB
"""Room for one read behind the longest head."""
_LEAD = struct.Struct("ddd")
"""When it was sent, and its `Delay` until then. All processes of a machine share the monotonic clock."""
_AT_ONCE = 512
_RETRY_S = 0.05
_SHORTAGES = errno.ENOMEM, errno.ENOBUFS, errno.ETOOMANYREFS


def pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


Adopt = Callable[[socket.socket, bytes, Delay], None]
"""Takes a connection, the bytes that come first, and how its input may have been held up."""


class Handover:
    """One end. `adopt` takes over each connection that arrives."""

    def __init__(self, end: socket.socket, adopt: Adopt) -> None:
        end.setblocking(False)
        end.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _MESSAGE_BYTES)
        self._end, self._adopt = end, adopt
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[tuple[bytes, int]] = deque()
        self.adopted = 0
        self._watch()

    def send(self, connection: socket.socket, data: bytes = b"", delay: Delay = NO_DELAY) -> bool:
        """Takes its descriptor. Returns False, and leaves the connection as it is, if there is no room."""
        if len(self._unsent) >= limits.CONNECTIONS or _LEAD.size + len(data) > _MESSAGE_BYTES:
            return False
        self._unsent.append((_LEAD.pack(time.monotonic(), *delay) + data, connection.detach()))
        if len(self._unsent) == 1:
            self._flush()
        return True

    def receive(self, end: socket.socket) -> int:
        """Adopts some of the connections that wait at `end`. Returns how many."""
        for count in range(_AT_ONCE):
            try:
                os.close(os.dup(end.fileno()))  # The kernel closes a connection for which there is no descriptor.
                data, descriptors, _, _ = socket.recv_fds(end, _MESSAGE_BYTES, 1)
            except BlockingIOError:
                return count
            except OSError:
                data = b""
            if not data:
                self._loop.remove_reader(self._end.fileno())
                self._loop.call_later(_RETRY_S, self._watch)
                return count
            self.adopted += 1
            for descriptor in descriptors:
                self._unpack(data, descriptor)
        return _AT_ONCE

    def take_back(self, other_end: socket.socket) -> None:
        """Adopts what the other process has not taken, and now never will."""
        other_end.setblocking(False)
        while self.receive(other_end):
            pass
        while self._unsent:
            self._unpack(*self._unsent.popleft())

    def close(self) -> None:
        self._loop.remove_reader(self._end.fileno())
        self._loop.remove_writer(self._end.fileno())
        while self._unsent:
            os.close(self._unsent.pop()[1])
        self._end.close()

    def _watch(self) -> None:
        if self._end.fileno() >= 0:
            self._loop.add_reader(self._end.fileno(), self.receive, self._end)

    def _unpack(self, data: bytes, descriptor: int) -> None:
        os.set_inheritable(descriptor, False)
        sent_at, waited_s, stalled_s = _LEAD.unpack_from(data)
        on_the_way_s = time.monotonic() - sent_at  # Either process may have stood still meanwhile.
        delay = Delay(waited_s + on_the_way_s, stalled_s + on_the_way_s)
        self._adopt(socket.socket(fileno=descriptor), data[_LEAD.size :], delay)

    def _flush(self) -> None:
        if self._end.fileno() < 0:
            return
        self._loop.remove_writer(self._end.fileno())
        while self._unsent:
            data, descriptor = self._unsent[0]
            try:
                socket.send_fds(self._end, [data], [descriptor])
            except BlockingIOError:
                self._loop.add_writer(self._end.fileno(), self._flush)
                return
            except OSError as error:
                if error.errno in _SHORTAGES:
                    self._loop.call_later(_RETRY_S, self._flush)
                    return
                log.warning("dropping a connection that could not be handed over: %s", error)
            os.close(self._unsent.popleft()[1])
