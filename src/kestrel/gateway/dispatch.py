"""Carries parcels to their partitions' leaders: one message for each node, and a bounded lane for each partition."""

from __future__ import annotations

import asyncio
import bisect
import time
from collections import deque
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import TYPE_CHECKING

from kestrel import limits
from kestrel.errors import KestrelError, NotLeader, Overloaded, Unreachable
from kestrel.gateway.batch import Batch, Parcel
from kestrel.gateway.leaders import DOUBT_AFTER_S, RETRY_S, Leaders
from kestrel.node.submit import Part, Result, Submit, Submitted

if TYPE_CHECKING:
    from kestrel.net.rpc import Network

_SUBMIT_BYTES = 4 * limits.MIB
_FLYING_BYTES = 4 * limits.MIB
"""For each partition. What is held back can still be refused cleanly, and won't swamp a new leader."""
_SMALLEST_WINDOW = limits.MIB
_SLOW_S = 1.0
_OVERDUE_S = 0.1
_REFUSED = Result("refused")


@dataclass(slots=True)
class _Lane:
    window: float
    """How many bytes may be unsettled. It shrinks while the leader answers slowly. Silence leaves it alone, so that
    events are held through a takeover."""
    waiting: deque[Parcel] = field(default_factory=deque)
    unsettled_bytes: int = 0
    flying_bytes: int = 0
    failed_leader: str = ""
    retry_at: float = 0.0
    judged_from: float = 0.0
    """Parcels from before the last takeover or the last shrinking say nothing about the window."""
    answered_send: float = 0.0
    """When the latest message to be answered was sent."""
    alone_until: float = 0.0
    """A reply waits for its slowest partition, so one that may be stuck travels in messages of its own."""

    def put_back(self, parcel: Parcel, now: float) -> None:
        if now < parcel.deadline:
            self.judged_from = now
        bisect.insort(self.waiting, parcel, key=lambda waiting: waiting.deadline)


@dataclass(slots=True, eq=False)
class _Flight:
    leader: str
    parcels: list[Parcel]
    sent_at: float
    recalled: set[Parcel] = field(default_factory=set)


