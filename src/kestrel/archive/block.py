"""The block file: exact counts of one epoch, in small pages that a reader finds by key. See `docs/archive.md`."""

import math
import struct
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping
from functools import lru_cache, partial
from itertools import chain, groupby, islice, pairwise
from pathlib import Path
from typing import Any, Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.archive import _kernels
from kestrel.archive.compression import zstd
from kestrel.archive.frames import Extent, FrameReader, FrameWriter
from kestrel.archive.overall import Overall
from kestrel.archive.recent import Recent
from kestrel.archive.series import SEPARATOR, Integers, Series, in_space, run_starts
from kestrel.counting.spaces import CAMPAIGNS, MARK, Space, split_space
from kestrel.settings import DAY_MINUTES, END_OF_TIME
from kestrel.storage.store import FileStore
from kestrel.timeline.files import VIEWS_SUFFIX, FileRef

MAGIC = b"KBLK"
FORMAT = 2
"""Format 2 only adds totals, so format 1 reads as it is."""
SPACES_FORMAT = 3
"""Format 2, with rows of added types, sums or views."""
PAGE_KEYS = 96
VIEW_PAGE_KEYS = 512
"""A view is read for a whole advertiser at a time, and its keys are most of a block's."""
PAGE_ROWS = 8192
ROLL_UPS = (15, 60, DAY_MINUTES)
"""In minutes. Every time zone's hours and days begin on a multiple of 15."""
ROLL_UP_GAIN = 6
"""A roll-up is stored only if it has this many times fewer rows than the next finer section."""
WHOLE = 2**30
"""The step of the totals that have one row for each advertiser."""
OVERALL = 0
"""In place of a step, it names the totals over all advertisers. Readers that don't know it never ask for it."""
OVERALL_ROWS = 20_000
"""A block of fewer rows is added up in a few milliseconds, and so doesn't store those."""

Kind = Literal["counts", "marks"]
"""Counts are the four counts of a campaign. Marks are the (version, through) of an advertiser's last amendment."""
COMBINE: dict[Kind, np.ufunc] = {"counts": np.add, "marks": np.maximum}

_BATCH_PAGES, _BATCH_ROWS = 32, 2**20
_WIDTHS = {width: np.dtype(f"<u{width}") for width in (1, 2, 4, 8)}
_CODES: dict[int, Literal["B", "H", "I"]] = {1: "B", 2: "H", 4: "I"}
_SIZE_BYTES = 8
_EXTENT = struct.Struct("<qqq")


class _Page(Struct, array_like=True, gc=False):
    keys: list[bytes]
    rows: int
    lengths: bytes
    first_minute: int
    minutes: bytes
    values: list[bytes]


class _Section(Struct, array_like=True, gc=False):
    """For each page: its last key, and its offset, size and uncompressed size."""

    last_keys: list[bytes] = []
    extents: bytearray = msgspec.field(default_factory=bytearray)


_Contents = Kind | Literal["totals"]
"""Totals are the counts of each advertiser's campaigns, added up."""
_Header = dict[_Contents, dict[int, Extent]]
"""Where each section is described, by kind and by the minutes in one of its windows."""

_encode_page = msgspec.msgpack.Encoder().encode
_decode_page = msgspec.msgpack.Decoder(_Page).decode
_recent_pages = Recent[_Page](16 << 20)
_KEY_BYTES = 50
"""What Python adds to each key of a decoded page."""


