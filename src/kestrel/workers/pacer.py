"""Holds background work back. It pauses while the node is overloaded, and otherwise keeps to a budget of bytes.

The pause begins at the first level of overload, before anything else is shed, and ends as soon as live work no longer
waits. The level falls only seconds later, and a machine near its limit is seldom without one.
See `journal/pacing-by-one-signal.md`.

The budget is for the disk and the network, which know no priorities. It follows how long commits and syncs take.
"""

from __future__ import annotations

import asyncio
import contextlib
import os
import signal
from collections import Counter
from collections.abc import AsyncIterator, Callable
from enum import Enum, auto
from typing import TYPE_CHECKING, BinaryIO

from msgspec import Struct

from kestrel import metrics
from kestrel.errors import Invalid
from kestrel.load.budget import HARMLESS_DELAY_S, MIB, Budget
from kestrel.log.timing import Now
from kestrel.python import cpu_s
from kestrel.times import TICK_S, until_tick
from kestrel.topics import topic
from kestrel.workers.host import Host

if TYPE_CHECKING:
    from kestrel.partition.shard import Shard

WARN_EVERY_S = 0.2
BYTES_FOR_CPU_SECOND = 32 * MIB
"""A worker at idle priority still shares a core's caches and its sibling thread, so its CPU is charged too."""
JOB_BYTES = MIB // 64
"""What a job is charged before it begins. A short one can be over before the pacer has looked at it."""
GUARANTEED_EVERY = 4
"""Ticks, of which `Pace.SLOWS` gets one whatever the budget says, so that files can't pile up without end."""


class Pace(Enum):
    """How a worker yields to live work."""

    PAUSES = auto()
    """Under overload, and is not charged."""
    BUDGETED = auto()
    """It pauses too, and while the budget is used up."""
    SLOWS = auto()
    """The same, but for a guaranteed share."""


def _fixed_rate(setting: str) -> float | None:
    """Bytes a second, or None to adapt. `NodeConfig.pacing` says when to choose which, after `journal/pacing.md`."""
    if setting == "adaptive":
        return None
    try:
        return float("inf" if setting == "off" else setting) * MIB
    except ValueError:
        raise Invalid(f"KESTREL_PACING is {setting!r}; use adaptive, off, or a number of MiB a second") from None


@topic(0xFA253039)
class Strain(Struct, frozen=True):
    """The worst that a node's live work has lately seen."""

    delay_s: float = 0.0
    overloaded: bool = False

    def worst_with(self, other: Strain) -> Strain:
        return Strain(max(self.delay_s, other.delay_s), self.overloaded or other.overloaded)


class _Paced:
    """Its methods raise `OSError` once the process has gone, even if another has its id by then."""

    def __init__(self, pid: int, traffic: BinaryIO, pace: Pace, fetched: Callable[[], int]) -> None:
        """`traffic` is the process's /proc/PID/io, and `fetched` gives the bytes that it has read from the bucket."""
        self.pid, self.pace, self.stopped = pid, pace, False
        self._traffic, self._fetched = traffic, fetched
        self._moved = self._effort()

    def newly_moved(self) -> int:
        before, self._moved = self._moved, self._effort()
        return 0 if self.pace is Pace.PAUSES else self._moved - before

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
        self._paced: list[_Paced] = []
        self._own = self._heard = Strain()
        self._heard_until = self._warned_at = 0.0
        self.helpers: Counter[str] = Counter()
        """How many tasks each node is running for this one. It may have no live work of its own to go by."""
        self.spare_helpers: Counter[str] = Counter()
        """The same for nodes that read only the bucket, on machines with no live work. They hear only of overload."""
        node.network.listen(Strain, self._hear)

    def holds(self, pid: int) -> bool:
        return any(paced.stopped and paced.pid == pid for paced in self._paced)

    async def spend(self, size: int, essential: bool) -> None:
        """Essential work, such as closing, never waits. Nor is it charged, since its debt could starve the rest."""
        if not essential:
            while not self.budget.available:
                await asyncio.sleep(until_tick())
            self.budget.spend(size)

    async def admit(self, pace: Pace) -> None:
        """Waits until a job may begin."""
        self.budget.spend(JOB_BYTES * (pace is Pace.BUDGETED))
        while pace is not Pace.SLOWS and not self._allows(pace):
            await asyncio.sleep(until_tick())

    @contextlib.asynccontextmanager
    async def pacing(self, pid: int, pace: Pace, fetched: Callable[[], int]) -> AsyncIterator[None]:
        with open(f"/proc/{pid}/io", "rb", buffering=0) as traffic:
            self._paced.append(paced := _Paced(pid, traffic, pace, fetched))
            try:
                yield
            finally:
                self._paced.remove(paced)
                with contextlib.suppress(OSError):
                    self.budget.spend(paced.newly_moved())
                    paced.allow(True)

    async def run(self) -> None:
        while True:
            await asyncio.sleep(until_tick(2 * TICK_S if self.budget.available else TICK_S))
            now, overload = self.node.now(), self.node.overload
            commits = (self._commit_delay_s(partition, now) for partition in self.node.partitions.values())
            own = Strain(max((self.node.wal.sync_seconds, *commits)), bool(overload.level) and overload.standing)
            self._own, worst = self._own.worst_with(own), own.worst_with(self._heard)
            self._heard = Strain(0.0, self._heard.overloaded and now.monotonic < self._heard_until)
            self.budget.observe(now.wall_ms / 1000, worst.delay_s, worst.overloaded)
            if now.monotonic >= self._warned_at + WARN_EVERY_S:
                self._warn_helpers(now.monotonic)
                metrics.REPLAY_BUDGET.set(0 if worst.overloaded else self.budget.rate)
            is_guaranteed = round(now.wall_ms / 1000 / TICK_S - 0.4) % GUARANTEED_EVERY == 0
            for paced in self._paced:
                with contextlib.suppress(OSError):
                    self.budget.spend(paced.newly_moved())
                    paced.allow(self._allows(paced.pace) or (paced.pace is Pace.SLOWS and is_guaranteed))

    def _commit_delay_s(self, partition: Shard, now: Now) -> float:
        """Less the round trip to the nearest follower, which no pause of background work would shorten."""
        if not (waited_s := partition.intake.waited(now)):
            return 0.0
        followers = (name for name in partition.replica.route.nodes if name != self.node.name)
        return waited_s - min(map(self.node.view.trip_s, followers), default=0.0)

    def _allows(self, pace: Pace) -> bool:
        return not self.budget.paused if pace is Pace.PAUSES else self.budget.available

    def _warn_helpers(self, now: float) -> None:
        strain, self._own, self._warned_at = self._own, Strain(), now
        if not strain.overloaded and strain.delay_s <= HARMLESS_DELAY_S:
            return
        self.helpers, self.spare_helpers = +self.helpers, +self.spare_helpers
        for helper in {*self.helpers, *(self.spare_helpers if strain.overloaded else ())} - {self.node.name}:
            # Another machine's CPU is no use to this node, but spare helpers have no other reason to hold blocks back.
            is_near = self.node.view.machine_of(helper) == self.node.view.machine_of(self.node.name)
            pauses = strain.overloaded and (is_near or helper in self.spare_helpers)
            self.node.network.send(helper, Strain(strain.delay_s, pauses))

    def _hear(self, sender: str, strain: Strain) -> None:
        self._heard = self._heard.worst_with(strain)
        if strain.overloaded:
            self._heard_until = self.node.now().monotonic + 2 * WARN_EVERY_S
