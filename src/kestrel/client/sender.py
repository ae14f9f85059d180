"""Takes events one at a time, and delivers them in batches in the background.

Events wait in one of four backlogs, each with requests of its own:

- Fresh ones get one try. The newest go first, so that live counts don't wait for what piled up during an outage.
  After a request is refused whole, its advertisers' fresh events go straight to the retries for a while. The request
  that takes the last free slot has a deadline, so a partition that doesn't answer can't hold them all.
- What is left over moves to the retries, which back off and try until a gateway answers.
- What a gateway refuses again moves to the refused, which try for as long as it takes. So a partition that is down
  delays only its own advertisers' events.
- Pending ones are held until their receipt says saved, and are sent again if it is lost.
"""

import asyncio
import logging
import os
import threading
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from inspect import currentframe
from pathlib import Path
from traceback import walk_stack
from typing import Self, TypedDict

from kestrel.client.backlog import Backlog, Batch
from kestrel.client.backoff import Backoff
from kestrel.client.delivery import Event, Parcel, Rejection, encode_event
from kestrel.client.diskqueue import DiskBacklog
from kestrel.client.errors import BufferFull, Undelivered
from kestrel.client.pieces import PieceSize
from kestrel.client.receipts import POLL_S, Receipts
from kestrel.client.resting import Rest, advertiser_of
from kestrel.client.syncing import Syncs
from kestrel.client.transport import Transport
from kestrel.errors import Invalid, KestrelError, Unavailable
from kestrel.limits import KIB, MIB

log = logging.getLogger("kestrel.client")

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


class SenderOptions(TypedDict, total=False):
    on_rejected: Callable[[Rejection], None]
    queue_dir: str | os.PathLike[str]
    buffer_bytes: int
    batch_bytes: int
    linger: float
    concurrency: int


@dataclass(frozen=True)
class SenderStats:
    """Every event taken, by this sender or left in its disk queue by an earlier one, is in exactly one of these."""

    waiting: int
    pending: int
    saved: int
    rejected: int


def check_process(started_in: int) -> None:
    if started_in != os.getpid():
        raise KestrelError("this client was started before a fork; make a new one in each process")


def _log_rejection(rejection: Rejection) -> None:
    log.error("event rejected: %s: %r", rejection.reason, rejection.event[:1000])


