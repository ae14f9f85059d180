"""Passes open connections between two processes of one machine, each with the bytes already read from it."""

import asyncio
import errno
import logging
import os
import socket
from collections import deque
from collections.abc import Callable

from kestrel import limits
from kestrel.resources import memory_file

log = logging.getLogger(__name__)

_INLINE_BYTES = 32 * limits.KIB
"""A message must fit the socket's buffer, so more than this travels as a file in memory."""
_LEAD = b"-"
"""An empty message would read as the end."""
_AT_ONCE = 128
_RETRY_S = 0.05
_SHORTAGES = errno.ENOMEM, errno.ENOBUFS, errno.ETOOMANYREFS


def pair() -> tuple[socket.socket, socket.socket]:
    return socket.socketpair(socket.AF_UNIX, socket.SOCK_SEQPACKET)


Adopt = Callable[[socket.socket, bytes], None]


class Handover:
    """One end. `adopt` takes over each connection that arrives, with the bytes that must be taken first."""

    def __init__(self, end: socket.socket, adopt: Adopt) -> None:
        end.setblocking(False)
        self._end, self._adopt = end, adopt
        self._loop = asyncio.get_running_loop()
        self._unsent: deque[tuple[bytes, list[int]]] = deque()
        self.adopted = 0
        self._watch()

    @property
    def is_backed_up(self) -> bool:
        """More would wait for so long that their clients might leave first."""
        return len(self._unsent) >= _AT_ONCE

    def send(self, transport: asyncio.Transport, data: bytes) -> bool:
        """Returns False, and leaves the transport as it is, if there is no room. It must have nothing unwritten."""
        if sent := self.send_socket(transport.get_extra_info("socket"), data):
            # This closes only its descriptor. The copy keeps the connection open.
            transport.abort()
        return sent

    def send_socket(self, connection: socket.socket, data: bytes = b"") -> bool:
        """Sends a copy, if there is room."""
        if len(self._unsent) >= limits.CONNECTIONS:
            return False
        descriptors = []
        try:
            descriptors.append(os.dup(connection.fileno()))
            if len(data) > _INLINE_BYTES:
                descriptors.append(memory_file("request"))
                if os.write(descriptors[1], data) < len(data):
                    raise OSError(errno.ENOMEM, "no room for the request")
        except OSError:
            _close(descriptors)
            return False
        self._unsent.append((_LEAD + data if len(descriptors) == 1 else _LEAD, descriptors))
        if len(self._unsent) == 1:
            self._flush()
        return True

    def receive(self, end: socket.socket) -> int:
        """Adopts some of the connections that wait at `end`. Returns how many."""
        for count in range(_AT_ONCE):
            try:
                # The kernel closes a connection for which the receiver has no descriptor, so it must wait for two.
                with end.dup(), end.dup():
                    pass
                data, descriptors, _, _ = socket.recv_fds(end, len(_LEAD) + _INLINE_BYTES, 2)
            except BlockingIOError:
                return count
            except OSError:
                data = b""
            if not data:
                self._loop.remove_reader(self._end.fileno())
                self._loop.call_later(_RETRY_S, self._watch)
                return count
            self.adopted += 1
            self._unpack(data, descriptors)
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
            _close(self._unsent.pop()[1])
        self._end.close()

    def _watch(self) -> None:
        if self._end.fileno() >= 0:
            self._loop.add_reader(self._end.fileno(), self.receive, self._end)

    def _unpack(self, data: bytes, descriptors: list[int]) -> None:
        try:
            if descriptors:
                first = data[len(_LEAD) :]
                for file in descriptors[1:]:
                    first = os.pread(file, os.fstat(file).st_size, 0)
                os.set_inheritable(descriptors[0], False)
                self._adopt(socket.socket(fileno=descriptors.pop(0)), first)
        except OSError as error:
            log.warning("dropping a connection that could not be taken over: %s", error)
        _close(descriptors)

    def _flush(self) -> None:
        if self._end.fileno() < 0:
            return
        self._loop.remove_writer(self._end.fileno())
        while self._unsent:
            data, descriptors = self._unsent[0]
            try:
                socket.send_fds(self._end, [data], descriptors)
            except BlockingIOError:
                self._loop.add_writer(self._end.fileno(), self._flush)
                return
            except OSError as error:
                if error.errno in _SHORTAGES:
                    self._loop.call_later(_RETRY_S, self._flush)
                    return
                log.warning("dropping a connection that could not be handed over: %s", error)
            _close(self._unsent.popleft()[1])


async def connect(client: socket.socket, protocol: Callable[[], asyncio.Protocol]) -> None:
    """Puts an adopted connection on this process's loop."""
    try:
        await asyncio.get_running_loop().connect_accepted_socket(protocol, client)
    except OSError:
        client.close()


def _close(descriptors: list[int]) -> None:
    for descriptor in descriptors:
        os.close(descriptor)
