"""A worker's part: reads the changed windows of one slice from blocks, and writes a page of them as NDJSON."""

import heapq
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import groupby, pairwise, repeat
from operator import itemgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from kestrel.archive.block import campaign_spaces, read_pages, read_space
from kestrel.archive.query import Bucket
from kestrel.archive.series import ALL_KEYS, SEPARATOR, Integers, Series, distinct, key_range, run_starts, sort_order
from kestrel.changes.cursor import Slice
from kestrel.counting.figures import tallies_of
from kestrel.counting.schedule import partly_summed
from kestrel.counting.spaces import CAMPAIGNS, Space
from kestrel.serving.runs import label_cuts
from kestrel.serving.windows import label_minute, label_rollup
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, inside
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

PAGE_ROWS = 60_000
"""A row is a campaign's counts in a window, or about 90 bytes. A window is never split."""
_LABEL_ROWS = 2
KEPT_BOUNDS = 2**15
"""A worker remembers the times of so many windows, which is more than three weeks of minutes."""

Piece = tuple[bytes, str | Space, Series]
"""The key prefix of its first advertiser, the rows' space or else their kind, and the rows with their windows."""
Texts = NDArray[np.object_]

_encode_lines = msgspec.json.Encoder().encode_lines


class Reading(NamedTuple):
    timeline: Timeline
    """An outline that covers the slice."""
    files: list[FileRef]
    slice: Slice
    step: int
    since: int
    """Amendments through this position have been sent."""
    erased: list[Range]
    advertisers: dict[str, int]
    """Each is sent its erased windows, since nothing says any more which of those had counts."""


def write_page(store: FileStore, reading: Reading) -> tuple[bytes, Slice | None]:
    """The lines, and what is left of the slice."""
    part, source = reading.slice, _Source(store, reading)
    first = key_range(part.advertiser)[0], max(0, part.minute - part.start) // reading.step
    page = _Page(first, source.windows)
    for prefix, kind, rows in source.everything() if part.whole else source.amended():
        if page.end and prefix > page.end[0]:
            break
        page.add(kind, rows)
    lines = _lines(reading, page.finish())
    if page.end is None:
        return lines, None
    return lines, replace(part, advertiser=page.end[0][:-1].decode(), minute=part.start + page.end[1] * reading.step)


