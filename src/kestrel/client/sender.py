"""Takes events one at a time, and delivers them in batches in the background.

Events wait in one of five backlogs, each with requests of its own:

- Fresh ones get one try. The newest go first, so that live counts don't wait for what piled up during an outage.
  After a request is refused whole, its advertisers' fresh events go straight to the retries for a while. The request
  that takes the last free slot has a deadline, so a partition that doesn't answer can't hold them all.
- What is left over moves to the retries, which back off and try until a gateway answers.
- What a gateway refuses again moves to the refused, which try for as long as it takes. So a partition that is down
  delays only its own advertisers' events.
- Pending ones are held until their receipt says saved, and are sent again if it or their mark is lost.
- Those that were rejected for a cause that may pass are deferred: tried again slowly, with nothing waiting for them.

Saved events are kept while there is room, and join the pending ones' backlog if a mark shows that they were lost.
"""

import asyncio
import logging
import math
import os
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, replace
from functools import partial
from inspect import currentframe
from itertools import chain, takewhile
from pathlib import Path
from traceback import walk_stack
from typing import Self, TypedDict, TypeVar

from kestrel.client.backlog import Backlog, Batch, Receipt
from kestrel.client.backoff import Backoff
from kestrel.client.delivery import Event, Parcel, Rejection, encode_event
from kestrel.client.diskqueue import DiskBacklog
from kestrel.client.errors import BufferFull, Undelivered
from kestrel.client.kept import DiskKept, Kept
from kestrel.client.pieces import PieceSize
from kestrel.client.receipts import POLL_S, Receipts
from kestrel.client.rejects import write_rejects
from kestrel.client.resending import Lost, Resending, log_loss
from kestrel.client.resting import Rest, advertiser_of
from kestrel.client.syncing import Syncs
from kestrel.client.transport import Transport
from kestrel.client.witness import Seen, Witness, read_marks
from kestrel.errors import Invalid, KestrelError, Unavailable
from kestrel.limits import KIB, MIB

log = logging.getLogger("kestrel.client")
T = TypeVar("T")

SYNC_S = 0.1
CHECK_S = 0.005
LAST_LOOK_S = 1.0
LOCKED_S = 1.0
REREAD_S = 0.5
REFUSED_FOR_S = 10.0
"""For this long after an advertiser's retry was refused, its leftovers go straight to the refused."""
NEW_IN_A_ROW = 3
"""Then the oldest fresh events get a request, so they have at least a quarter of them."""
IDLE_S = 0.05
"""Backlogs look for work this often rather than being woken, so that `offer` never has to cross threads."""
DEFERRED_SHARE, DEFERRED_FOR_S = 0.25, 24 * 3600.0
"""Of the buffer. Beyond either, the oldest deferred events are left to the file of rejects."""
DEFERRED_REST_S, DEFERRED_BYTES_PER_S = 2.0, 32 * KIB
"""The pace of tries that achieve nothing."""
KEPT_SHARE = 7 / 8
"""Kept events give way once the buffer is this full, so that `offer` never has to make room."""


class SenderOptions(TypedDict, total=False):
    on_rejected: Callable[[Rejection], None]
    on_lost: Callable[[Lost], None]
    queue_dir: str | os.PathLike[str]
    rejects: str | os.PathLike[str]
    buffer_bytes: int
    batch_bytes: int
    linger: float
    concurrency: int


@dataclass(frozen=True)
class SenderStats:
    """Every event taken, by this sender or left in its disk queue by an earlier one, is in one of the first four."""

    waiting: int
    pending: int
    saved: int
    rejected: int
    resent: int = 0
    """Saved events that a loss has made it take again. Each then counts among the others once more."""


def check_process(started_in: int) -> None:
    if started_in != os.getpid():
        raise KestrelError("this client was started before a fork; make a new one in each process")


def _log_rejection(rejection: Rejection) -> None:
    """Whole, since a sender without a queue has no other copy."""
    log.error("event rejected: %s: %r", rejection.reason, rejection.event)


