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
from kestrel.http.frames import Message
from kestrel.http.sockets import Socket

_BATCH_BYTES, _MESSAGE_BYTES = 64 * limits.KIB, 32 * limits.KIB
_NAME_BYTES = 128
"""With the rest of a `Message` but its content."""
PACKET_BYTES = 2 * _BATCH_BYTES
decode = msgspec.msgpack.Decoder(list[Message]).decode


class Outbox:
    """The relay sends back the name of a connection whose client is slow. Only its own socket can hold that one up."""

    def __init__(self, channel: socket.socket) -> None:
        channel.setblocking(False)
        self._channel, self._loop = channel, asyncio.get_running_loop()
        self._members = WeakValueDictionary[bytes, Socket]()
        self._encoder, self._packet = msgspec.msgpack.Encoder(), bytearray()
        self._queue = deque[tuple[Socket, Message]]()
        self._loop.add_reader(channel.fileno(), self._exclude_slow)

    def writer_for(self, local: Socket) -> Callable[[bytes, float], None]:
        """Stands for its `write`."""
        if local.closed:
            return local.write
        local.shared_name = name = local.raw.getpeername()
        self._members[name] = local
        return partial(self._write, local)

    def close(self) -> None:
        self._loop.remove_reader(self._channel.fileno())
        self._loop.remove_writer(self._channel.fileno())
        self._queue.clear()

    def write_each(
        self, sockets: list[Socket], contents: list[bytes], good_until: float, fresh_until: float
    ) -> list[int]:
        """Returns the indexes of those that it has not taken. The times are as in `Response`."""
        queue, was_empty, untried = self._queue, not self._queue, list[int]()
        for index, (local, data) in enumerate(zip(sockets, contents, strict=True)):
            if local.queued or not (name := local.shared_name) or len(data) > _MESSAGE_BYTES:
                untried.append(index)
            else:
                local.queued = message = Message(name, local.relayed_bytes, good_until, fresh_until, data)
                queue.append((local, message))
        if was_empty and queue:
            self._loop.call_soon(self._flush)
        return untried

    def _write(self, local: Socket, data: bytes, fresh_until: float = math.inf) -> None:
        if self.write_each([local], [data], math.inf if fresh_until == math.inf else -math.inf, fresh_until):
            local.write(data, fresh_until)

    def _flush(self) -> None:
        """A message that its own socket has taken meanwhile is no longer `queued`."""
        self._loop.remove_writer(self._channel.fileno())
        queue = self._queue
        while queue:
            batch, size = dict[Socket, Message](), 0
            while queue and size < _BATCH_BYTES:
                local, message = queue.popleft()
                if local.queued is message and local.descriptor >= 0:
                    batch[local] = message
                    size += _NAME_BYTES + len(message.content)
            self._encoder.encode_into([*batch.values()], self._packet)
            try:
                self._channel.send(self._packet, socket.MSG_NOSIGNAL)
            except BlockingIOError:
                queue.extendleft(reversed(batch.items()))
                self._loop.add_writer(self._channel.fileno(), self._flush)
                return
            except OSError:  # The kernel is short of memory, or the node has gone.
                for local in batch:
                    local.write(b"")
            for local in batch:
                local.queued = None

    def _exclude_slow(self) -> None:
        with contextlib.suppress(OSError):
            while name := self._channel.recv(_NAME_BYTES):
                if (local := self._members.get(name)) is not None:
                    local.shared_name = b""
            self._loop.remove_reader(self._channel.fileno())