def write_block(
    store: FileStore,
    partition: int,
    epoch: int,
    contents: Mapping[Kind, Iterable[Series]],
    level: int = 0,
    totals_by_minute: bool = False,
    only_views: bool = False,
) -> tuple[FileRef, ...]:
    """Each kind's pieces come in key order and share no key. Gives no file if they are all empty.

    If it has campaigns, its `rows` are only their basic ones. So sums and views don't change which blocks are merged.
    """
    name, path = store.new(partition, VIEWS_SUFFIX if only_views else ".block")
    header: _Header = {}
    overall = Overall()
    rows, start, end, format = 0, END_OF_TIME, 0, FORMAT
    with FrameWriter(path) as file:
        totals = {step: _Totals(file, step) for step in ((1, WHOLE) if totals_by_minute else (WHOLE,))}
        for kind, pieces in contents.items():
            sections: dict[int, _Section] = {}
            for piece in filter(len, pieces):
                rows += len(piece) if only_views else int(piece.key.searchsorted(bisect_left(piece.keys, MARK)))
                format = SPACES_FORMAT if piece.keys[-1] > MARK else format
                start, end = min(start, int(piece.minute.min())), max(end, int(piece.minute.max()) + 1)
                _write_piece(file, sections, piece, COMBINE[kind])
                overall.add_counts(piece) if kind == "counts" else overall.add_marks(piece)
                for each in totals.values() if kind == "counts" else ():  # Release 0.5.0 finds the views by these.
                    each.add(piece)
            if sections:
                header[kind] = _write_sections(file, sections)
        if "counts" in header:
            header["totals"] = _write_sections(file, {step: each.finish() for step, each in totals.items()})
            if rows >= OVERALL_ROWS and not only_views:
                data, size = overall.pack()
                header["totals"][OVERALL] = file.write(size.to_bytes(_SIZE_BYTES, "little") + data)
        file.finish(msgspec.msgpack.encode(header), MAGIC, format)
    if not end:
        path.unlink()
        return ()
    return (store.seal(name, "block", max(1, rows), start, end, epoch=epoch, level=level),)


def _write_sections(file: FrameWriter, sections: dict[int, _Section]) -> dict[int, Extent]:
    return {step: file.write(msgspec.msgpack.encode(each)) for step, each in sections.items()}


class _Totals:
    """Writes one section of them. A piece's last advertiser may go on in the next, and is held back until then."""

    def __init__(self, file: FrameWriter, step: int) -> None:
        self._file, self._step, self._section = file, step, _Section()
        self._held: Series | None = None

    def add(self, piece: Series) -> None:
        own = piece.by_advertiser(minutes=self._step == 1)
        if held := self._held:
            last = len(held.keys) - 1
            self._write(held.cut(0, last))
            own = Series.merge([held.cut(last, last + 1), own], np.add)
        self._held = own

    def finish(self) -> _Section:
        self._write(self._held)
        return self._section

    def _write(self, series: Series | None) -> None:
        if series:
            _write_pages(self._file, self._section, series, PAGE_ROWS)


def _write_piece(file: FrameWriter, sections: dict[int, _Section], piece: Series, combine: np.ufunc) -> None:
    """The first piece decides which roll-ups the block gets."""
    deciding = not sections
    _write_pages(file, sections.setdefault(1, _Section()), piece)
    for step in ROLL_UPS:
        most_rows = len(piece) // ROLL_UP_GAIN if deciding else len(piece)
        if (deciding or step in sections) and (rolled := piece.roll_up(step, combine, most_rows)):
            piece = rolled
            _write_pages(file, sections.setdefault(step, _Section()), piece)


def _write_pages(file: FrameWriter, section: _Section, series: Series, most_keys: int = 0) -> None:
    starts = np.append(run_starts(series.key), len(series))
    key_rows, cuts = starts.tolist(), [0]
    while (low := cuts[-1]) < len(series.keys):
        is_view = series.keys[low] > MARK and split_space(series.keys[low])[0].view
        room = most_keys or (VIEW_PAGE_KEYS if is_view else PAGE_KEYS)
        cuts.append(min(low + room, len(series.keys), bisect_left(key_rows, key_rows[low] + PAGE_ROWS)))
    rows, first = starts.take(cuts), int(series.minute.min())
    columns = [_pack(series.minute, rows, first), *(_pack(column, rows) for column in series.values)]
    for (low, high), lengths, minutes, *values in zip(
        pairwise(cuts), _pack(np.diff(starts), np.array(cuts)), *columns, strict=True
    ):
        page = _Page(series.keys[low:high], key_rows[high] - key_rows[low], lengths, first, minutes, values)
        raw = _encode_page(page)
        section.last_keys.append(page.keys[-1])
        section.extents += _EXTENT.pack(*file.write(zstd.compress(raw)), len(raw))


def _pack(values: Integers, cuts: NDArray[np.int64], base: int = 0) -> list[bytes]:
    return _kernels.narrow(np.ascontiguousarray(values), values.dtype == np.int64, base, cuts)


@lru_cache(maxsize=8192)
def _header(path: Path) -> _Header:
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.header(MAGIC, 1, FORMAT, SPACES_FORMAT), type=_Header)


