"""A worker's part: reads the changed windows of one slice from blocks, and writes a page of them as NDJSON."""

import heapq
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import groupby
from operator import add, itemgetter
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from kestrel.archive.block import campaign_spaces, read_pages, read_space
from kestrel.archive.query import Bucket
from kestrel.archive.series import ALL_KEYS, SEPARATOR, Series, key_range
from kestrel.changes.cursor import Slice
from kestrel.counting.figures import tallies_of
from kestrel.counting.schedule import partly_summed
from kestrel.counting.spaces import Space
from kestrel.serving.render import Tally
from kestrel.serving.windows import label_minute, label_rollup
from kestrel.storage.store import FileStore
from kestrel.timeline.absences import Range, inside
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.timeline import Timeline

PAGE_ROWS = 60_000
"""A row is a campaign's counts in a window, or about 90 bytes. A window is never split."""
_LABEL_ROWS = 2
_NO_MARK = 0, 0

Piece = tuple[bytes, str | Space, Series]
"""An advertiser's key prefix, the rows' space or else their kind, and the rows, each with its window's number."""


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
    part, step = reading.slice, reading.step
    source, labels = _Source(store, reading), _Labels(reading)
    summed = partly_summed(reading.timeline.schedule, range(part.start, part.end + 1, step)) if step > 1 else {}
    lines: list[bytes] = []
    room = PAGE_ROWS
    for prefix, pieces in source.everything() if part.whole else source.amended():
        advertiser = prefix[:-1].decode()
        if room <= 0:
            return b"".join(lines), replace(part, advertiser=advertiser, minute=0)
        first = max(0, part.minute - part.start) // step if advertiser == part.advertiser else 0
        windows = _Windows(prefix, first, source.windows)
        for _, kind, rows in pieces:
            windows.add(kind, rows)
        opening, encode = b'{"advertiser":%b,' % msgspec.json.encode(advertiser), msgspec.json.encode
        lines += [
            b"%b%b%b}\n"
            % (opening, labels[window, windows.marks.get(window, _NO_MARK)], encode(_tallies(rows, summed.get(window))))
            for window, rows in sorted(windows.finish().items())
        ]
        if windows.end < source.windows:
            return b"".join(lines), replace(part, advertiser=advertiser, minute=part.start + windows.end * step)
        room -= windows.rows
    return b"".join(lines), None


def _tallies(rows: dict[Space, dict[str, Sequence[int]]], summed: set[str] | None) -> dict[str, Tally]:
    tallies = tallies_of(rows)
    return {name: tally.summing(summed) for name, tally in tallies.items()} if summed else tallies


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

    def everything(self) -> Iterator[tuple[bytes, Iterable[Piece]]]:
        minutes = self._reading.slice.start, self._reading.slice.end
        sources = [_pieces("emptied", self._marks(file, *minutes)) for file in self._paths if file.kind == "emptied"]
        for block, minutes in self._shown:
            sources.append(_pieces("marks", self._marks(block, *minutes)))
            sources += (
                _pieces(space, self._counts(block, space, *minutes, self._keys)) for space in self._spaces(block)
            )
        return _by_advertiser([*sources, self._erased()])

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

    def amended(self) -> Iterator[tuple[bytes, Iterable[Piece]]]:
        since = self._reading.since
        pages = [self._marks(block, *minutes) for block, minutes in self._shown if block.version > since]
        newer = [(rows.take(np.flatnonzero(rows.values[0] > since)) for rows in each) for each in pages]
        for prefix, marks in _by_advertiser([_pieces("marks", each) for each in newer]):
            yield prefix, self._with_counts(prefix, list(marks))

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


def _pieces(kind: str | Space, batches: Iterable[Series]) -> Iterator[Piece]:
    for rows in batches:
        high = 0
        while (low := high) < len(rows.keys):
            prefix = rows.keys[low][: rows.keys[low].index(SEPARATOR) + 1]
            high = bisect_left(rows.keys, prefix + SEPARATOR, low)
            yield prefix, kind, rows.cut(low, high)


def _by_advertiser(sources: list[Iterator[Piece]]) -> Iterator[tuple[bytes, Iterable[Piece]]]:
    return groupby(heapq.merge(*sources, key=itemgetter(0)), itemgetter(0))


class _Windows:
    """One advertiser's windows from `first` up to `end`. It lowers `end` for as long as they would overfill a page."""

    def __init__(self, prefix: bytes, first: int, end: int) -> None:
        self._prefix, self._first, self.end = prefix, first, end
        self.marks: dict[int, tuple[int, int]] = {}
        self._pieces: list[tuple[str | Space, Series]] = []
        self._room = 2 * PAGE_ROWS
        self.rows = 0

    def add(self, kind: str | Space, rows: Series) -> None:
        if len(rows := rows.during(self._first, self.end)):
            self._pieces.append((kind, rows := rows.collapse(np.add) if isinstance(kind, Space) else rows))
            self._room -= len(rows)
            if self._room < 0:
                self._shorten()

    def _shorten(self) -> None:
        windows, counts = np.unique(np.concatenate([rows.minute for _, rows in self._pieces]), return_counts=True)
        rows_until = (counts + _LABEL_ROWS).cumsum()
        if (kept := max(1, int(rows_until.searchsorted(PAGE_ROWS, "right")))) < len(windows):
            self.end = int(windows[kept])
            self._pieces = [(kind, own) for kind, rows in self._pieces if len(own := rows.during(0, self.end))]
        self._room = max(PAGE_ROWS, int(rows_until[kept - 1]))

    def finish(self) -> dict[int, dict[Space, dict[str, Sequence[int]]]]:
        """The rows of each window. Only those that are sent become objects."""
        found: dict[int, dict[Space, dict[str, Sequence[int]]]] = defaultdict(lambda: defaultdict(dict))
        if (1 + _LABEL_ROWS) * sum([len(rows) for _, rows in self._pieces]) > PAGE_ROWS:
            self._shorten()
        for kind, rows in self._pieces:
            windows, values = rows.minute.tolist(), zip(*rows.values.tolist(), strict=True)
            if kind == "marks":
                for window, mark in zip(windows, values, strict=True):
                    self.marks[window] = max(mark, self.marks.get(window, _NO_MARK))
            elif kind == "emptied":
                for window in windows:
                    found.setdefault(window, defaultdict(dict))
            elif isinstance(kind, Space):
                names = [key[len(self._prefix) :].decode() for key in rows.keys]
                for window, key, counts in zip(windows, rows.key.tolist(), values, strict=True):
                    campaigns, name = found[window][kind], names[key]
                    campaigns[name] = [*map(add, campaigns[name], counts)] if name in campaigns else counts
        self.rows = sum([len(rows) for _, rows in self._pieces]) + _LABEL_ROWS * len(found)
        return found


class _Labels(dict[tuple[int, tuple[int, int]], bytes]):
    """By a window's number and mark, its JSON from after the advertiser up to the value of `campaigns`."""

    def __init__(self, reading: Reading) -> None:
        self._reading = reading

    def __missing__(self, key: tuple[int, tuple[int, int]]) -> bytes:
        timeline, step = self._reading.timeline, self._reading.step
        start, mark = self._reading.slice.start + key[0] * step, Bucket({}, *key[1])
        label = label_minute(timeline, start, mark) if step == 1 else label_rollup(timeline, start, start + step, mark)
        self[key] = text = label.opening()[1:]
        return text
