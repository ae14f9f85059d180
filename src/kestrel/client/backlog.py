"""A sender's waiting events, in batches, in memory. Not thread-safe: the sender holds a lock."""

import time
from collections import deque
from collections.abc import Callable, Iterable, Sequence, Set
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import NamedTuple

from kestrel.client.delivery import Rejection

BATCHES_IN_REQUEST = 4
"""Batches that have piled up leave together, up to the size of this many full ones."""


class Receipt(NamedTuple):
    """What a cluster has given for a batch of pending events."""

    text: str
    marks: list[str]


@dataclass(eq=False)
class Batch:
    number: int
    count: int = 0
    size: int = 0
    events: list[bytes] = field(default_factory=list)
    since: float = field(default_factory=time.monotonic)
    """None of its events was taken before this."""
    files: set[Path] = field(default_factory=set)
    """The queue files that must stay for as long as it does."""
    undecided: int = 0
    """How many of its events would be withdrawn if their sync failed. It is not sent until there are none."""
    withdrawn: list[bytes] = field(default_factory=list)
    """Withdrawn events that could not be erased from its file."""


def _one_line(event: bytes) -> bytes:
    """Requests and queue files hold one event on each line. In JSON, a line end can only be white space."""
    return event.replace(b"\n", b" ")


class Backlog:
    """A batch stays here, and counts towards `size`, from its first event until it is dropped."""

    def __init__(self, batch_bytes: int) -> None:
        self._batch_bytes = batch_bytes
        self._waiting: deque[Batch] = deque()
        self._taken: set[Batch] = set()
        self._filling: Batch | None = None
        self._next_number = 0
        self._first_new = 0
        """Batches from this number on were begun after the last `take_newest`."""
        self.count = 0
        self.size = 0

    def add(self, event: bytes) -> Batch:
        """Returns the event's batch.

        A signal handler may raise amid this. The event may then be sent or not, and no other is affected.
        """
        if self._filling is None:
            self._filling = Batch(self._next_number)
            self._next_number += 1
        try:
            self._append(batch := self._filling, _one_line(event))
            if batch.size >= self._batch_bytes:
                self._seal()
        except BaseException:
            self._seal()
            raise
        return batch

    def withdraw(self, batch: Batch, event: bytes) -> None:
        """Undoes `add`, before the batch is read."""
        self._erase(batch, event := _one_line(event))
        batch.count -= 1
        batch.size -= len(event)
        self.count -= 1
        self.size -= len(event)

    @property
    def has_old(self) -> bool:
        """Whether `take_newest` has left batches behind."""
        return bool(self._waiting) and self._waiting[0].number < self._first_new

    def take_oldest(self, unfilled: bool) -> list[Batch]:
        """The batches for one request; if `unfilled`, even the one that is still filling."""
        return self._take(unfilled, 0, 0)

    def take_newest(self, unfilled: bool) -> list[Batch]:
        """The same from the other end, and only of what has come since the last call."""
        batches = self._take(unfilled, -1, self._first_new)[::-1]
        if batches:
            self._first_new = batches[-1].number + 1
        return batches

    def _take(self, unfilled: bool, end: int, least_number: int) -> list[Batch]:
        if unfilled:
            self._seal()
        batches: list[Batch] = []
        room = BATCHES_IN_REQUEST * self._batch_bytes
        while self._waiting and (batch := self._waiting[end]).number >= least_number:
            if (room := room - batch.size) < 0 and batches:
                break
            del self._waiting[end]
            batches.append(batch)
        self._taken.update(batches)
        return batches

    def hold(self, events: Sequence[bytes], sources: Sequence[Batch], since: float | None = None) -> Batch:
        """Copies events of other batches into one that is already taken. Not for a backlog that `add` fills."""
        since = min(each.since for each in sources) if since is None else since
        batch = Batch(self._next_number, len(events), sum(map(len, events)), since=since)
        self._next_number += 1
        self._store_copy(batch, events, sources)
        self._taken.add(batch)
        self.count += batch.count
        self.size += batch.size
        return batch

    def keep_files(self, batch: Batch, sources: Iterable[Batch]) -> None:
        """The batch has no durable copy of its own, so the files that its events came from stay until it is dropped."""

    def note_receipt(self, batch: Batch, events: Sequence[bytes], receipt: Receipt) -> None:
        """Stores it beside the batch, for the next sender."""

    def take_receipted(self) -> list[tuple[Batch, Receipt]]:
        """The batches that an earlier sender has left with a receipt."""
        return []

    def has_before(self, moment: float, ignored: Set[Batch]) -> bool:
        """Whether any event taken by then may still be here. An interrupted `add` can leave one uncounted."""
        batches = chain(self._waiting, self._taken, [self._filling] if self._filling else [])
        return any(each.since <= moment and (each.count or each.events) and each not in ignored for each in batches)

    def put_back(self, batch: Batch) -> None:
        self._taken.remove(batch)
        self._waiting.append(batch)

    def drop(self, batch: Batch) -> None:
        self._taken.remove(batch)
        self.count -= batch.count
        self.size -= batch.size

    def read(self, batch: Batch) -> tuple[list[bytes], list[Rejection]]:
        """A taken batch's events, and those that can no longer be sent. Needs no lock."""
        return batch.events, []

    def syncer(self) -> Callable[[], None] | None:
        """The slow part of making all added events durable, if there is any, to be called without the lock."""
        return None

    def close(self, durable: Set[Batch] = frozenset()) -> list[bytes]:
        """Returns the events that would be lost with this object. The cluster has those of the `durable` batches."""
        self._seal()
        batches = sorted([*(self._taken - durable), *self._waiting], key=lambda batch: batch.number)
        return [event for batch in batches for event in batch.events]

    def _append(self, batch: Batch, event: bytes) -> None:
        size = len(event)
        self._store(batch, event)
        batch.count += 1
        batch.size += size
        self.count += 1
        self.size += size

    def _store(self, batch: Batch, event: bytes) -> None:
        batch.events.append(event)

    def _erase(self, batch: Batch, event: bytes) -> None:
        batch.events.remove(event)

    def _store_copy(self, batch: Batch, events: Sequence[bytes], sources: Sequence[Batch]) -> None:
        batch.events = list(events)

    def _seal(self) -> None:
        if self._filling is not None:
            batch, self._filling = self._filling, None
            self._waiting.append(batch)