@lru_cache(maxsize=8192)
def spaces_in(path: Path) -> tuple[Space, ...]:
    """Those in which the block has counts, besides `CAMPAIGNS`."""
    if not (steps := _header(path).get("counts")):
        return ()
    section, spaces, low = _section(path, steps[max(steps)]), list[Space](), MARK
    while (number := bisect_left(section.last_keys, low)) < len(section.last_keys):
        with FrameReader(path) as file:
            keys = _read_page(file, section, number).keys
        while low <= keys[-1]:
            spaces.append(split_space(keys[bisect_left(keys, low)])[0])
            low = in_space(spaces[-1])[1]
    return tuple(spaces)


def campaign_spaces(path: Path) -> list[Space]:
    """Those in which the block may have rows of campaigns."""
    return [CAMPAIGNS, *(space for space in spaces_in(path) if not space.view)]


@lru_cache(maxsize=2048)
def _section(path: Path, extent: Extent) -> _Section:
    with FrameReader(path) as file:
        return msgspec.msgpack.decode(file.read(*extent), type=_Section)


def read_range(path: Path, ref: FileRef, kind: Kind, edges: Integers) -> Iterator[Series]:
    """The basic rows between the first and last edge, each with its bucket's number in place of its minute."""
    begin, end, step = _cut(path, ref, kind, edges)
    for page in read_pages(path, ref, kind, step, high=MARK):
        rows = page.at(edges[begin:end].searchsorted(page.minute, "right") + (begin - 1))
        yield rows.during(0, len(edges) - 1) if begin == 0 or end == len(edges) else rows


class RangeAdder:
    """Combines a block's rows between some edges with buckets, for one advertiser after another.

    A page holds about ten advertisers, and costs ten times as much to read as one of them, so recent pages are kept.
    """

    def __init__(self, path: Path, ref: FileRef, kind: Kind, edges: Integers) -> None:
        begin, end, step = _cut(path, ref, kind, edges)
        self._path, self._ref, self._kind, self._step = path, ref, kind, step
        self._last_keys = _section(path, steps[step]).last_keys if (steps := _header(path).get(kind)) else []
        self._edges, self._first_bucket = edges[begin:end], begin - 1
        self._name = str(path), ref.version, kind, step

    def __bool__(self) -> bool:
        """Whether the block has rows of this kind."""
        return bool(self._last_keys)

    @property
    def spaces(self) -> tuple[Space, ...]:
        return spaces_in(self._path) if self._last_keys[-1] > MARK else ()

    def add(self, keys: tuple[bytes, bytes], buckets: list[dict[str, Any]]) -> Iterator[int]:
        """By campaign, and marks under an empty name. Yields how many entries each page adds."""
        (low, high), last_keys, marks = keys, self._last_keys, self._kind == "marks"
        for number in range(bisect_left(last_keys, low), min(bisect_left(last_keys, high) + 1, len(last_keys))):
            page = _recent_pages.get((self._name, number)) or self._read(number)
            if own := page.keys[(first := bisect_left(page.keys, low)) : bisect_left(page.keys, high)]:
                skipped = own[0].index(SEPARATOR) + 1
                names = [key[skipped:].decode() for key in own]
                columns = len(page.keys), page.rows, page.lengths, page.first_minute, page.minutes, page.values
                yield _kernels.fill_buckets(names, first, columns, self._edges, self._first_bucket, buckets, marks)

    def _read(self, number: int) -> _Page:
        last_key = self._last_keys[number]
        ((page, _, _),) = islice(_pages(self._path, self._ref, self._kind, self._step, last_key, b"\xff"), 1)
        size = sum(map(len, (*page.keys, page.minutes, *page.values))) + _KEY_BYTES * len(page.keys)
        return _recent_pages.put((self._name, number), page, size)


