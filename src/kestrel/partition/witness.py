"""A leader tells the metadata store how far its log is committed. Invoices wait for that; events never do."""

import asyncio
import contextlib
from collections.abc import Mapping
from typing import Protocol

from kestrel.errors import KestrelError, Unavailable
from kestrel.log.entry import Entry
from kestrel.log.replica import Replica
from kestrel.log.route import Witness
from kestrel.times import until_tick

EVERY_S = 0.5
WRITES_PER_S = 32
"""For the whole cluster: with many partitions, each is witnessed less often."""


class WitnessStore(Protocol):
    async def witness(self, partition: int, witness: Witness, durable: bool) -> None:
        """Raises unless the term is still open."""


class Witnessing:
    def __init__(self, replica: Replica, store: WitnessStore) -> None:
        self._replica, self._store = replica, store
        self._applied = (0, 0)
        """The position and time of the last entry applied."""
        self._due = False
        self._covered = self._wanted = 0
        self._covering = asyncio.Lock()
        self._refusal: Unavailable | None = None
        self._begun = self._failed = 0
        """The numbers of the last write that `cover` began, and of the last that failed."""

    def applied(self, entry: Entry) -> None:
        self._applied = entry.last, entry.time
        self._due |= bool(entry.payload)

    async def cover(self, position: int = 0) -> None:
        """Returns once only an operator's order can drop this applied position, or any that was given before.

        Callers that wait together share one write, or the failure of one that began after they came.
        """
        wanted = self._wanted = max(self._wanted, position)
        begun = self._begun
        if self._is_covered(wanted):
            return
        async with self._covering:
            if not self._is_covered(wanted) and self._failed <= begun:
                self._begun += 1
                try:
                    self._covered = max(self._covered, await self._write(durable=True))
                except Unavailable as error:
                    self._refusal, self._failed = error, self._begun
        if not self._is_covered(wanted):
            raise Unavailable(f"the metadata store must witness this, and can't: {self._refusal}; try again")

    def _is_covered(self, position: int) -> bool:
        return position <= max(self._covered, self._replica.route.start - 1)

    async def catch_up(self) -> None:
        """Clock ticks alone are not worth a write. One during a handover would make the successor's swap fail."""
        if self._due and (leader := self._replica.leader) and not leader.handing_over:
            self._due = False
            try:
                await self._write(durable=False)
            except KestrelError:
                self._due = True
                raise

    async def _write(self, durable: bool) -> int:
        route = self._replica.route
        if self._replica.leader is None:
            raise Unavailable(f"partition {route.partition} has changed its leader")
        witness = Witness(route.term, *self._applied)
        await self._store.witness(route.partition, witness, durable)
        return witness.position


class _Partition(Protocol):
    @property
    def leading(self) -> bool: ...

    @property
    def witness(self) -> Witnessing: ...


async def keep_witnessed(partitions: Mapping[int, _Partition], in_cluster: int) -> None:
    while True:
        await asyncio.sleep(until_tick(max(EVERY_S, in_cluster / WRITES_PER_S)))
        for partition in list(partitions.values()):
            if partition.leading:
                with contextlib.suppress(KestrelError):
                    await partition.witness.catch_up()
