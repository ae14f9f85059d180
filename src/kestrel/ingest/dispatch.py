"""Carries batches to their partitions' leaders, within the credit that each has granted. Pure: times and replies go
in, and one message for each leading node comes out.

Sending events twice is harmless, since the second copy is a duplicate. So in doubt, they are sent again. Later
batches then wait until all that are in flight have come back, so that none passes an earlier one.

A partition that has answered nothing for as long as a takeover may last is *silent*. Its events are then refused at
once, apart from one batch at a time, which probes it.
"""

import bisect
import math
from collections import defaultdict, deque
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import count
from statistics import median_low
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from kestrel import limits
from kestrel.cluster.leaders import DOUBT_AFTER_S, RETRY_S
from kestrel.counting.decode import Chunk
from kestrel.ingest.neighbours import Neighbours, split
from kestrel.load import surges
from kestrel.load.credits import BACKLOGGED_BYTES, INTERVAL_S, TARGET_S
from kestrel.net.session import Session
from kestrel.partition.submit import MOVED, Outcome, Part, Result, Submitted
from kestrel.timeline.stripes import home_of, is_stripe
from kestrel.times import TICK_S

INFLIGHT_BYTES = 4 * limits.MIB
"""For each partition. What is held back can still be refused cleanly, and won't swamp a new leader."""
OVERDRAFT = 0.5
"""Of the credit in each second. That is 0.4 s of work, so the lightest senders keep a fifth of a slow leader."""
PASSING_CREDITS = 2
"""A log takes this many times its credit before the first refusal. Credit is cut after any stall, and a sender whose
request is partly refused must send a second, which keeps it behind. See `journal/fresh-near-capacity.md`."""
PROBE_S, PROBE_AGAIN_S = 0.3, 1.0
"""How long a probe waits for an answer, and how long after none the next may go to the same leader."""
_HANDOVER_S = 0.1
"""A leader that hands over in good order answers within this, so there is no need to send again."""
_CUT_OFF_DEADLINE_S = 0.3
_REFUSED = Result("refused")


class Routes(Protocol):
    def leader_of(self, partition: int) -> str: ...

    def doubt(self, partition: int) -> None:
        """Has the replicas asked who leads."""


class Owner(Protocol):
    def settle(self, batch: "PartitionBatch", result: Result, cause: str) -> None:
        """Called once for each batch. `cause` labels a refusal in the metrics."""

    def divide(self, batch: "PartitionBatch", *chunks: Chunk) -> "list[PartitionBatch]":
        """Replaces a batch with one for each of its parts."""

    def may_surge(self, batch: "PartitionBatch") -> NDArray[np.bool_]:
        """For each of its events, whether its request can be part of a surge."""


@dataclass(slots=True, eq=False)
class PartitionBatch:
    owner: Owner
    chunk: Chunk
    number: int = 0
    offered_at: float = 0.0
    ahead: int = 0
    """Its log's unanswered bytes once it had joined them."""
    maybe_written: bool = False
    """An attempt had no clear answer. From then on, none of these events can be called refused or rejected."""
    is_spared: bool = False
    """It is beyond the credit, but holds only events of an overloading advertiser's neighbours."""
    unanswered: "list[_Attempt]" = field(default_factory=list)
    inflight: "_Attempt | None" = None
    """The latest of those, unless it has been given up."""
    result: Result | None = None
    """A refusal waits here for the answers to earlier attempts, since only they can show that nothing was written."""


@dataclass(slots=True, eq=False)
class _Attempt:
    ticket: int
    batch: PartitionBatch
    session: Session
    sent_at: float