def read_batches(
    path: Path, ref: FileRef, edges: Integers, keys: tuple[bytes, bytes], only: list[bytes] | None = None
) -> Iterator[Series]:
    """`read_range` of the counts within a range of keys, or of `only` some sorted ones, many pages at a time."""
    begin, end, step = _cut(path, ref, "counts", edges)
    first = ref.start - ref.start % step
    if only is None:
        pages = _pages(path, ref, "counts", step, *keys)
        batches: Iterator[Series] = map(_rows_of, iter(lambda: list(islice(pages, _BATCH_PAGES)), []))
    else:
        most_keys = max(_BATCH_PAGES, _BATCH_ROWS // ((ref.end - first) // step + 1))
        batches = _batches_of(path, step, [key for key in only if keys[0] <= key < keys[1]], most_keys)
    for rows in batches:
        if len(rows) > ref.end - first:
            window = edges[begin:end].searchsorted(np.arange(first, ref.end), "right").take(rows.minute - first)
        else:
            window = edges[begin:end].searchsorted(rows.minute, "right")
        rows = rows.at(window.astype(np.int32) + (begin - 1))
        if len(rows := rows.during(0, len(edges) - 1) if begin == 0 or end == len(edges) else rows):
            yield rows


def page_ends(path: Path, ref: FileRef, edges: Integers, keys: tuple[bytes, bytes]) -> list[bytes]:
    """The keys of that range at which the pages that `read_batches` would read end. It reads none of them."""
    if not (steps := _header(path).get("counts")):
        return []
    last_keys = _section(path, steps[_cut(path, ref, "counts", edges)[2]]).last_keys
    return last_keys[bisect_left(last_keys, keys[0]) : bisect_left(last_keys, keys[1])]


def read_space(path: Path, ref: FileRef, edges: Integers, keys: tuple[bytes, bytes], space: Space) -> Iterator[Series]:
    """`read_batches` in any space. The keys that it takes and gives lack the space's prefix."""
    for batch in read_batches(path, ref, edges, in_space(space, keys)):
        yield from (rows for _, rows in batch.by_space())


def read_totals(path: Path, ref: FileRef, edges: Integers, keys: tuple[bytes, bytes]) -> Iterator[Series]:
    """Each advertiser's counts in each window, whose number takes the place of the minute. The keys must not cut one.

    Its keys are those of `Series.by_advertiser`. An advertiser's counts may be spread over neighbouring pieces.
    The edges must overlap the block.
    """
    begin, end, _ = _cut(path, ref, "counts", edges)
    has_windows = len(edges) > 2
    if (step := WHOLE if begin == end else 1) not in _header(path).get("totals", ()):
        yield from (rows.by_advertiser(has_windows) for rows in read_batches(path, ref, edges, keys))
        return
    pages = _pages(path, ref, "totals", step, *keys)
    while batch := list(islice(pages, _BATCH_PAGES)):
        rows = _rows_of(batch)
        if step == WHOLE:
            yield rows.at(np.full(len(rows), begin - 1)) if has_windows else rows
        elif len(rows := rows.during(edges[0], edges[-1])):
            yield rows.at(edges.searchsorted(rows.minute, "right") - 1).by_advertiser(has_windows)


def read_overall(path: Path, ref: FileRef) -> Overall:
    if extent := _header(path).get("totals", {}).get(OVERALL):
        with FrameReader(path) as file:
            data = file.read(*extent)
        return Overall.unpack(data[_SIZE_BYTES:], int.from_bytes(data[:_SIZE_BYTES], "little"), ref.version)
    overall = Overall()
    contents: _Contents = "totals" if 1 in _header(path).get("totals", ()) else "counts"
    for space in campaign_spaces(path):
        for piece in read_pages(path, ref, contents, 1, *in_space(space)):
            overall.add_counts(piece)
    for piece in read_pages(path, ref, "marks"):
        overall.add_marks(piece)
    return overall


def _batches_of(path: Path, step: int, keys: list[bytes], most_keys: int) -> Iterator[Series]:
    """It unpacks the rows between two wanted keys and drops them, which is quicker than unpacking each key apart."""
    pages, wanted = _pages_of(path, step, keys), set(keys)
    while each := next(pages, None):
        batch, size = [each], each[2] - each[1]
        while size < most_keys and (each := next(pages, None)):
            batch.append(each)
            size += each[2] - each[1]
        rows = _rows_of(batch)
        is_wanted = np.fromiter(map(wanted.__contains__, rows.keys), np.bool_, size)
        yield rows if is_wanted.all() else rows.take(np.flatnonzero(is_wanted.take(rows.key)))


def _pages_of(path: Path, step: int, keys: list[bytes]) -> Iterator[tuple[_Page, int, int]]:
    """Each page that has any of the keys, with the range of its keys from the first of those to the last."""
    if not (keys and (steps := _header(path).get("counts"))):
        return
    section = _section(path, steps[step])
    with FrameReader(path) as file:
        for number, some in groupby(keys, partial(bisect_left, section.last_keys)):
            if number < len(section.last_keys):
                page = _read_page(file, section, number)
                if places := [place for key in some if page.keys[place := bisect_left(page.keys, key)] == key]:
                    yield page, places[0], places[-1] + 1


def _read_page(file: FrameReader, section: _Section, number: int) -> _Page:
    offset, size, raw_size = _EXTENT.unpack_from(section.extents, number * _EXTENT.size)
    return _decode_page(zstd.decompress(file.read(offset, size), raw_size))


def _cut(path: Path, ref: FileRef, kind: Kind, edges: Integers) -> tuple[int, int, int]:
    """The range of the edges that lie within the block, and the coarsest roll-up that none of them cuts through."""
    begin, end = edges.searchsorted((ref.start + 1, ref.end)).tolist()
    grain = math.gcd(*edges[begin:end].tolist())
    return begin, end, max(step for step in _header(path).get(kind, (1,)) if grain % step == 0)


def read_pages(
    path: Path, ref: FileRef, kind: _Contents, step: int = 1, low: bytes = b"", high: bytes = b"\xff"
) -> Iterator[Series]:
    """The rows with keys in [low, high), in order. A roll-up's row has the minute at which its window begins."""
    pages, rows = [], 0
    for each in _pages(path, ref, kind, step, low, high):
        pages.append(each)
        if (rows := rows + each[0].rows) >= PAGE_ROWS:  # Many campaigns with few rows each make small pages.
            yield _rows_of(pages)
            pages, rows = [], 0
    if pages:
        yield _rows_of(pages)


def _pages(
    path: Path, ref: FileRef, kind: _Contents, step: int, low: bytes, high: bytes
) -> Iterator[tuple[_Page, int, int]]:
    """Each with the range of its keys that lie in [low, high)."""
    if not (steps := _header(path).get(kind)):
        return
    section = _section(path, steps[step])
    last_keys = section.last_keys
    with FrameReader(path) as file:
        for number in range(bisect_left(last_keys, low), min(bisect_left(last_keys, high) + 1, len(last_keys))):
            page = _read_page(file, section, number)
            first, last = bisect_left(page.keys, low), bisect_left(page.keys, high)
            if first < last:
                if kind == "marks" and not page.values[0]:
                    # A step cannot know the position that will publish its marks, so it gives them all version 0.
                    page.values[0] = ref.version.to_bytes(8, "little") * page.rows
                yield page, first, last


def _rows_of(pages: list[tuple[_Page, int, int]]) -> Series:
    """The rows of a range of keys from each page."""
    keys = [*chain.from_iterable(page.keys[first:last] for page, first, last in pages)]
    lengths, spans = np.zeros(len(keys), np.int64), [_span(*each) for each in pages]
    _join([(page.lengths, len(page.keys), first, last) for page, first, last in pages], lengths)
    key = np.arange(len(keys)).repeat(lengths)
    columns = np.zeros((1 + len(pages[0][0].values), len(key)), np.int64)
    stored = zip(*((page.minutes, *page.values) for page, _, _ in pages), strict=True)
    for column, each in zip(columns, stored, strict=True):
        _join([(data, *span) for data, span in zip(each, spans, strict=True)], column)
    columns[0] += np.repeat([page.first_minute for page, _, _ in pages], [end - begin for _, begin, end in spans])
    return Series(keys, key, columns[0], columns[1:])


def _span(page: _Page, first: int, last: int) -> tuple[int, int, int]:
    """Its rows, and the range of them that a range of its keys has."""
    if last - first == len(page.keys):
        return page.rows, 0, page.rows
    lengths = memoryview(page.lengths).cast(_CODES[len(page.lengths) // len(page.keys)])
    return page.rows, (begin := sum(lengths[:first])), begin + sum(lengths[first:last])


def _join(pieces: list[tuple[bytes, int, int, int]], out: Integers) -> None:
    """Unpacks a range of each piece's values. Pages are often small, so neighbours of one width are taken together."""
    at = 0
    for width, alike in groupby(pieces, lambda piece: len(piece[0]) // piece[1]):
        if width:
            data = b"".join([data[begin * width : end * width] for data, _, begin, end in alike])
            out[at : at + len(data) // width] = np.frombuffer(data, _WIDTHS[width])
            at += len(data) // width
        else:
            at += sum(end - begin for _, _, begin, end in alike)