class _Source:
    """A slice's rows, by advertiser, from the slice's next advertiser on."""

    def __init__(self, store: FileStore, reading: Reading) -> None:
        self._reading, part = reading, reading.slice
        self._paths = dict(zip(reading.files, store.need(reading.files), strict=True))
        blocks = [file for file in reading.files if file.kind == "block"]
        self._shown = visible(blocks, reading.timeline.schedule, part.start, part.end)
        self._edges = np.arange(part.start, part.end + 1, reading.step)
        self._keys = (key_range(part.advertiser)[0], ALL_KEYS[1]) if part.advertiser else ALL_KEYS
        self.windows = len(self._edges) - 1

    def everything(self) -> Iterator[Piece]:
        minutes = self._reading.slice.start, self._reading.slice.end
        sources = [_pieces("emptied", self._marks(file, *minutes)) for file in self._paths if file.kind == "emptied"]
        for block, minutes in self._shown:
            sources.append(_pieces("marks", self._marks(block, *minutes)))
            sources += (
                _pieces(space, self._counts(block, space, *minutes, self._keys)) for space in self._spaces(block)
            )
        return heapq.merge(*sources, self._erased(), key=itemgetter(0))

    def _erased(self) -> Iterator[Piece]:
        reading = self._reading
        for prefix, until in sorted((key_range(name)[0], until) for name, until in reading.advertisers.items()):
            for start, end in inside(reading.erased, 0, until) if prefix >= self._keys[0] else ():
                windows = np.flatnonzero((self._edges[:-1] < end) & (start < self._edges[1:]))
                yield (
                    prefix,
                    "emptied",
                    Series([prefix], np.zeros_like(windows), windows, np.empty((0, len(windows)), int)),
                )

    def amended(self) -> Iterator[Piece]:
        since = self._reading.since
        pages = [self._marks(block, *minutes) for block, minutes in self._shown if block.version > since]
        newer = [(rows.take(np.flatnonzero(rows.values[0] > since)) for rows in each) for each in pages]
        pieces = heapq.merge(*map(_marks_by_advertiser, newer), key=itemgetter(0))
        for prefix, marks in groupby(pieces, itemgetter(0)):
            yield from self._with_counts(prefix, list(marks))

    def _with_counts(self, prefix: bytes, marks: list[Piece]) -> Iterator[Piece]:
        yield from marks
        is_marked = np.zeros(self.windows, np.bool_)
        is_marked[marked := np.concatenate([rows.minute for _, _, rows in marks])] = True
        start, end = self._edges[[marked.min(), marked.max() + 1]].tolist()
        for block, (low, high) in self._shown:
            if max(low, start, block.start) < min(high, end, block.end):
                scope = max(low, start), min(high, end), (prefix, prefix + SEPARATOR)
                for space in self._spaces(block):
                    for rows in self._counts(block, space, *scope):
                        yield prefix, space, rows.take(np.flatnonzero(is_marked[rows.minute]))

    def _spaces(self, block: FileRef) -> list[Space]:
        return campaign_spaces(self._paths[block])

    def _counts(
        self, block: FileRef, space: Space, start: int, end: int, keys: tuple[bytes, bytes]
    ) -> Iterator[Series]:
        return read_space(self._paths[block], block, self._edges.clip(start, end), keys, space)

    def _marks(self, file: FileRef, start: int, end: int) -> Iterator[Series]:
        for page in read_pages(self._paths[file], file, "marks", 1, *self._keys):
            rows = page.during(start, end)
            yield rows.at((rows.minute - self._edges[0]) // self._reading.step).collapse(np.maximum)


def _prefix_of(key: bytes) -> bytes:
    return key[: key.index(SEPARATOR) + 1]


def _pieces(kind: str | Space, batches: Iterable[Series]) -> Iterator[Piece]:
    return ((_prefix_of(rows.keys[0]), kind, rows) for rows in batches if len(rows))


def _advertisers_in(keys: list[bytes]) -> Iterator[tuple[bytes, int, int]]:
    """Each one's prefix, and the range of its keys."""
    high = 0
    while (low := high) < len(keys):
        prefix = _prefix_of(keys[low])
        yield prefix, low, (high := bisect_left(keys, prefix + SEPARATOR, low))


def _marks_by_advertiser(batches: Iterable[Series]) -> Iterator[Piece]:
    for rows in batches:
        yield from ((prefix, "marks", rows.cut(low, high)) for prefix, low, high in _advertisers_in(rows.keys))


class _Cells(NamedTuple):
    """A *cell* is one advertiser's window, and becomes one line. Cells are numbered in the order of the feed."""

    prefixes: list[bytes]
    windows: int
    kinds: dict[str | Space, tuple[Series, Integers]]
    """The rows of each kind, and each row's cell: its advertiser's place times `windows`, plus its window."""


class _Page:
    """The rows from one advertiser's window up to another's. It lowers `end` for as long as they would overfill it."""

    def __init__(self, first: tuple[bytes, int], windows: int) -> None:
        self._first, self._windows = first, windows
        self.end: tuple[bytes, int] | None = None
        self._pieces: list[tuple[str | Space, Series]] = []
        self._room = PAGE_ROWS

    def add(self, kind: str | Space, rows: Series) -> None:
        if len(rows := self._within(rows)):
            self._pieces.append((kind, rows := rows.collapse(np.add) if isinstance(kind, Space) else rows))
            self._room -= len(rows)
            if self._room < 0:
                self._shorten()

    def finish(self) -> _Cells:
        self._shorten()
        parts = defaultdict[str | Space, list[Series]](list)
        for kind, rows in self._pieces:
            parts[kind].append(rows)
        joined = [_joined(own, np.add if isinstance(kind, Space) else np.maximum) for kind, own in parts.items()]
        prefixes, cells = self._cells_of(joined)
        return _Cells(prefixes, self._windows, dict(zip(parts, zip(joined, cells, strict=True), strict=True)))

    def _within(self, rows: Series) -> Series:
        is_wanted = np.ones(len(rows), np.bool_)
        low, high = _rows_of(rows, self._first[0])
        is_wanted[low:high] = rows.minute[low:high] >= self._first[1]
        if self.end:
            low, high = _rows_of(rows, self.end[0])
            is_wanted[low:high] &= rows.minute[low:high] < self.end[1]
            is_wanted[high:] = False
        return rows.take(is_wanted.nonzero()[0])

    def _cells_of(self, pieces: list[Series]) -> tuple[list[bytes], list[Integers]]:
        runs = [[*_advertisers_in(rows.keys)] for rows in pieces]
        prefixes = sorted({prefix for own in runs for prefix, _, _ in own})
        firsts, cells = {prefix: at * self._windows for at, prefix in enumerate(prefixes)}, []
        for rows, own in zip(pieces, runs, strict=True):
            of_keys = np.repeat([firsts[prefix] for prefix, _, _ in own], [high - low for _, low, high in own])
            cells.append(of_keys.take(rows.key) + rows.minute)
        return prefixes, cells

    def _shorten(self) -> None:
        if not self._pieces:
            return
        prefixes, cells = self._cells_of([rows for _, rows in self._pieces])
        numbers, counts = np.unique(np.concatenate(cells), return_counts=True)
        kept = max(1, int((counts + _LABEL_ROWS).cumsum().searchsorted(PAGE_ROWS, "right")))
        self._room = max(PAGE_ROWS, int(counts[:kept].sum()))
        if kept < len(numbers):
            advertiser, window = divmod(end := int(numbers[kept]), self._windows)
            self.end, pieces, self._pieces = (prefixes[advertiser], window), self._pieces, []
            for (kind, rows), own in zip(pieces, cells, strict=True):
                if len(rows := rows.take((own < end).nonzero()[0])):
                    self._pieces.append((kind, rows))


def _joined(parts: list[Series], combine: np.ufunc) -> Series:
    """Those of one block follow each other, and need no sorting."""
    is_sorted = all(first.keys[-1] < second.keys[0] for first, second in pairwise(parts))
    return Series.chained(parts) if is_sorted else Series.merge(parts, combine)


def _rows_of(rows: Series, prefix: bytes) -> list[int]:
    """The range of one advertiser's rows, or where they would be."""
    found: list[int] = rows.key.searchsorted(
        [bisect_left(rows.keys, prefix + end) for end in (b"", SEPARATOR)]
    ).tolist()
    return found


def _lines(reading: Reading, cells: _Cells) -> bytes:
    """Each text is made once, and only the last step takes them in the order of the lines."""
    cell, names, tallies = _campaigns(reading, cells)
    sent = distinct(np.concatenate([cell, *(own for kind, (_, own) in cells.kinds.items() if kind == "emptied")]))
    advertiser, window = np.divmod(sent, cells.windows)
    used, place = np.unique(starts := reading.slice.start + window * reading.step, return_inverse=True)
    openings = _texts(b'{"advertiser":%b,' % msgspec.json.encode(prefix[:-1].decode()) for prefix in cells.prefixes)
    # A line has three pieces, then a comma, name and tally for each campaign, and its end.
    line_at = 4 * np.arange(len(sent)) + 3 * cell.searchsorted(sent)
    row_at = 4 * sent.searchsorted(cell) + 3 * np.arange(len(cell)) + 3
    pieces = _texts([b"}}\n"]).repeat(4 * len(sent) + 3 * len(cell))
    pieces[line_at] = openings.take(advertiser)
    pieces[line_at + 1] = _texts(map(_bounds, used.tolist(), repeat(reading.step))).take(place)
    pieces[line_at + 2] = _labels(reading, cells, sent, starts)
    pieces[row_at], pieces[row_at + 1], pieces[row_at + 2] = b",", names, tallies
    pieces[row_at.take(run_starts(cell))] = b""
    return b"".join(pieces.tolist())


def _texts(texts: Iterable[bytes]) -> Texts:
    return np.fromiter(texts, object)


def _campaigns(reading: Reading, cells: _Cells) -> tuple[Integers, Texts, Texts]:
    """For each campaign in each cell, in the order of the cells: the cell, and its name and tally as JSON."""
    if CAMPAIGNS not in cells.kinds:
        return np.empty(0, np.int64), _texts(()), _texts(())
    basic, cell = cells.kinds[CAMPAIGNS]
    places = {key: at for at, key in enumerate(basic.keys)} if len(cells.kinds) > 1 else {}
    by_space = {}
    for space, (rows, _) in cells.kinds.items():
        if isinstance(space, Space):
            # An event of any type gives its campaign a basic row.
            key = rows.key if rows is basic else np.array([places[each] for each in rows.keys]).take(rows.key)
            numbers = (key * cells.windows + rows.minute).tolist()
            by_space[space] = dict(zip(numbers, zip(*rows.values.tolist(), strict=True), strict=True))
    tallies, part = [*tallies_of(by_space).values()], reading.slice
    edges = range(part.start, part.end + 1, reading.step)
    for window, types in partly_summed(reading.timeline.schedule, edges).items() if reading.step > 1 else ():
        for row in (basic.minute == window).nonzero()[0].tolist():
            tallies[row] = tallies[row].summing(types)
    halves = (
        SEPARATOR.join(basic.keys).decode(errors="surrogateescape").split(SEPARATOR.decode(errors="surrogateescape"))
    )
    names = _texts(_encode_lines(halves[1::2]).replace(b"\n", b":\n").split(b"\n"))
    order = sort_order(cell)
    return cell.take(order), names.take(basic.key.take(order)), _texts(_encode_lines(tallies).split(b"\n")).take(order)


def _labels(reading: Reading, cells: _Cells, sent: Integers, starts: Integers) -> Texts:
    """Each cell's JSON from `kind` up to its first campaign. Those of one mark, between two cuts, share it."""
    timeline, step, keys = reading.timeline, reading.step, np.zeros((3, len(sent)), np.int64)
    cuts = np.array(label_cuts(timeline))
    keys[0] = cuts.searchsorted(starts, "right") + cuts.searchsorted(starts + step)
    if "marks" in cells.kinds and len(sent):
        rows, marked = cells.kinds["marks"]
        at = sent.searchsorted(marked).clip(max=len(sent) - 1)
        is_sent = sent.take(at) == marked
        keys[1:, at[is_sent]] = rows.values[:, is_sent]
    order, place = np.lexsort(keys), np.empty(len(sent), np.int64)
    is_first = np.diff(keys.take(order, axis=1), prepend=-1).any(axis=0)
    place[order], firsts, texts = is_first.cumsum() - 1, order[is_first], []
    for start, *numbers in zip(starts.take(firsts).tolist(), *keys[1:, firsts].tolist(), strict=True):
        mark = Bucket({}, *numbers)
        label = label_minute(timeline, start, mark) if step == 1 else label_rollup(timeline, start, start + step, mark)
        texts.append(b'"kind"%b{' % label.opening().partition(b'"kind"')[2])
    return _texts(texts).take(place)


@lru_cache(KEPT_BOUNDS)
def _bounds(start: int, step: int) -> bytes:
    return f'"start":"{format_minute(start)}","end":"{format_minute(start + step)}",'.encode()
