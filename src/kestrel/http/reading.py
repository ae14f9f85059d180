"""Whether the event loop reads one connection's socket."""

import asyncio
from enum import Enum, auto


class Hold(Enum):
    """A reason not to read."""

    BACKLOG = auto()
    """Until the requests in hand have been answered."""
    REST = auto()
    """The client is sending more than its share."""
    MOVE = auto()
    """Another process is to read the rest."""


class Reader:
    __slots__ = ("_transport", "at_end", "batched", "holds")

    def __init__(self, transport: asyncio.Transport) -> None:
        self.holds: set[Hold] = set()
        self.batched = False
        """A `SocketBatch` reads it."""
        self.at_end = False
        """The client will send no more."""
        self._transport = transport

    def hold(self, reason: Hold) -> None:
        self.holds.add(reason)
        self.apply()

    def release(self, reason: Hold) -> None:
        self.holds.discard(reason)
        self.apply()

    def apply(self) -> None:
        if not (self.at_end or self._transport.is_closing()):
            self._transport.pause_reading() if self.holds or self.batched else self._transport.resume_reading()
