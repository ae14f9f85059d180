"""How the leaders share a node's replay worker. They queue for a turn, and choose its task only once they have it.

So no task waits behind another leader's while some other node is idle, and nobody needs to know every node's load.
"""

import asyncio
import itertools
from collections.abc import Iterator
from contextlib import contextmanager

from msgspec import Struct

from kestrel.topics import topic

TURNS = 2
"""One task is counted while the other's blocks are copied, or while its successor is on its way."""
LEASE_S = 2.0
"""A turn that is neither used nor given back goes to the next leader after this long."""


@topic(0x6325D3A9)
class AskTurn(Struct, frozen=True):
    """Answered with the turn's number, once there is one."""


@topic(0xF6DB7629)
class Unused(Struct, frozen=True):
    turn: int


class Turns:
    def __init__(self) -> None:
        self._free = asyncio.Semaphore(TURNS)
        self._numbers = itertools.count(1)
        self._leases: dict[int, asyncio.TimerHandle] = {}

    async def grant(self, _: AskTurn) -> int:
        await self._free.acquire()
        turn = next(self._numbers)
        self._leases[turn] = asyncio.get_running_loop().call_later(LEASE_S, self.give_back, turn)
        return turn

    def give_back(self, turn: int) -> None:
        with self.using(turn):
            pass

    @contextmanager
    def using(self, turn: int) -> Iterator[None]:
        """A task without a valid turn runs all the same."""
        if lease := self._leases.pop(turn, None):
            lease.cancel()
        try:
            yield
        finally:
            if lease:
                self._free.release()