class _Queue:
    def __init__(self, capacity: int) -> None:
        self.credit, self.is_backlogged = capacity, False
        self.unsettled: dict[PartitionBatch, None] = {}
        self.waiting: deque[PartitionBatch] = deque()
        self.unsettled_bytes = self.inflight_bytes = self.spared_bytes = 0
        self.offered_at = self.answered_at = self.retry_at = self.lacked_at = -math.inf
        self.failed_leader = ""
        self.series = 0
        self.inflight_by: tuple[Session | None, int] = None, 0
        """The session and series of the batches in flight."""
        self.given_up = deque[int](maxlen=16)
        """The tickets of the last attempts that were not waited for. An answer to one still ends a silence."""
        self.neighbours, self.surge = Neighbours(), surges.SurgeLimit()

    def may_be_waived(self, answered_until: float) -> bool:
        oldest = next(iter(self.unsettled), None)
        return not self.is_backlogged and (oldest is None or oldest.offered_at > answered_until)

    def is_full(self, now: float) -> bool:
        """Its shortage is no passing one."""
        return self.is_backlogged or now < self.lacked_at + limits.INGEST_DEADLINE_S

    def allowance(self, now: float) -> int:
        if not self.is_full(now):
            return PASSING_CREDITS * self.credit - self.unsettled_bytes
        overdraft = self.credit * OVERDRAFT * min(now - self.offered_at, 2 * TICK_S)
        return max(self.credit - self.unsettled_bytes, int(overdraft))


