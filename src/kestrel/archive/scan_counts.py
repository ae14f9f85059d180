"""One advertiser's counts as columns, for ranges that hold too many for an object each.

A block never changes and its name is never reused, so what it adds up to is remembered under that name.
"""

import math
from collections import OrderedDict, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import compress, count, pairwise
from pathlib import Path

import numpy as np

from kestrel import limits
from kestrel.archive.block import page_ends, read_batches
from kestrel.archive.series import SEPARATOR, Integers, key_range, run_starts, sort_order
from kestrel.counting.cells import NAME_END, Cells
from kestrel.counting.epoch import Schedule
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef, visible

REMEMBERED_BYTES = 128 * limits.MIB
_REMEMBERED_ADVERTISERS = 64
_KEY_BYTES = 150
_SLACK_ROWS = 500_000
_KEPT_ROWS = 100_000
_NO_MINUTES = np.empty(0, np.int64)

Names = tuple[bytes, bytes]
"""A half-open range of campaigns, or of a view's keys."""
ALL_NAMES: Names = b"", SEPARATOR


class TooManyKeys(Exception):
    pass


@dataclass(slots=True)
class Rows:
    """Row i holds the four `counts[:, i]` of the campaign with the number `campaign[i]`, in `window[i]`."""

    window: Integers
    campaign: Integers
    counts: Integers

    def __len__(self) -> int:
        return len(self.window)

    def of(self, campaigns: Integers) -> "Rows":
        rows = np.flatnonzero(np.isin(self.campaign, campaigns))
        return Rows(self.window.take(rows), self.campaign.take(rows), self.counts[:, rows])

    def moved(self, windows: int) -> "Rows":
        return Rows(self.window + windows, self.campaign, self.counts)

    @classmethod
    def added(cls, parts: list["Rows"]) -> "Rows":
        """In order of window, with one row for each campaign in it. Empties `parts`, to free their memory early."""
        parts.append(cls(np.zeros(0, np.int32), np.zeros(0, np.int32), np.zeros((4, 0), np.int64)))
        window, campaign = np.concatenate([p.window for p in parts]), np.concatenate([p.campaign for p in parts])
        counts = np.concatenate([part.counts for part in parts], axis=1)
        parts.clear()
        cell = window.astype(np.int64) * (campaign.max(initial=0) + 1) + campaign
        order = sort_order(cell)
        starts = run_starts(cell.take(order))
        for column in counts:
            column[: len(starts)] = np.add.reduceat(column.take(order), starts)
        first = order.take(starts)
        return cls(window.take(first), campaign.take(first), counts[:, : len(starts)])


def add_up(parts: Iterable[Rows], most_rows: int) -> Rows | None:
    """None as soon as there are more than `most_rows`. Memory follows the result, not the parts."""
    held: list[Rows] = []
    room = min(most_rows, _SLACK_ROWS)
    for part in parts:
        held.append(part)
        if (room := room - len(part)) < 0:
            held = [Rows.added(held)]
            if len(held[0]) > most_rows:
                return None
            room = max(_SLACK_ROWS, min(len(held[0]), most_rows - len(held[0])))
    total = Rows.added(held)
    return total if len(total) <= most_rows else None


@dataclass(slots=True)
class Totals:
    """What some rows add up to, for each campaign and for each window."""

    campaign: Integers
    events: Integers
    windows: Integers
    picked: tuple[frozenset[int], Rows] | None = None
    """The campaigns last asked for, and their rows. A top changes little from one read to the next."""

    @property
    def size(self) -> int:
        picked = 100 * len(self.picked[0]) + 40 * len(self.picked[1]) if self.picked else 0
        return 1000 + self.campaign.nbytes + self.events.nbytes + self.windows.nbytes + picked


@dataclass(slots=True)
class Known:
    """What is remembered of one advertiser. Each change to it is one step, since a job may be stopped at any other."""

    numbers: defaultdict[bytes, int] = field(default_factory=lambda: defaultdict(count().__next__))
    totals: OrderedDict[tuple[str, bytes], Totals] = field(default_factory=OrderedDict)
    live: dict[int, tuple[bytes, Integers]] = field(default_factory=dict)
    """The names in each provisional minute when it was last read, and their numbers."""
    size: int = 0

    def number(self, keys: list[bytes]) -> Integers:
        return np.fromiter(map(self.numbers.__getitem__, keys), np.int32, len(keys))

    def number_live(self, minute: int, cells: Cells, prefix: bytes) -> Integers:
        """A minute's names only grow at their end, so few are new."""
        names, numbers = self.live.get(minute, (b"", None))
        if numbers is None or not cells.names.startswith(names):
            numbers = self.number(cells.keys(prefix))
        elif len(cells.names) > len(names):
            numbers = np.concatenate([numbers, self.number(Cells(cells.names[len(names) :], b"").keys(prefix))])
        self.live[minute] = cells.names, numbers
        return numbers

    def trim(self) -> None:
        held = sum(each.size for each in self.totals.values())
        while held > REMEMBERED_BYTES // 2:
            held -= self.totals.popitem(last=False)[1].size
        held += sum(len(names) + numbers.nbytes for names, numbers in self.live.values())
        self.size = held + _KEY_BYTES * len(self.numbers)


