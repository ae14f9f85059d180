"""Where the senders of long bodies wait after a refusal. Their next body stays in the kernel until it is decided.

Otherwise each request would wake the loop, and its connection would leave the poller and join it again. This is for
plain HTTP, since under TLS a refusal ends the connection. See `journal/cheap-refusals.md`.
"""

import asyncio
import select
import socket
from collections.abc import Callable
from typing import Any

from kestrel import limits
from kestrel.http.sockets import Poller, Socket
from kestrel.times import TICK_S

LONGEST_BYTES = limits.MIB
"""A longer body would take too many ticks to drop, and beside its bytes a request costs nothing."""
_AT_ONCE = 512
_NOWHERE = bytearray(LONGEST_BYTES)
_DISCARDING = int(socket.MSG_DONTWAIT | socket.MSG_TRUNC)
"""With `MSG_TRUNC`, TCP drops input without copying it."""
_PEEKING = int(socket.MSG_DONTWAIT | socket.MSG_PEEK)


class LongBodies(Poller):
    """Once in a tick, each socket that has input gets `on_unread_input`."""

    def __init__(self, before_looking: Callable[[], None]) -> None:
        super().__init__()
        self._before_looking = before_looking

    def watch(self) -> None:
        if not self.poller.closed:
            asyncio.get_running_loop().add_reader(self.fileno(), self._look)

    def close(self) -> None:
        asyncio.get_running_loop().remove_reader(self.fileno())
        super().close()

    def _look(self) -> None:
        self._before_looking()
        if len(ready := self.poller.poll(0, _AT_ONCE)) < _AT_ONCE:
            (loop := asyncio.get_running_loop()).remove_reader(self.fileno())
            loop.call_later(TICK_S, self.watch)
        for descriptor, events in ready:
            client: Any = self.sockets.get(descriptor)
            if client is not None and client.waiting:
                client.unsettled = True
            elif client is not None:
                client.on_unread_input(has_ended=events != select.EPOLLIN)


def drop_unwanted(client: Socket) -> bool:
    """Returns whether all its `unwanted_bytes` are gone. The poller reports the input's end, and any error."""
    try:
        while client.unwanted_bytes:
            if not (dropped := client.raw.recv_into(_NOWHERE, min(client.unwanted_bytes, LONGEST_BYTES), _DISCARDING)):
                return False
            client.unwanted_bytes -= dropped
    except OSError:
        return False
    return True


def peek(client: Socket, most: int) -> bytes:
    """The input behind its `unwanted_bytes`, which stays unread."""
    try:
        return client.raw.recv(most, _PEEKING) if drop_unwanted(client) else b""
    except OSError:
        return b""