class AsyncSender:
    def __init__(
        self,
        transport: Transport,
        timeout: float,
        *,
        on_rejected: Callable[[Rejection], None] | None = None,
        on_lost: Callable[[Lost], None] = log_loss,
        queue_dir: str | os.PathLike[str] | None = None,
        rejects: str | os.PathLike[str] | None = None,
        buffer_bytes: int | None = None,
        batch_bytes: int = 512 * KIB,
        linger: float = 0.05,
        concurrency: int = 4,
    ) -> None:
        """With `queue_dir`, events that have no acknowledgement yet survive a crash of this process.

        It is off because it needs a folder of its own, and an event then takes about 17 µs of CPU instead of 9. Give it
        unless the caller can send its events again. See `journal/client-and-import.md` and `journal/marks.md`.
        """
        self._buffer_bytes = (1024 * MIB if queue_dir else 64 * MIB) if buffer_bytes is None else buffer_bytes
        if min(self._buffer_bytes, batch_bytes, linger, concurrency) <= 0:
            raise Invalid("buffer_bytes, batch_bytes, linger and concurrency must be above zero")
        self._process = os.getpid()
        self._transport = transport
        self._timeout = timeout
        self._on_rejected = on_rejected or _log_rejection
        if rejects is None and queue_dir:
            rejects = Path(queue_dir, "rejects.ndjson")
        self._rejects = Path(rejects).absolute() if rejects else None
        self._batch_bytes = batch_bytes
        self._queue_dir = queue_dir
        self.has_queue = bool(queue_dir)
        self._linger = linger
        self._concurrency = concurrency
        self._backlogs, kept, receipted = _open_backlogs(batch_bytes, self._buffer_bytes, queue_dir)
        self._fresh, self._retries, self._refused, self._held, self._deferred = self._backlogs
        self._owed = self._backlogs[:-1]
        """Those that `flush` waits for."""
        self._has_untried_deferred = self._deferred.count > 0
        self._receipts = Receipts(transport, timeout, (witness := Witness(transport)).ask)
        self._resending = Resending(kept, witness, self._requeue, self._receipts.give_up_runs, on_lost)
        self._refused_at: dict[bytes, float] = {}
        self._rest = Rest()
        self._pending: set[Batch] = set()
        self._pending_count = 0
        self._copied_count = 0
        """Events that are in two backlogs, until their copies are synced."""
        self._lock = threading.Lock()  # `offer` and `stats` are called from any thread.
        self._syncs = Syncs(self._backlogs, self._lock)
        self._collecting = asyncio.Lock()
        self._saved = self._resent = self._flushing = 0
        self._rejected = self._deferred.count
        self._retry_at = dict.fromkeys(self._backlogs, 0.0)
        self._piece_sizes: dict[Backlog, PieceSize] = {}
        self._obstacle: Exception | None = None
        self._failure: BaseException | None = None
        for batch, receipt in receipted:
            self._follow(batch, receipt.text, seen := read_marks(receipt.marks))
            kept.add([], seen)
        self.closed = False
        self._task = asyncio.get_running_loop().create_task(self._run())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def stats(self) -> SenderStats:
        with self._lock:
            waiting = sum(backlog.count for backlog in self._owed) - self._pending_count - self._copied_count
            return SenderStats(waiting, self._pending_count, self._saved, self._rejected, self._resent)

    @property
    def obstacle(self) -> Exception | None:
        """Why the last request left events over."""
        return self._obstacle

    @property
    def failure(self) -> BaseException | None:
        """Why it has stopped sending, if it has."""
        return self._failure

    def offer(self, event: Event) -> bool:
        """Takes the event unless the buffer is full. Never waits, and is safe from any thread."""
        return self._take(event, is_undecided=False) is not None

    def _take(self, event: Event, is_undecided: bool) -> tuple[Batch, bytes] | None:
        check_process(self._process)
        encoded = encode_event(event)
        with self._lock:
            if self.closed:
                raise KestrelError("this sender is closed")
            if self._failure is not None:
                raise self._failure
            if (batch := self._add_if_room(encoded)) is None:
                return None
            batch.undecided += is_undecided
            return batch, encoded

    def _add_if_room(self, encoded: bytes) -> Batch | None:
        size = self._fresh.size + self._retries.size + self._refused.size + self._held.size + self._deferred.size
        return None if size and size + len(encoded) > self._buffer_bytes else self._fresh.add(encoded)

    @contextmanager
    def _deciding(self, batch: Batch, encoded: bytes) -> Iterator[None]:
        """Around the sync of an undecided event. If that fails, its caller may log the hit again under another id."""
        try:
            yield
        except OSError:
            with self._lock:
                self._fresh.withdraw(batch, encoded)
            raise
        finally:
            with self._lock:
                batch.undecided -= 1

    async def put_while_room(self, events: list[bytes]) -> int:
        """Takes events, each in JSON, until the disk queue is full. Returns their number after one sync.

        After an `OSError` they may still be sent, so this is for events whose ids stay the same when they come again.
        A sender that has stopped still takes them, for the next sender of its queue.
        """
        failures = self._syncs.failures
        with self._lock:
            if self.closed:
                raise KestrelError("this sender is closed")
            taken = sum(1 for _ in takewhile(self._add_if_room, events))
        if taken:
            await self._syncs.wait(failures)
        return taken

    async def put(self, event: Event, timeout: float | None = None) -> None:
        """Takes the event, and syncs it if there is a disk queue. Raises BufferFull if no room comes in time.

        After `BufferFull` or `OSError`, the event is not sent.
        """

        def take() -> tuple[int, Batch, bytes] | None:
            failures = self._syncs.failures
            return (failures, *taken) if (taken := self._take(event, is_undecided=self.has_queue)) else None

        if not (taken := take() or await self._until(take, timeout)):
            raise BufferFull(f"the sender's buffer is full{self._why()}")
        if self.has_queue:
            failures, batch, encoded = taken
            with self._deciding(batch, encoded):
                await self._syncs.wait(failures)

    def put_if_room(self, event: Event) -> bool:
        """As `put`, but it blocks its thread, and doesn't wait for room."""
        failures = self._syncs.failures
        if (taken := self._take(event, is_undecided=self.has_queue)) and self.has_queue:
            with self._deciding(*taken):
                self._syncs.run(failures)
        return taken is not None

    def check_unlocked(self) -> None:
        """A signal handler runs amid its thread's work, and would wait for ever for a lock that this work holds."""
        own = {vars(AsyncSender)["_take"].__code__, vars(AsyncSender)["stats"].fget.__code__}
        if any(frame.f_code in own for frame, _ in walk_stack(currentframe())):
            if not self._lock.acquire(timeout=LOCKED_S):
                raise KestrelError(
                    "a signal handler can't wait for a sender whose call it has interrupted; "
                    "only exit there, and close the sender on the way out"
                )
            self._lock.release()

    async def flush(self, timeout: float | None = None, saved: bool = False) -> None:
        """Waits until the events taken so far are durable in the cluster or rejected; with `saved`, counted.

        On a timeout they stay here, synced if there is a disk queue.
        """
        try:
            await self._flush(timeout, saved)
        finally:
            await self.sync()

    async def _flush(self, timeout: float | None, saved: bool = False) -> None:
        began = time.monotonic()

        def is_done() -> bool:
            with self._lock:
                ignored = frozenset() if saved else self._pending
                is_owed = any(backlog.has_before(began, ignored) for backlog in self._owed)
                return not (is_owed or self._resending.is_busy)

        if not await self._until(is_done, timeout):
            stats = self.stats
            raise Unavailable(f"{stats.waiting:,} events still wait and {stats.pending:,} are pending{self._why()}")

    async def close(self, timeout: float | None = None) -> None:
        """Flushes and stops. Undelivered events stay in the disk queue or, without one, come back in `Undelivered`."""
        with self._lock:
            if self.closed:
                return
            self.closed = True
        problem: Exception | None = None
        try:
            await self._finish(self._timeout if timeout is None else timeout)
        except Exception as error:
            problem = error
        finally:
            self._task.cancel()
            await asyncio.wait([self._task])
            lost: list[bytes] = []
            with ExitStack() as closing:  # A failed sync of one must not leave the others open.
                for backlog in self._owed:
                    closing.callback(lambda each: lost.extend(each.close(self._pending)), backlog)
                closing.callback(self._deferred.close)
            if lost and problem is None:
                log.error("closing was interrupted, and %d events were not delivered", len(lost))
        if lost:
            raise Undelivered(f"{len(lost):,} events were not delivered: {problem}", lost) from problem
        if self._failure is not None:
            raise self._failure
        if problem is not None:
            log.warning("%s; they stay in %s for the next sender", problem, self._queue_dir)

    def _why(self) -> str:
        return f": {self._obstacle}" if self._obstacle else ""

    async def _until(self, done: Callable[[], T], timeout: float | None) -> T | None:
        """Returns the first true result, or None on a timeout."""
        deadline = time.monotonic() + (self._timeout if timeout is None else timeout)
        self._flushing += 1
        try:
            while not (result := done()):
                if self._failure is not None:
                    raise self._failure
                if time.monotonic() >= deadline:
                    return None
                await asyncio.sleep(CHECK_S)
            return result
        finally:
            self._flushing -= 1

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for backlog in self._backlogs:
                    tasks.create_task(self._pump(backlog, tasks))
                tasks.create_task(self._follow_receipts())
                tasks.create_task(self._resending.run())
                while True:
                    await asyncio.sleep(SYNC_S)
                    self._make_room()
                    await self.sync()
        except ExceptionGroup as errors:
            self._failure = errors.exceptions[0]
            log.error("the sender stopped, and keeps its events until it is closed: %s", self._failure)

    async def _pump(self, backlog: Backlog, tasks: asyncio.TaskGroup) -> None:
        slots, backoff = asyncio.Semaphore(1 if backlog is self._deferred else self._concurrency), Backoff()
        due, new_in_a_row = 0.0, 0
        batches: list[Batch]
        while True:
            await slots.acquire()
            while True:
                now = time.monotonic()
                unfilled = now >= due or self._flushing > 0
                with self._lock:
                    if self._receipts.full:
                        batches, are_new = [], False
                    elif backlog is self._fresh:
                        batches, are_new = self._take_fresh(unfilled, new_in_a_row, is_last_slot=slots.locked())
                    else:
                        batches, are_new = backlog.take_oldest(unfilled) if now >= self._retry_at[backlog] else [], True
                if batches:
                    break
                await asyncio.sleep(min(due - now if now < due else self._linger, IDLE_S))
            due, new_in_a_row = (now + self._linger, new_in_a_row + 1) if are_new else (due, 0)
            hurried = backlog is self._fresh and are_new and slots.locked()
            attempt = tasks.create_task(self._try(backlog, batches, backoff, tasks, hurried))
            attempt.add_done_callback(lambda _: slots.release())

    def _take_fresh(self, unfilled: bool, new_in_a_row: int, is_last_slot: bool) -> tuple[list[Batch], bool]:
        """Also whether they are the newest. Out of their turn, old events leave the last free slot to new ones."""
        fresh = self._fresh
        if not fresh.has_old or new_in_a_row < NEW_IN_A_ROW:
            if batches := fresh.take_newest(unfilled):
                return batches, True
            if not fresh.has_old or (is_last_slot and self._concurrency > 1):
                return [], False
        return fresh.take_oldest(False), False

    async def _try_later(self, backlog: Backlog, batch: Batch, backoff: Backoff, tasks: asyncio.TaskGroup) -> None:
        await asyncio.sleep(REREAD_S)
        await self._try(backlog, [batch], backoff, tasks)

    async def _try(
        self, backlog: Backlog, taken: list[Batch], backoff: Backoff, tasks: asyncio.TaskGroup, hurried: bool = False
    ) -> None:
        while any(batch.undecided for batch in taken):
            await asyncio.sleep(CHECK_S)
        batches, contents, sent_at = [], [], time.monotonic()
        for batch in taken:
            try:
                contents.append(backlog.read(batch))
                batches.append(batch)
            except OSError as error:
                self._obstacle = error
                tasks.create_task(self._try_later(backlog, batch, backoff, tasks))
        if not batches:
            return
        events = [event for sound, _ in contents for event in sound]
        events, resting = self._rest.divide(events, sent_at) if backlog is self._fresh else (events, [])
        parcel = Parcel.of(events)
        if events:
            if backlog is self._fresh:
                await parcel.attempt(self._transport, patient=True, hurried=hurried)
            else:
                await parcel.attempt_in_pieces(self._piece_sizes.setdefault(backlog, PieceSize()), self._transport)
            self._obstacle = parcel.obstacle
        damaged = [each for _, damaged in contents for each in damaged]
        if backlog is self._deferred:
            return await self._settle_deferred(batches, events, parcel, damaged, sent_at)
        left = parcel.unsent()
        progressed = len(left) < len(events) or not events or (backlog is self._retries and parcel.answered)
        if progressed and events:
            backoff.reset()
        delay = backoff.next_delay(parcel.retry_after, sent_at) if left else 0.0
        for each in (self._retries, self._refused) if left else ():
            if each is backlog or not each.count:
                self._retry_at[each] = time.monotonic() + delay
        if left and backlog is self._held:
            self._retry_at[backlog] = time.monotonic() + delay
        sleeps = backlog is self._fresh and not (progressed or parcel.is_cut_short)
        if backlog is self._fresh and parcel.answered and not parcel.is_cut_short:
            self._rest.note(events, left, time.monotonic())
            sleeps = sleeps and not self._rest.begin(delay, time.monotonic())
        if backlog is not self._fresh and not progressed:
            with self._lock:
                for batch in batches:
                    backlog.put_back(batch)
        else:
            rejected = damaged + [replace(each, index=None) for each in parcel.delivery.rejected]
            await self._report(rejected)
            sorted_out = self._sort_out(backlog, parcel, resting)
            sorted_out[self._deferred] = [each.event for each in rejected if each.temporary]
            await self._settle(sorted_out, backlog, batches, events, parcel, len(rejected), sent_at)
        if not backlog.count:
            self._piece_sizes.pop(backlog, None)
        if sleeps:
            await asyncio.sleep(delay)

    async def _report(self, rejected: list[Rejection]) -> None:
        if rejected and self._rejects:
            await asyncio.to_thread(write_rejects, self._rejects, rejected)
        for rejection in rejected:
            try:
                self._on_rejected(rejection)
            except Exception:
                log.exception("on_rejected failed for %r", rejection)

    async def _settle_deferred(
        self, batches: list[Batch], events: list[bytes], parcel: Parcel, damaged: list[Rejection], sent_at: float
    ) -> None:
        """They were reported when they were first rejected. Small batches are joined, and age from the youngest."""
        left = [*parcel.unsent(), *(each.event for each in parcel.delivery.rejected if each.temporary)]
        if len(left) == len(events):
            rest_s = max(DEFERRED_REST_S, sum(map(len, left)) / DEFERRED_BYTES_PER_S)
            self._retry_at[self._deferred] = time.monotonic() + rest_s
            self._has_untried_deferred = False
        left = left if max(each.since for each in batches) > sent_at - DEFERRED_FOR_S else []
        if len(batches) == 1 and len(left) == len(events) and not damaged:
            with self._lock:
                self._deferred.put_back(batches[0])
        else:
            taken = parcel.delivery.saved + parcel.delivery.pending
            await self._settle({self._deferred: left}, self._deferred, batches, events, parcel, -taken, sent_at)
        self._has_untried_deferred &= self._deferred.count > 0

    async def _settle(
        self,
        sorted_out: dict[Backlog, list[bytes]],
        backlog: Backlog,
        batches: list[Batch],
        events: list[bytes],
        parcel: Parcel,
        rejected: int,
        sent_at: float,
    ) -> None:
        """Requeues before the batches go, so that a crash in between repeats rather than loses."""
        youngest = max(each.since for each in batches) if backlog is self._deferred else sent_at
        with self._lock:
            copies = [
                (target, target.hold(left, batches, youngest if target is self._deferred else None))
                for target, left in sorted_out.items()
                if left
            ]
            self._copied_count += (copied := sum(copy.count for target, copy in copies if target in self._owed))
        try:
            synced = not copies or await self.sync()
        except asyncio.CancelledError:
            with self._lock:  # The originals are still there.
                self._copied_count -= copied
                for target, copy in copies:
                    target.drop(copy)
            raise
        receipted, seen = [*map(list, parcel.receipted)], read_marks(parcel.marks)
        if seen:
            unsaved = {*parcel.indexes, *(each.index for each in parcel.delivery.rejected), *chain(*receipted)}
            saved = [event for index, event in enumerate(events) if index not in unsaved] if unsaved else events
            self._resending.note(saved, seen, sent_at)
        with self._lock:
            self._copied_count -= copied
            for target, copy in copies:
                if not synced:
                    target.keep_files(copy, batches)
                target.put_back(copy)
            for (receipt, _), indexes in zip(parcel.delivery.receipts, receipted, strict=True):
                held = self._held.hold(pending := [events[index] for index in indexes], batches)
                if seen:
                    self._held.note_receipt(held, pending, Receipt(receipt, parcel.marks))
                self._follow(held, receipt, seen)
            for batch in batches:
                backlog.drop(batch)
            self._saved += parcel.delivery.saved
            self._rejected += rejected

    def _follow(self, held: Batch, receipt: str, seen: list[Seen]) -> None:
        self._pending.add(held)
        self._pending_count += held.count
        self._receipts.add([(receipt, held.count)], partial(self._receipt_ended, held, seen), seen)

    def _sort_out(self, source: Backlog, parcel: Parcel, resting: list[bytes]) -> dict[Backlog, list[bytes]]:
        """Where each of the parcel's leftovers waits next."""
        now, left = time.monotonic(), [(advertiser_of(event), event) for event in [*parcel.unsent(), *resting]]
        if not left:
            return {}
        self._refused_at = {name: at for name, at in self._refused_at.items() if now - at < REFUSED_FOR_S}
        if parcel.answered and source is not self._fresh:
            self._refused_at.update((name, now) for name, _ in left)
        targets: dict[Backlog, list[bytes]] = {self._retries: [], self._refused: []}
        for name, event in left:
            targets[self._refused if name in self._refused_at else self._retries].append(event)
        return targets

    async def sync(self) -> bool:
        """Whether all is durable. What is not is tried again at the next call."""
        try:
            if self._queue_dir:
                await self._syncs.wait(self._syncs.failures)
        except OSError as error:
            self._obstacle = error
            return False
        return True

    async def _follow_receipts(self) -> None:
        while True:
            await asyncio.sleep(POLL_S)
            await self._collect()

    async def _collect(self) -> None:
        async with self._collecting:
            await self._receipts.collect()
            if self._receipts.full:  # Sent again, the events of many receipts share one.
                self._receipts.give_up_oldest()

    async def _finish(self, timeout: float) -> None:
        """Flushes, and takes the last chance to send again what was lost, or what an earlier sender has deferred."""
        deadline, last_look_s = time.monotonic() + timeout, min(timeout, LAST_LOOK_S)
        with suppress(TimeoutError):
            await asyncio.wait_for(self._collect(), last_look_s)
        await self._flush(timeout)
        has_checked = self._resending.check_now()
        await self._until(lambda: has_checked() and not self._has_untried_deferred, last_look_s)
        await self._flush(max(last_look_s, deadline - time.monotonic()))

    def _receipt_ended(self, batch: Batch, seen: list[Seen], saved: bool) -> None:
        if saved and seen:
            with suppress(OSError):
                self._resending.kept.add(self._held.read(batch)[0], seen)
        with self._lock:
            self._pending.remove(batch)
            self._pending_count -= batch.count
            if saved:
                self._saved += batch.count
                self._held.drop(batch)
            else:
                log.warning("%d pending events are lost or long overdue; sending them again", batch.count)
                self._held.put_back(batch)

    def _make_room(self) -> None:
        with self._lock:
            while self._deferred.size > DEFERRED_SHARE * self._buffer_bytes:
                if not (batches := self._deferred.take_oldest(False)):
                    break
                for batch in batches:
                    self._deferred.drop(batch)
            needed = sum(backlog.size for backlog in self._backlogs)
        self._resending.trim(int(KEPT_SHARE * self._buffer_bytes) - needed)

    async def _requeue(self, events: list[bytes]) -> bool:
        """For saved events that the cluster has lost. Live ones and their retries don't wait behind them."""
        step = max(1, len(events) * self._batch_bytes // max(1, sum(map(len, events))))
        with self._lock:
            for start in range(0, len(events), step):
                self._held.put_back(self._held.hold(events[start : start + step], [], since=-math.inf))
            self._resent += len(events)
        return await self.sync()


def _open_backlogs(
    batch_bytes: int, buffer_bytes: int, queue_dir: str | os.PathLike[str] | None
) -> tuple[list[Backlog], Kept, list[tuple[Batch, Receipt]]]:
    """Also gives the pending batches that an earlier sender has left."""
    names = "fresh", "retries", "refused", "pending", "deferred"
    if queue_dir is None:
        return [Backlog(batch_bytes) for _ in names], Kept(buffer_bytes), []
    backlogs: list[Backlog] = []
    users: Counter[Path] = Counter()
    with ExitStack() as undo:
        for name in names:
            backlogs.append(DiskBacklog(batch_bytes, Path(queue_dir, name).absolute(), users))
            undo.callback(backlogs[-1].close)
        kept = DiskKept(buffer_bytes, Path(queue_dir, "kept").absolute())
        receipted = backlogs[names.index("pending")].take_receipted()
        undo.pop_all()
    return backlogs, kept, receipted
