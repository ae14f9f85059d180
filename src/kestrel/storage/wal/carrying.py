"""Copies the last few entries of old files to the end of the log, so that a stuck partition can't fill the disk.

Its ticks alone would keep every file, with all that the other partitions have written there.
"""

import asyncio
import contextlib
import time

from kestrel import limits
from kestrel.errors import Damaged, Unreadable
from kestrel.storage.wal.format import Segment, Slot
from kestrel.storage.wal.located import read_located
from kestrel.storage.wal.log import PartitionLog
from kestrel.storage.wal.wal import Wal

EVERY_S = 1.0
OLD_S, OLD_IF_CROWDED_S = 150.0, 5.0
"""Since a file ended. Within the first, a sound partition archives its entries, so none of them is written twice."""
GAIN = 4
"""A file is emptied only if that frees this many times what it writes."""
SWEEP_BYTES = 16 * limits.MIB
_BYTES_AT_ONCE, _SLOTS_AT_ONCE = limits.MIB, 1024
_LOOK_EVERY_S = 0.005


class Carrier:
    def __init__(self, wal: Wal) -> None:
        self._wal = wal
        self._since: dict[Segment, float] = {}
        """When each file was first seen to have ended, or was last swept."""

    async def run(self) -> None:
        while True:
            if not await self.sweep(time.monotonic()):
                await asyncio.sleep(EVERY_S)

    async def sweep(self, now: float) -> bool:
        """Returns whether any file was due."""
        if not (files := self._due(now)):
            return False
        self._since |= dict.fromkeys(files, now)
        for log in [self._wal.log(number) for number in self._wal.partitions()]:
            slots = log.slots()
            for start in range(0, len(slots), _SLOTS_AT_ONCE):
                for some in _portions(
                    [slot for slot in slots[start : start + _SLOTS_AT_ONCE] if slot.segment in files]
                ):
                    # Such a file stays. The scrub, or whoever needs its entries, has the replica fetch them again.
                    with contextlib.suppress(Damaged, Unreadable):
                        await self._carry(log, some)
                await asyncio.sleep(0)
        return True

    def _due(self, now: float) -> set[Segment]:
        self._since = {file: self._since.get(file, now) for file in self._wal.ended_files}
        sparse = [file for file in self._since if 0 < file.live_bytes * GAIN <= file.size]
        is_crowded = sum(file.size for file in sparse) > self._wal.free_bytes - limits.FREE_DISK_BYTES
        ended_by, due, size = now - (OLD_IF_CROWDED_S if is_crowded else OLD_S), set(), 0
        for file in sorted(sparse, key=lambda file: file.live_bytes / file.size):
            if self._since[file] <= ended_by and size < SWEEP_BYTES:
                due.add(file)
                size += file.live_bytes
        return due if size * GAIN < self._wal.free_bytes else set()

    async def _carry(self, log: PartitionLog, slots: list[Slot]) -> None:
        entries = await asyncio.to_thread(list, read_located(log.locate_slots(slots)))
        with log.carrying(zip(slots, entries, strict=True)) as are_durable:
            self._wal.flush()
            while not are_durable():
                await asyncio.sleep(_LOOK_EVERY_S)


def _portions(slots: list[Slot]) -> list[list[Slot]]:
    """Each lies in one file, so that damage to that one holds up no other."""
    portions: list[list[Slot]] = []
    size = 0
    for slot in slots:
        if not portions or size >= _BYTES_AT_ONCE or portions[-1][0].segment is not slot.segment:
            portions.append([])
            size = 0
        portions[-1].append(slot)
        size += slot.size
    return portions