class Dispatcher:
    """Sending events twice is harmless, as the second copy is a duplicate. So in doubt, they are sent again."""

    def __init__(self, leaders: Leaders, network: Network, partitions: int) -> None:
        self._leaders = leaders
        self._network = network
        self._largest_window = max(
            _SMALLEST_WINDOW, min(limits.QUEUED_BYTES_PER_PARTITION, limits.QUEUED_BYTES // partitions)
        )
        self._lanes = [_Lane(self._largest_window) for _ in range(partitions)]
        self._flights: dict[_Flight, asyncio.Task[None]] = {}
        self._touched: dict[Batch, None] = {}
        self.full_at = float("-inf")
        """When a lane last had no room."""

    @property
    def queued_bytes(self) -> int:
        return sum(lane.unsettled_bytes for lane in self._lanes)

    @property
    def idle(self) -> bool:
        return not self._flights

    def offer(self, parcels: Iterable[Parcel], favoured: bool = False) -> None:
        """Queues parcels, or refuses those without room. `pump` must follow. Favoured ones get a little more room."""
        now = time.monotonic()
        for parcel in parcels:
            lane = self._lanes[parcel.chunk.partition]
            if lane.unsettled_bytes < lane.window * (1.25 if favoured else 1):
                parcel.deadline = now + limits.INGEST_DEADLINE_S
                lane.unsettled_bytes += len(parcel.chunk.rows)
                lane.waiting.append(parcel)
            else:
                self.full_at = now
                parcel.batch.settle(parcel, _REFUSED, "queue_full")
                self._touched[parcel.batch] = None

    def pump(self) -> None:
        """Sends what can be sent, and answers the requests that are complete."""
        now = time.monotonic()
        loads: dict[tuple[str, int], list[Parcel]] = {}
        for partition, lane in enumerate(self._lanes):
            while lane.waiting and lane.waiting[0].deadline <= now:
                self._settle(lane.waiting.popleft(), _REFUSED, "deadline")
            if not lane.waiting:
                continue
            leader = self._leaders.leader_of(partition)
            if not leader or (leader == lane.failed_leader and now < lane.retry_at):
                self._leaders.doubt(partition)
                lane.judged_from = now
                continue
            load = loads.setdefault((leader, partition if now < lane.alone_until else -1), [])
            while lane.waiting and lane.flying_bytes < _FLYING_BYTES:
                load.append(lane.waiting.popleft())
                lane.flying_bytes += len(load[-1].chunk.rows)
        for (leader, _), load in loads.items():
            for parcels in _split(load):
                flight = _Flight(leader, parcels, now)
                self._flights[flight] = asyncio.create_task(self._fly(flight))
        touched, self._touched = self._touched, {}
        for batch in touched:
            batch.answer()

    def watch(self) -> None:
        """Takes parcels back from messages that hang. Call it every few tens of milliseconds."""
        now = time.monotonic()
        for flight in [flight for flight in self._flights if now > flight.sent_at + _OVERDUE_S]:
            for parcel in flight.parcels:
                if parcel not in flight.recalled and self._is_stuck(flight, parcel, now):
                    flight.recalled.add(parcel)
                    parcel.maybe_written = True
                    self._land(parcel)
                    self._lanes[parcel.chunk.partition].put_back(parcel, now)
            if len(flight.recalled) == len(flight.parcels):
                self._flights.pop(flight).cancel()
        self.pump()

    async def close(self) -> None:
        for task in self._flights.values():
            task.cancel()
        await asyncio.gather(*self._flights.values(), return_exceptions=True)

    def _is_stuck(self, flight: _Flight, parcel: Parcel, now: float) -> bool:
        partition = parcel.chunk.partition
        lane = self._lanes[partition]
        if now > flight.sent_at + DOUBT_AFTER_S:
            self._leaders.doubt(partition)
            lane.alone_until = now + limits.INGEST_DEADLINE_S
        overtaken = lane.answered_send > flight.sent_at + DOUBT_AFTER_S
        return overtaken or now >= parcel.deadline or self._leaders.leader_of(partition) != flight.leader

    async def _fly(self, flight: _Flight) -> None:
        chunks = (parcel.chunk for parcel in flight.parcels)
        submit = Submit([Part(c.partition, c.rows, c.count, c.min_time, c.max_time) for c in chunks])
        try:
            reply = await self._network.call(flight.leader, submit, Submitted, 2 * limits.INGEST_DEADLINE_S)
            results = reply.results
        except (Unreachable, NotLeader):
            results = [Result("not_leader")] * len(flight.parcels)
        except Overloaded:
            results = [_REFUSED] * len(flight.parcels)
        except KestrelError:
            results = [Result("unconfirmed")] * len(flight.parcels)
        del self._flights[flight]
        now = time.monotonic()
        for parcel, result in zip(flight.parcels, results, strict=True):
            if parcel not in flight.recalled:
                self._land(parcel)
                self._take_result(flight, parcel, result, now)
        self.pump()

    def _take_result(self, flight: _Flight, parcel: Parcel, result: Result, now: float) -> None:
        lane = self._lanes[parcel.chunk.partition]
        if result.status in ("not_leader", "unconfirmed"):
            parcel.maybe_written |= result.status == "unconfirmed"
            lane.failed_leader, lane.retry_at = flight.leader, now + RETRY_S
            lane.put_back(parcel, now)
            return
        lane.answered_send = max(lane.answered_send, flight.sent_at)
        offered_at = parcel.deadline - limits.INGEST_DEADLINE_S
        if now < offered_at + _SLOW_S:
            lane.window = min(self._largest_window, lane.window + len(parcel.chunk.rows) / 4)
        elif offered_at > lane.judged_from:
            lane.window, lane.judged_from = max(_SMALLEST_WINDOW, min(lane.window, lane.unsettled_bytes) / 2), now
        self._settle(parcel, result, result.reason.partition(":")[0][:16] or "leader")

    def _land(self, parcel: Parcel) -> None:
        self._lanes[parcel.chunk.partition].flying_bytes -= len(parcel.chunk.rows)

    def _settle(self, parcel: Parcel, result: Result, cause: str) -> None:
        self._lanes[parcel.chunk.partition].unsettled_bytes -= len(parcel.chunk.rows)
        parcel.batch.settle(parcel, result, cause)
        self._touched[parcel.batch] = None


def _split(parcels: list[Parcel]) -> Iterable[list[Parcel]]:
    start = size = 0
    for end, parcel in enumerate(parcels, 1):
        size += len(parcel.chunk.rows)
        if size >= _SUBMIT_BYTES or end == len(parcels):
            yield parcels[start:end]
            start, size = end, 0