class Dispatcher:
    def __init__(self, routes: Routes, session_with: Callable[[str], Session | None], partitions: int) -> None:
        self._routes, self._session_with = routes, session_with
        self._capacity = max(limits.MIB, min(limits.QUEUED_BYTES_PER_PARTITION, limits.QUEUED_BYTES // partitions))
        self._queues = defaultdict[int, _Queue](partial(_Queue, self._capacity))
        """By log: a partition's own, or a stripe."""
        self._attempts: dict[int, _Attempt] = {}
        self._numbers = count()
        self._congested: set[int] = set()
        self._waived: set[int] = set()
        self._all_slow_at = -math.inf
        self.sendable: set[int] = set()
        """The partitions that have waiting batches."""
        self._silent: set[int] = set()
        self._replaced: set[int] = set()
        """The stripes that a resize has stopped."""
        self._ahead: dict[int, list[PartitionBatch]] = {}
        """For each log that has taken others' place, the batches on their way to those. None may be passed."""
        self.queued_bytes = 0
        self.travel_s = 0.0
        """The time that a batch spends between zones. Credit is stretched to cover that too."""
        self.cut_off = False
        """A gateway that is cut off can't expect a new leader, so it soon gives events back to be sent elsewhere."""

    def allowances(self, now: float) -> dict[int, int]:
        """For each log that is full, the bytes that this turn may add."""
        limited = ((log, self._queues[log]) for log in self._congested - self._waived)
        return {log: queue.allowance(now) for log, queue in limited if queue.is_full(now)}

    def waive_credit(self, is_short_of_cpu: bool, now: float) -> bool:
        """If the gateway is short of CPU and most partitions are slow, refusing decoded events only makes that worse.

        So only the logs that are far slower than the others, or behind with archiving, keep to their credit.
        Returns whether any is waived. The caller must then keep the queues short itself.
        """
        self._waived.clear()
        if is_short_of_cpu and self._congested and len(waits := self._waits_by_partition()) > 2:
            usual_s, queues = median_low(waits), self._queues
            if usual_s > TARGET_S / 2 or 2 * len({*map(home_of, self._congested)}) > len(waits):
                self._all_slow_at = now
            if now < self._all_slow_at + limits.INGEST_DEADLINE_S:  # Credit takes about that long to come back.
                since = now - 3 * max(usual_s, TARGET_S)
                self._waived = {log for log, queue in queues.items() if queue.may_be_waived(since)}
        return bool(self._waived)

    def _waits_by_partition(self) -> list[float]:
        """A spread partition counts once, since one advertiser can slow all its logs."""
        waits: dict[int, float] = {}
        for log, queue in self._queues.items():
            waits[home_of(log)] = max(queue.surge.wait_s, waits.get(home_of(log), 0.0))
        return [*waits.values()]

    def is_behind_alone(self, log: int) -> bool:
        """Its credit is short, while that of most logs is not."""
        return log in self._congested and 2 * len(self._congested) <= len(self._queues)

    def lacks_credit(self, chunk: Chunk, now: float) -> bool:
        queue = self._queues[chunk.partition]
        is_limited = chunk.partition in self._congested and chunk.partition not in self._waived
        return is_limited and bool(queue.unsettled) and chunk.size > queue.allowance(now)

    def offer(self, batches: Iterable[PartitionBatch], now: float, has_room: bool | None = None) -> None:
        """Queues batches. Those for a partition that is silent, or has no room, are refused at once.

        Its credit says whether it has room, unless the caller does.
        """
        for batch in batches:
            partition = batch.chunk.partition
            queue = self._queues[partition]
            if partition in self._silent and (queue.unsettled or self._session_for(partition, now) is None):
                batch.owner.settle(batch, _REFUSED, "deadline")
            elif queue.unsettled_bytes >= self._capacity:
                batch.owner.settle(batch, _REFUSED, "credit")
            elif has_room is not None:
                (self._enqueue if has_room else self._spare_neighbours)(queue, batch, now)
            elif rest := self._without_surge(queue, batch, now):
                (self._spare_neighbours if self.lacks_credit(rest.chunk, now) else self._enqueue)(queue, rest, now)

    def replace_logs(self, old: Sequence[int], new: Sequence[int]) -> None:
        """A partition's impressions go to other logs from now on."""
        ahead = {batch: None for log in old for batch in (*self._ahead.pop(log, ()), *self._queues[log].unsettled)}
        self._ahead |= {log: [each for each in ahead if each.chunk.partition != log] for log in new}
        self._replaced = {*self._replaced, *filter(is_stripe, old)} - {*new}

    def offer_moved(self, batches: Iterable[PartitionBatch], now: float) -> None:
        """Queues the parts of a batch that a replaced log has sent back. They keep its place and its deadline."""
        for batch in batches:
            queue, number = self._queues[batch.chunk.partition], batch.number
            if not queue.unsettled:  # This log's silence can only begin now.
                queue.answered_at = now
            self._enqueue(queue, batch, batch.offered_at)
            queue.waiting.pop().number = number
            bisect.insort(queue.waiting, batch, key=lambda waiting: waiting.number)

    def _is_held(self, log: int) -> bool:
        if any(batch in self._queues[batch.chunk.partition].unsettled for batch in self._ahead[log]):
            return True
        del self._ahead[log]
        return False

    def seek_leaders(self) -> None:
        """Call it twice a second, so that a silent partition's next probe finds its leader known and connected."""
        for partition in self._silent:
            self._routes.doubt(partition)
            if leader := self._routes.leader_of(partition):
                self._session_with(leader)

    def _spare_neighbours(self, queue: _Queue, batch: PartitionBatch, now: float) -> None:
        """The advertisers that share a log with one that overloads it have as much credit again."""
        queue.lacked_at = now
        if queue.spared_bytes >= queue.credit:
            batch.owner.settle(batch, _REFUSED, "credit")
        elif light := _refuse_some(batch, queue.neighbours.to_blame(batch.chunk, now), "credit"):
            light.is_spared = True
            queue.spared_bytes += light.chunk.size
            self._enqueue(queue, light, now)

    def _without_surge(self, queue: _Queue, batch: PartitionBatch, now: float) -> PartitionBatch | None:
        chunk, oldest = batch.chunk, next(iter(queue.unsettled), None)
        if oldest is not None and (age_s := now - oldest.offered_at) > TARGET_S:
            queue.surge.note_queue(queue.unsettled_bytes, age_s, partial(self._usual_wait_s, batch, now), now)
        excess = queue.unsettled_bytes + chunk.size - queue.surge.most_bytes(now)
        if excess <= 0 or not (is_refused := batch.owner.may_surge(batch)).any():
            return batch
        is_refused &= queue.neighbours.to_blame(chunk, now)
        is_refused[is_refused.nonzero()[0][: -math.ceil(chunk.count * excess / chunk.size)]] = False
        queue.surge.prolong(now)
        return _refuse_some(batch, is_refused, surges.CAUSE)

    def _watch_for_surge(self, queue: _Queue, batch: PartitionBatch, result: Result, now: float) -> None:
        if result.reason.startswith("queue:"):
            queue.surge.note_full(batch.ahead, now)
        elif result.status == "done":
            queue.surge.note_answer(batch.ahead, now - batch.offered_at, partial(self._usual_wait_s, batch, now), now)

    def _usual_wait_s(self, batch: PartitionBatch, now: float) -> float:
        """At the logs of other partitions. Without any that have events, no log counts as slow."""
        home, since = home_of(batch.chunk.partition), now - limits.INGEST_DEADLINE_S
        others = (queue for log, queue in self._queues.items() if home_of(log) != home and queue.answered_at > since)
        return median_low([queue.surge.wait_s + self.travel_s for queue in others] or [limits.INGEST_DEADLINE_S])

    def _enqueue(self, queue: _Queue, batch: PartitionBatch, now: float) -> None:
        batch.number, batch.offered_at, queue.offered_at = next(self._numbers), now, now
        queue.unsettled[batch] = None
        queue.unsettled_bytes += batch.chunk.size
        batch.ahead = queue.unsettled_bytes
        self.queued_bytes += batch.chunk.size
        queue.waiting.append(batch)
        self.sendable.add(batch.chunk.partition)

    def _session_for(self, partition: int, now: float) -> Session | None:
        queue, leader = self._queues[partition], self._routes.leader_of(partition)
        is_resting = leader == queue.failed_leader and now < queue.retry_at
        return self._session_with(leader) if leader and not is_resting else None

    def take_parts(self, now: float) -> dict[Session, list[Part]]:
        """What to send now, by the session with its leader."""
        for log in self.sendable & self._replaced:
            for batch in list((queue := self._queues[log]).waiting):
                self._settle(queue, batch, Result("refused", reason=MOVED))
        parts: dict[Session, list[Part]] = {}
        for partition in sorted(self.sendable):
            queue, session = self._queues[partition], self._session_for(partition, now)
            if queue.inflight_bytes and queue.inflight_by != (session, queue.series):
                continue
            if partition in self._ahead and self._is_held(partition):
                continue
            queue.inflight_by = session, queue.series
            while session is not None and queue.waiting and queue.inflight_bytes < INFLIGHT_BYTES:
                batch, ticket = queue.waiting.popleft(), next(self._numbers)
                batch.inflight = self._attempts[ticket] = _Attempt(ticket, batch, session, now)
                batch.unanswered.append(batch.inflight)
                chunk = batch.chunk
                queue.inflight_bytes += chunk.size
                waited_s = now - max(batch.offered_at, queue.retry_at - RETRY_S)
                part = Part(partition, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size)
                part.ticket, part.waited_s, part.series = ticket, waited_s, queue.series
                parts.setdefault(session, []).append(part)
            if not queue.waiting:
                self.sendable.discard(partition)
        return parts

    def receive(self, message: Submitted, now: float) -> float:
        """Returns the longest round trip among its results."""
        longest_s = 0.0
        for ticket, result, credit in message.replies:
            if (attempt := self._attempts.get(ticket)) is not None:
                longest_s = max(longest_s, now - attempt.sent_at)
                self._answered(attempt, result, credit, now)
            elif result.status in ("done", "refused"):
                for partition in [each for each in self._silent if ticket in self._queues[each].given_up]:
                    self._silent.remove(partition)
                    self._queues[partition].answered_at = self._queues[partition].retry_at = now
        return longest_s

    def review(self, now: float) -> None:
        """Takes batches back from leaders that won't answer, and gives up on those that are due. Call it often."""
        due_before = now - (_CUT_OFF_DEADLINE_S if self.cut_off else limits.INGEST_DEADLINE_S)
        for partition, queue in list(self._queues.items()):
            if not queue.unsettled:
                if is_stripe(partition) and not self._routes.leader_of(partition):  # It has ended.
                    self._forget(partition)
                continue
            leader, oldest = self._routes.leader_of(partition), next(iter(queue.unsettled))
            is_blocked = queue.waiting and not queue.inflight_bytes and now > oldest.offered_at + RETRY_S / 2
            if is_blocked or now > max(oldest.offered_at, queue.answered_at) + DOUBT_AFTER_S:
                self._routes.doubt(partition)
            for batch in list(queue.unsettled):
                for attempt in [attempt for attempt in batch.unanswered if attempt.session.closed]:
                    self._answered(attempt, Result("unconfirmed"), 0, now)
                if (sent := batch.inflight) and sent.session.peer != leader and now > sent.sent_at + _HANDOVER_S:
                    self._requeue(queue, batch, sent.session.peer, now)
            if partition in self._silent:
                self._end_probe(queue, leader, now)
            elif oldest.offered_at <= due_before:
                self._give_up(partition, due_before)

    def _give_up(self, partition: int, due_before: float) -> None:
        queue = self._queues[partition]
        if is_silent := queue.answered_at <= due_before:
            self._silent.add(partition)
        for batch in [batch for batch in queue.unsettled if is_silent or batch.offered_at <= due_before]:
            self._settle(queue, batch, batch.result or _REFUSED, "deadline")

    def _end_probe(self, queue: _Queue, leader: str, now: float) -> None:
        for probe in [batch for batch in queue.unsettled if now > batch.offered_at + PROBE_S]:
            queue.failed_leader, queue.retry_at = leader, now + PROBE_AGAIN_S
            self._settle(queue, probe, _REFUSED, "deadline")

    def _forget(self, log: int) -> None:
        del self._queues[log]
        for logs in self.sendable, self._congested, self._silent:
            logs.discard(log)

    def _answered(self, attempt: _Attempt, result: Result, credit: int, now: float) -> None:
        batch = attempt.batch
        queue = self._queues[batch.chunk.partition]
        del self._attempts[attempt.ticket]
        batch.unanswered.remove(attempt)
        if attempt is not batch.inflight:
            batch.maybe_written |= not _wrote_nothing(result)
            if batch.result and not batch.unanswered:
                self._settle(queue, batch, batch.result)
        elif result.status in ("done", "refused"):
            queue.answered_at, queue.credit = now, min(int(credit * (1 + self.travel_s / INTERVAL_S)), self._capacity)
            queue.is_backlogged = credit == BACKLOGGED_BYTES
            self._silent.discard(batch.chunk.partition)
            self._watch_for_surge(queue, batch, result, now)
            (self._congested.add if queue.credit < self._capacity else self._congested.discard)(batch.chunk.partition)
            batch.inflight, queue.inflight_bytes = None, queue.inflight_bytes - batch.chunk.size
            batch.result = result
            if not (batch.unanswered and _wrote_nothing(result)):
                self._settle(queue, batch, result)
        else:
            batch.maybe_written |= result.status == "unconfirmed"
            self._requeue(queue, batch, attempt.session.peer, now)

    def _requeue(self, queue: _Queue, batch: PartitionBatch, failed_leader: str, now: float) -> None:
        batch.inflight, queue.inflight_bytes = None, queue.inflight_bytes - batch.chunk.size
        queue.failed_leader, queue.retry_at, queue.series = failed_leader, now + RETRY_S, queue.series + 1
        bisect.insort(queue.waiting, batch, key=lambda waiting: waiting.number)
        self.sendable.add(batch.chunk.partition)
        if batch.chunk.partition in self._silent:
            self._settle(queue, batch, _REFUSED, "deadline")

    def _settle(self, queue: _Queue, batch: PartitionBatch, result: Result, cause: str = "") -> None:
        size = batch.chunk.size
        if batch.inflight is not None:
            batch.inflight, queue.inflight_bytes = None, queue.inflight_bytes - size
            queue.series += 1  # Its answer won't be read, and may be that it was sent back.
        elif batch.result is None:
            queue.waiting.remove(batch)
        while batch.unanswered:
            del self._attempts[ticket := batch.unanswered.pop().ticket]
            queue.given_up.append(ticket)
            batch.maybe_written = True
        del queue.unsettled[batch]
        queue.unsettled_bytes -= size
        queue.spared_bytes -= size * batch.is_spared
        self.queued_bytes -= size
        batch.owner.settle(batch, result, result.reason.partition(":")[0][:16] or cause or "leader")


def _refuse_some(batch: PartitionBatch, is_refused: NDArray[np.bool_], cause: str) -> PartitionBatch | None:
    """Returns a batch of the other events, if there are any."""
    if is_refused.all():
        batch.owner.settle(batch, _REFUSED, cause)
        return None
    if is_refused.any():
        batch, refused = batch.owner.divide(batch, *split(batch.chunk, is_refused))
        batch.owner.settle(refused, _REFUSED, cause)
    return batch


def _wrote_nothing(result: Result) -> bool:
    if result.status == "done":
        return min(result.outcomes, default=Outcome.SAVED) > Outcome.PENDING
    return result.status != "unconfirmed"
