"""Takes the messages of all of a serving process's streams to the relay together, through one shared channel.

Through each connection's own local socket, a message would cost both processes a system call and often a wake-up.
That socket still carries everything else, and any message that the channel can't. Each message says how many bytes
of it come first, so the relay restores the order. See `journal/tls-in-the-node.md`.
"""

import asyncio
import contextlib
import math
import socket
from collections import deque
from collections.abc import Callable
from functools import partial
from weakref import WeakValueDictionary

import msgspec

from kestrel import limits
from kestrel.http import frames
from kestrel.http.sockets import Socket

Message = tuple[bytes, int, bytes]
"""The name of the relay's local socket, how many bytes of that come first, and a frame."""

_BATCH_BYTES, _MESSAGE_BYTES = 64 * limits.KIB, 32 * limits.KIB
_NAME_BYTES = 128
"""With the rest of a `Message` but its frame."""
PACKET_BYTES = 2 * _BATCH_BYTES
decode = msgspec.msgpack.Decoder(list[Message]).decode


class Outbox:
    """The relay sends back the name of a connection whose client is slow. Only its own socket can hold that one up."""

    def __init__(self, channel: socket.socket) -> None:
        channel.setblocking(False)
        self._channel, self._loop = channel, asyncio.get_running_loop()
        self._members = WeakValueDictionary[bytes, Socket]()
        self._queue = deque[tuple[Socket, bytes]]()
        self._loop.add_reader(channel.fileno(), self._exclude_slow)

    def writer_for(self, local: Socket) -> Callable[[bytes, float], None]:
        """Stands for its `write`."""
        if local.closed:
            return local.write
        name = local.raw.getpeername()
        self._members[name], local.may_share = local, True
        return partial(self._write, local, name)

    def close(self) -> None:
        self._loop.remove_reader(self._channel.fileno())
        self._loop.remove_writer(self._channel.fileno())
        self._queue.clear()

    def _write(self, local: Socket, name: bytes, data: bytes, fresh_until: float = math.inf) -> None:
        if local.queued_frame or not local.may_share or len(data) > _MESSAGE_BYTES:
            local.write(data, fresh_until)
            return
        local.queued_frame = frames.header(len(data), fresh_until) + data
        if not self._queue:
            self._loop.call_soon(self._flush)
        self._queue.append((local, name))

    def _flush(self) -> None:
        self._loop.remove_writer(self._channel.fileno())
        while self._queue:
            batch, size = dict[Socket, Message](), 0
            while self._queue and size < _BATCH_BYTES:
                local, name = self._queue.popleft()
                if local.queued_frame and not local.closed:
                    batch[local] = name, local.relayed_bytes, local.queued_frame
                    size += _NAME_BYTES + len(local.queued_frame)
            try:
                self._channel.send(msgspec.msgpack.encode([*batch.values()]), socket.MSG_NOSIGNAL)
            except BlockingIOError:
                self._queue.extendleft(reversed([(local, message[0]) for local, message in batch.items()]))
                self._loop.add_writer(self._channel.fileno(), self._flush)
                return
            except OSError:  # The kernel is short of memory, or the node has gone.
                for local in batch:
                    local.write(b"")
            for local in batch:
                local.queued_frame = b""

    def _exclude_slow(self) -> None:
        with contextlib.suppress(OSError):
            while name := self._channel.recv(_NAME_BYTES):
                if (local := self._members.get(name)) is not None:
                    local.may_share = False
            self._loop.remove_reader(self._channel.fileno())