_known: dict[Hashable, Known] = {}


@contextmanager
def remembering(
    advertiser: str, campaign: str | None, space: Space = CAMPAIGNS, where: Hashable = ()
) -> Iterator[Known]:
    """`where` stands for the scan's `matches`."""
    known = _known.pop(key := (advertiser, campaign, space, where), None) or Known()
    try:
        yield known
    finally:
        known.trim()
        if known.totals or known.live:
            _known[key] = known
        while len(_known) > _REMEMBERED_ADVERTISERS or sum(each.size for each in _known.values()) > REMEMBERED_BYTES:
            del _known[next(iter(_known))]


@dataclass(slots=True)
class _Part:
    """What one block shows of the range: `edges` bound its windows, from the range's window `first` on."""

    block: FileRef
    path: Path
    edges: Integers
    first: int
    overflowed: Integers
    """The minutes whose rows all count under the empty name."""

    @property
    def key(self) -> tuple[str, bytes]:
        return self.block.name, self.edges.tobytes() + self.overflowed.tobytes()


def _among(cells: Cells, names: Names, matches: Callable[[str], bool] | None) -> Cells:
    keys = cells.keys()
    is_wanted = [names[0] <= key < names[1] and (not matches or matches(key.decode())) for key in keys]
    counts = np.frombuffer(cells.counts, cells.code).reshape(-1, 4)[is_wanted]
    return Cells(NAME_END.join([*compress(keys, is_wanted), b""]), counts.tobytes(), cells.code)