class AsyncSender:
    def __init__(
        self,
        transport: Transport,
        timeout: float,
        *,
        on_rejected: Callable[[Rejection], None] = _log_rejection,
        queue_dir: str | os.PathLike[str] | None = None,
        buffer_bytes: int | None = None,
        batch_bytes: int = 512 * KIB,
        linger: float = 0.05,
        concurrency: int = 4,
    ) -> None:
        self._buffer_bytes = (1024 * MIB if queue_dir else 64 * MIB) if buffer_bytes is None else buffer_bytes
        if min(self._buffer_bytes, batch_bytes, linger, concurrency) <= 0:
            raise Invalid("buffer_bytes, batch_bytes, linger and concurrency must be above zero")
        self._process = os.getpid()
        self._transport = transport
        self._timeout = timeout
        self._on_rejected = on_rejected
        self._queue_dir = queue_dir
        self.has_queue = bool(queue_dir)
        self._linger = linger
        self._concurrency = concurrency
        self._backlogs = _open_backlogs(batch_bytes, queue_dir)
        self._fresh, self._retries, self._refused, self._held = self._backlogs
        self._refused_at: dict[bytes, float] = {}
        self._rest = Rest()
        self._pending: set[Batch] = set()
        self._pending_count = 0
        self._copied_count = 0
        """Events that are in two backlogs, until their copies are synced."""
        self._lock = threading.Lock()  # `offer` and `stats` are called from any thread.
        self._syncs = Syncs(self._backlogs, self._lock)
        self._collecting = asyncio.Lock()
        self._receipts = Receipts(transport, timeout)
        self._saved = self._rejected = self._flushing = 0
        self._retry_at = dict.fromkeys(self._backlogs, 0.0)
        self._piece_sizes: dict[Backlog, PieceSize] = {}
        self._obstacle: Exception | None = None
        self._failure: BaseException | None = None
        self.closed = False
        self._task = asyncio.get_running_loop().create_task(self._run())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    @property
    def stats(self) -> SenderStats:
        with self._lock:
            waiting = sum(backlog.count for backlog in self._backlogs) - self._pending_count - self._copied_count
            return SenderStats(waiting, self._pending_count, self._saved, self._rejected)

    def offer(self, event: Event) -> bool:
        """Takes the event unless the buffer is full. Never waits, and is safe from any thread."""
        check_process(self._process)
        encoded = encode_event(event)
        with self._lock:
            if self.closed:
                raise KestrelError("this sender is closed")
            if self._failure is not None:
                raise self._failure
            size = self._fresh.size + self._retries.size + self._refused.size + self._held.size
            if size and size + len(encoded) > self._buffer_bytes:
                return False
            self._fresh.add(encoded)
            return True

    async def put(self, event: Event, timeout: float | None = None) -> None:
        """Takes the event, and syncs it if there is a disk queue. Raises BufferFull if no room comes in time."""
        failures = self._syncs.failures
        if not self.offer(event) and not await self._until(lambda: self.offer(event), timeout):
            raise BufferFull(f"the sender's buffer is full{self._why()}")
        if self._queue_dir:
            await self._syncs.wait(failures)

    def put_if_room(self, event: Event) -> bool:
        """As `offer`, but blocks its thread until the event is synced."""
        failures = self._syncs.failures
        if (is_taken := self.offer(event)) and self._queue_dir:
            self._syncs.run(failures)
        return is_taken

    def check_unlocked(self) -> None:
        """A signal handler runs amid its thread's work, and would wait for ever for a lock that this work holds."""
        own = {vars(AsyncSender)["offer"].__code__, vars(AsyncSender)["stats"].fget.__code__}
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
            await self._sync()

    async def _flush(self, timeout: float | None, saved: bool = False) -> None:
        began = time.monotonic()

        def is_done() -> bool:
            with self._lock:
                ignored = frozenset() if saved else self._pending
                return not any(backlog.has_before(began, ignored) for backlog in self._backlogs)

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
            await self._look_for_lost_receipts(timeout)
            await self._flush(timeout)
        except Exception as error:
            problem = error
        finally:
            self._task.cancel()
            await asyncio.wait([self._task])
            lost: list[bytes] = []
            with ExitStack() as closing:  # A failed sync of one must not leave the others open.
                for backlog in self._backlogs:
                    closing.callback(lambda each: lost.extend(each.close(self._pending)), backlog)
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

    async def _until(self, done: Callable[[], bool], timeout: float | None) -> bool:
        deadline = time.monotonic() + (self._timeout if timeout is None else timeout)
        self._flushing += 1
        try:
            while not done():
                if self._failure is not None:
                    raise self._failure
                if time.monotonic() >= deadline:
                    return False
                await asyncio.sleep(CHECK_S)
            return True
        finally:
            self._flushing -= 1

    async def _run(self) -> None:
        try:
            async with asyncio.TaskGroup() as tasks:
                for backlog in self._backlogs:
                    tasks.create_task(self._pump(backlog, tasks))
                tasks.create_task(self._follow_receipts())
                while self._queue_dir:
                    await asyncio.sleep(SYNC_S)
                    await self._sync()
        except ExceptionGroup as errors:
            self._failure = errors.exceptions[0]
            log.error("the sender stopped, and keeps its events until it is closed: %s", self._failure)

    async def _pump(self, backlog: Backlog, tasks: asyncio.TaskGroup) -> None:
        slots, backoff = asyncio.Semaphore(self._concurrency), Backoff()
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
            damaged = [each for _, damaged in contents for each in damaged]
            await self._settle(self._sort_out(backlog, parcel, resting), backlog, batches, events, parcel, damaged)
        if not backlog.count:
            self._piece_sizes.pop(backlog, None)
        if sleeps:
            await asyncio.sleep(delay)

    async def _settle(
        self,
        sorted_out: dict[Backlog, list[bytes]],
        backlog: Backlog,
        batches: list[Batch],
        events: list[bytes],
        parcel: Parcel,
        damaged: list[Rejection],
    ) -> None:
        """Reports and requeues before the batches go, so that a crash in between repeats rather than loses."""
        rejected = damaged + [Rejection(each.event, each.reason) for each in parcel.delivery.rejected]
        for rejection in rejected:
            try:
                self._on_rejected(rejection)
            except Exception:
                log.exception("on_rejected failed for %r", rejection)
        with self._lock:
            copies = [(target, target.hold(left, batches)) for target, left in sorted_out.items() if left]
            self._copied_count += (copied := sum(copy.count for _, copy in copies))
        try:
            synced = not copies or await self._sync()
        except asyncio.CancelledError:
            with self._lock:  # The originals are still there.
                self._copied_count -= copied
                for target, copy in copies:
                    target.drop(copy)
            raise
        with self._lock:
            self._copied_count -= copied
            for target, copy in copies:
                if not synced:
                    target.keep_files(copy, batches)
                target.put_back(copy)
            for receipt, indexes in zip(parcel.delivery.receipts, parcel.receipted, strict=True):
                held = self._held.hold([events[index] for index in indexes], batches)
                self._pending.add(held)
                self._pending_count += held.count
                self._receipts.add([receipt], partial(self._receipt_ended, held))
            for batch in batches:
                backlog.drop(batch)
            self._saved += parcel.delivery.saved
            self._rejected += len(rejected)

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

    async def _sync(self) -> bool:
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

    async def _look_for_lost_receipts(self, timeout: float | None) -> None:
        """The last chance to send their events again."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._collect(), LAST_LOOK_S if timeout is None else min(timeout, LAST_LOOK_S))

    def _receipt_ended(self, batch: Batch, saved: bool) -> None:
        with self._lock:
            self._pending.remove(batch)
            self._pending_count -= batch.count
            if saved:
                self._saved += batch.count
                self._held.drop(batch)
            else:
                log.warning("%d pending events are lost or long overdue; sending them again", batch.count)
                self._held.put_back(batch)


def _open_backlogs(batch_bytes: int, queue_dir: str | os.PathLike[str] | None) -> list[Backlog]:
    names = "fresh", "retries", "refused", "pending"
    if queue_dir is None:
        return [Backlog(batch_bytes) for _ in names]
    backlogs: list[Backlog] = []
    users: Counter[Path] = Counter()
    with ExitStack() as undo:
        for name in names:
            backlogs.append(DiskBacklog(batch_bytes, Path(queue_dir, name).absolute(), users))
            undo.callback(backlogs[-1].close)
        undo.pop_all()
    return backlogs
