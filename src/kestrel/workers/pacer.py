"""Holds background work to the budget, which follows how long this node's live work is waiting."""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from typing import BinaryIO

from msgspec import Struct

from kestrel import metrics
from kestrel.errors import Invalid
from kestrel.python import cpu_s
from kestrel.times import TICK_S, until_tick
from kestrel.workers.budget import MIB, Budget
from kestrel.workers.host import Host

BUSY_TICK_S = 0.025
"""While workers are near the limit of the budget. Otherwise the pacer looks once in a beat."""
LATELY_S = 1.0
WARN_EVERY_S = 0.2
BYTES_FOR_CPU_SECOND = 32 * MIB
"""A worker at idle priority still shares a core's caches and its sibling thread, so its CPU is charged too."""
GUARANTEED_EVERY = 4
"""Compaction runs in one beat of this many whatever the budget says, so that files can't pile up without end."""


def _fixed_rate(setting: str) -> float | None:
    if setting == "adaptive":
        return None
    try:
        return float("inf" if setting == "off" else setting) * MIB
    except ValueError:
        raise Invalid(f"KESTREL_PACING is {setting!r}; use adaptive, off, or a number of MiB a second") from None


class Strain(Struct, frozen=True):
    """The worst that a node's live work has lately seen."""

    delay_s: float = 0.0
    overloaded: bool = False

    def worst_with(self, other: Strain) -> Strain:
        return Strain(max(self.delay_s, other.delay_s), self.overloaded or other.overloaded)


class _Paced:
    """Its methods raise `OSError` once the process has gone, even if another has its id by then."""

    def __init__(self, pid: int, traffic: BinaryIO, guaranteed: bool, fetched: Callable[[], int]) -> None:
        """`traffic` is the process's /proc/PID/io, and `fetched` gives the bytes that it has read from the bucket."""
        self.pid, self.guaranteed, self.stopped = pid, guaranteed, False
        self._traffic, self._fetched = traffic, fetched
        self._moved = self._effort()

    def newly_moved(self) -> int:
        before, self._moved = self._moved, self._effort()
        return self._moved - before

    def allow(self, running: bool) -> None:
        if running == self.stopped:
            self.stopped = not running
            os.kill(self.pid, signal.SIGCONT if running else signal.SIGSTOP)

    def _effort(self) -> int:
        """What the process has read, written and computed so far, in bytes."""
        figures = os.pread(self._traffic.fileno(), 512, 0).split()
        on_disk = sum(int(figures[figures.index(name) + 1]) for name in (b"read_bytes:", b"write_bytes:"))
        return on_disk + int(cpu_s(self.pid) * BYTES_FOR_CPU_SECOND) + self._fetched()


class Pacer:
    """A worker is paced from outside, by what it really reads and writes, so no job can forget to yield."""

    def __init__(self, node: Host, pacing: str = "adaptive") -> None:
        self.node = node
        rate = _fixed_rate(pacing)
        self.budget = Budget(rate if rate is None else min(rate, 1e15))
        self._noted_wait = 0.0
        self._paced: list[_Paced] = []
        self._own = self._heard = Strain()
        self._heard_at = self._warned_at = self._exhausted_at = 0.0
        self.helpers: Counter[str] = Counter()
        """How many tasks each node is running for this one. It may have no live work of its own to go by."""
        self.spare_helpers: Counter[str] = Counter()
        """The same for nodes that read only the bucket, on machines with no live work. They hear only of a pause."""
        node.network.listen(Strain, self._hear)

    def note_wait(self, seconds: float) -> None:
        """A request waits for its slowest partition, which this node's work can hold up without being slow itself."""
        self._noted_wait = max(self._noted_wait, seconds)

    def holds(self, pid: int) -> bool:
        return any(paced.stopped and paced.pid == pid for paced in self._paced)

    async def spend(self, size: int, essential: bool) -> None:
        """Essential work, such as closing, never waits. Nor is it charged, since its debt could starve the rest."""
        if not essential:
            while not self.budget.available:
                await asyncio.sleep(BUSY_TICK_S)
            self.budget.spend(size)

    @contextlib.asynccontextmanager
    async def pacing(self, pid: int, guaranteed: bool, fetched: Callable[[], int]) -> AsyncIterator[None]:
        with open(f"/proc/{pid}/io", "rb", buffering=0) as traffic:
            self._paced.append(paced := _Paced(pid, traffic, guaranteed, fetched))
            try:
                yield
            finally:
                self._paced.remove(paced)
                with contextlib.suppress(OSError):
                    self.budget.spend(paced.newly_moved())
                    paced.allow(True)

    async def run(self) -> None:
        while True:
            began = time.monotonic()
            # With a deep debt, a worker that is still running has a guarantee, which lasts the whole beat.
            is_tight = self._paced and began < self._exhausted_at + LATELY_S and not self.budget.owes(TICK_S)
            tick = BUSY_TICK_S if is_tight else until_tick()
            await asyncio.sleep(tick)
            now = self.node.now()
            self.note_wait(now.monotonic - began - tick)
            partitions = self.node.partitions.values()
            waits = [partition.intake.waited(now) for partition in partitions]
            overloaded = any(partition.leading and partition.pressure().level >= 0.5 for partition in partitions)
            delay = max(self._noted_wait, self.node.wal.sync_seconds, *waits)
            heard = self._heard
            self.budget.observe(now.wall_ms / 1000, max(delay, heard.delay_s), overloaded or heard.overloaded)
            self._noted_wait, self._own = 0.0, self._own.worst_with(Strain(delay, overloaded))
            self._heard = Strain(0.0, heard.overloaded and now.monotonic < self._heard_at + 3 * WARN_EVERY_S)
            if now.monotonic >= self._warned_at + WARN_EVERY_S:
                self._warn_helpers(now.monotonic)
            metrics.REPLAY_BUDGET.set(0 if self.budget.paused else self.budget.rate)
            is_guaranteed = round(now.wall_ms / 1000 / TICK_S - 0.4) % GUARANTEED_EVERY == 0
            for paced in self._paced:
                with contextlib.suppress(OSError):
                    self.budget.spend(paced.newly_moved())
                    paced.allow(self.budget.available or (paced.guaranteed and is_guaranteed))
            if self.budget.owes():
                self._exhausted_at = now.monotonic

    def _warn_helpers(self, now: float) -> None:
        strain, self._own, self._warned_at = self._own, Strain(), now
        self.helpers, self.spare_helpers = +self.helpers, +self.spare_helpers
        for helper in {*self.helpers, *(self.spare_helpers if self.budget.paused else ())} - {self.node.name}:
            self.node.network.send(helper, strain)

    def _hear(self, sender: str, strain: Strain) -> None:
        self._heard = self._heard.worst_with(strain)
        if strain.overloaded:
            self._heard_at = time.monotonic()