class Scan:
    """The windows [edges[i], edges[i + 1]): their exact counts, and the provisional ones in `live`, by minute."""

    def __init__(
        self,
        store: FileStore,
        blocks: Sequence[FileRef],
        schedule: Schedule,
        subject: tuple[str, str | None],
        edges: Sequence[int],
        exact_until: int,
        live: dict[int, Cells],
        known: Known,
        space: Space = CAMPAIGNS,
        overflowed: Integers = _NO_MINUTES,
        names: Names = ALL_NAMES,
        matches: Callable[[str], bool] | None = None,
    ) -> None:
        """Rows are left out unless their name lies among `names`, and `matches`."""
        self._matches = matches
        self._keys, self._known, self._windows = key_range(*subject, space), known, len(edges) - 1
        self.on_read: Callable[[int], object] = lambda rows: None
        self._events = slice(space.event_measures)
        bounds, end = np.array(edges, np.int64), min(edges[-1], exact_until)
        shown = visible(blocks, schedule, edges[0], end) if edges[0] < end else []
        self._parts = []
        for (block, minutes), path in zip(shown, store.need(block for block, _ in shown), strict=True):
            low, high = max(minutes[0], block.start), min(minutes[1], block.end)
            first, last = int(bounds.searchsorted(low, "right")) - 1, int(bounds.searchsorted(high))
            if low < high:
                own = overflowed[slice(*overflowed.searchsorted((low, high)))]
                self._parts.append(_Part(block, path, bounds[first : last + 1].clip(low, high), first, own))
        self.prefix, _ = key_range(subject[0], None, space)
        if names != ALL_NAMES:
            self._keys = self.prefix + names[0], self.prefix + names[1]
        if names != ALL_NAMES or matches:
            live = {minute: some for minute, cells in live.items() if (some := _among(cells, names, matches)).counts}
        self._live = []
        known.live = {minute: each for minute, each in known.live.items() if minute >= exact_until}
        for minute, cells in live.items():
            campaign = known.number_live(minute, cells, self.prefix)
            window = np.full(len(campaign), bounds.searchsorted(minute, "right") - 1, np.int32)
            self._live.append(Rows(window, campaign, np.frombuffer(cells.counts, cells.code).reshape(-1, 4).T))

    @property
    def keys(self) -> list[bytes]:
        """Those of the campaigns met so far, by number."""
        return list(self._known.numbers)

    @property
    def key_count(self) -> int:
        return len(self._known.numbers)

    def number(self, keys: list[bytes]) -> Integers:
        return self._known.number(keys)

    def ranges(self, pages: int) -> list[Names]:
        """They cover all names. Each has about so many pages, and a part of two more in each block."""
        ends = sorted(key for part in self._parts for key in page_ends(part.path, part.block, part.edges, self._keys))
        cuts = sorted({key[len(self.prefix) :] + b"\0" for key in ends[pages - 1 :: pages]})
        return [*pairwise([ALL_NAMES[0], *cuts, ALL_NAMES[1]])]

    def rows(self) -> Iterator[Rows]:
        for part in self._parts:
            for rows in self._read(part):
                yield rows.moved(part.first)
        yield from self._live

    def totals(self, most_keys: float = math.inf) -> tuple[Integers, Integers]:
        """The events of each campaign, by number, and the four counts of each window."""
        windows, events = np.zeros((4, self._windows), np.int64), np.zeros(len(self._known.numbers), np.int64)
        room = REMEMBERED_BYTES // 2
        for part in self._parts:
            totals = self._known.totals.pop(part.key, None) or self._add_up(part, most_keys)
            if unmet := len(self._known.numbers) - len(events):
                events = np.pad(events, (0, unmet))
            np.add.at(events, totals.campaign, totals.events)
            windows[:, part.first : part.first + len(part.edges) - 1] += totals.windows
            if (room := room - totals.size) > 0:
                self._known.totals[part.key] = totals
        for rows in self._live:
            counts = np.ascontiguousarray(rows.counts, np.int64)
            np.add.at(events, rows.campaign, counts[self._events].sum(axis=0))
            windows[:, rows.window[0]] += counts.sum(axis=1)
        return events, windows

    def rows_of(self, keys: list[bytes]) -> Iterator[Rows]:
        campaigns = self._known.number(keys)
        by_number = dict(zip(campaigns.tolist(), keys, strict=True))
        for part in self._parts:
            totals = self._known.totals.get(part.key)
            had, old = totals.picked if totals and totals.picked else (frozenset(), None)
            pieces = [] if old is None else [old.of(campaigns)]
            fresh = self._read(part, sorted(key for number, key in by_number.items() if number not in had))
            if totals and len(keys) * (len(part.edges) - 1) <= _KEPT_ROWS:
                pieces, fresh = [Rows.added([*pieces, *fresh])], iter(())
                totals.picked = frozenset(by_number), pieces[0]
            for some in pieces, fresh:
                yield from (rows.moved(part.first) for rows in some)
        for rows in self._live:
            yield rows.of(campaigns)

    def _read(self, part: _Part, only: list[bytes] | None = None) -> Iterator[Rows]:
        overflowed, edges = part.overflowed, part.edges
        if len(overflowed):
            edges = np.unique(np.concatenate([edges, overflowed, overflowed + 1]))
        for batch in read_batches(part.path, part.block, edges, self._keys, only):
            self.on_read(len(batch))
            if self._matches:
                is_wanted = np.array([self._matches(key[len(self.prefix) :].decode()) for key in batch.keys])
                batch = batch.take(np.flatnonzero(is_wanted.take(batch.key)))
            if len(overflowed):
                is_over = np.isin(first := edges.take(batch.minute), overflowed)
                batch = batch.at(part.edges.searchsorted(first, "right") - 1)
                if only is None and is_over.any():
                    nameless = self._known.number([self.prefix]).repeat(np.count_nonzero(is_over))
                    yield Rows(batch.minute[is_over], nameless, batch.values[:, is_over])
                batch = batch.take(np.flatnonzero(~is_over))
            if len(batch):
                yield Rows(batch.minute, self._known.number(batch.keys).take(batch.key), batch.values)

    def _add_up(self, part: _Part, most_keys: float) -> Totals:
        campaigns: list[Integers] = [np.zeros(0, np.int32)]
        events, windows = [np.zeros(0, np.int64)], np.zeros((4, len(part.edges) - 1), np.int64)
        for rows in self._read(part):
            if self.key_count > most_keys:
                self._known.totals, self._known.live = OrderedDict(), {}  # Then its keys are not remembered either.
                raise TooManyKeys
            starts = run_starts(rows.campaign)
            campaigns.append(rows.campaign.take(starts))
            events.append(np.add.reduceat(rows.counts[self._events].sum(axis=0), starts))
            for total, column in zip(windows, rows.counts, strict=True):
                if column.any():
                    np.add.at(total, rows.window, column)
        return Totals(np.concatenate(campaigns), np.concatenate(events), windows)
