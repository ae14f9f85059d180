"""A batch of records as columns. Text stays where it lies, and is not touched until someone asks for it."""

from collections.abc import Callable, Iterable, Sequence
from copy import copy
from functools import cache, partial
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting import _native
from kestrel.counting.batches import TEXT_FIELDS, Bodies, Loose, Rows
from kestrel.counting.epoch import Exemption
from kestrel.counting.extras import Extras, with_extras
from kestrel.counting.text import BOOL, INT32, INT64, UINT32, Mask, Text
from kestrel.counting.types import Types
from kestrel.errors import Damaged
from kestrel.settings import MINUTE_MS

__all__ = ["SCHEMA", "TEXT_FIELDS", "Columns", "Rows", "TimedColumns", "select_rows"]

SCHEMA = pa.schema(
    (name, pa.int64() if name == "time" else pa.string())
    for name in ("id", "type", "advertiser", "campaign", "time", *TEXT_FIELDS[3:])
)

_TYPES = Text(b"impressionclick", np.array([0, 10, 15], np.int32), 0, 1, 2)
_PLACES = {name: place for place, name in enumerate(TEXT_FIELDS)}
_ROW_HEADER_BYTES = 22
_CLICK = _native.names(Text(b"click", np.array([0, 5], np.int32), 0, 1, 1))


def _unplaced() -> NDArray[np.int64]:
    raise ValueError("these records were read without their positions")


class Columns:
    __slots__ = ("_span", "_time", "apart", "click", "exempt", "ipv4", "minute", "position", "text", "types")

    def __init__(
        self,
        time: NDArray[np.int64] | Callable[[], NDArray[np.int64]],
        minute: NDArray[np.int64],
        click: Mask,
        text: Callable[[str], Text],
        span: tuple[int, int] | None = None,
        ipv4: Callable[[], NDArray[np.uint32] | None] = lambda: None,
        position: Callable[[], NDArray[np.int64]] = _unplaced,
        exempt: Sequence[Exemption] = (),
        types: Types | None = None,
    ) -> None:
        self._time = time
        self.minute = minute
        self.click = click
        self.text = text
        """Gives one of `TEXT_FIELDS`. Raises `KeyError` if that column was not read."""
        self.ipv4 = ipv4
        """Gives `ip` as numbers, if the source holds every record's so. That spares printing and parsing them."""
        self.position = position
        """Gives each record's position in the log. Only exemptions need it."""
        self.exempt = exempt
        self.types = types
        """None if all are impressions or clicks. An event of an added type is no click, and goes with impressions."""
        self._span = span
        self.apart: tuple[Text, Sequence[Extras]] | None = None
        """If some of the column `extra` is still compressed: the other values, and those."""

    @classmethod
    def from_rows(cls, rows: Rows | list[Rows], first: int = 0) -> "Columns":
        """Raises `Damaged` unless `rows` is whole batches of a known version. Positions count up from `first`."""
        return cls.from_bodies(Bodies(rows if isinstance(rows, list) else (rows,)), first)

    @classmethod
    def from_bodies(cls, bodies: Bodies, first: int = 0) -> "Columns":
        pieces, records, typed, extras = bodies.pieces, bodies.records, bodies.typed, bodies.extras
        try:
            time, minute, click, span, data, bounds, codes, values, ips = _native.read_batches(pieces, records)
        except ValueError as error:
            raise Damaged(f"a batch of events is damaged: {error}") from None
        count, distinct = len(click), memoryview(values).cast("I")
        texts: dict[str, Text] = {}

        def text(name: str) -> Text:
            if name not in texts:
                place = _PLACES[name]
                own = None if distinct[place] == count else np.frombuffer(codes, INT32, count, 4 * place * count)
                texts[name] = Text(data, bounds, 2 * place * count, 2, distinct[place], own)
            return texts[name]

        minutes, clicks = np.frombuffer(minute, INT64), np.frombuffer(click, BOOL)
        columns = cls(lambda: np.frombuffer(time, INT64), minutes, clicks, text, span)
        if extras:
            whole = cache(lambda: with_extras(text("extra"), extras))
            columns.text = lambda name: whole() if name == "extra" else text(name)
            columns.apart = text("extra"), extras
        if ips:
            columns.ipv4 = lambda: np.frombuffer(ips, UINT32)
        if typed:
            added, numbers = list[str](), clicks.astype(np.uint8)
            for start, types in typed.items():
                numbers[start : start + len(types.numbers)] = types.renumbered(added)
            columns.types = Types(added, numbers)
        columns.position = lambda: np.arange(first, first + len(minutes))
        return columns

    @classmethod
    def from_arrow(cls, table: pa.Table | pa.RecordBatch) -> "Columns":
        """Only `time` and `type` must be present. A dictionary's values are judged and hashed once each."""
        texts: dict[str, Text] = {}

        def text(name: str) -> Text:
            if name not in texts:
                texts[name] = Text.from_arrow(_whole(table.column(name)))
            return texts[name]

        time = _whole(table.column("time")).cast(pa.int64()).to_numpy()
        click = np.zeros(len(time), np.bool_)
        _CLICK.flag(text("type"), click)
        columns = cls(time, time // MINUTE_MS, click, text, types=Types.from_arrow(_whole(table.column("type"))))
        columns.position = lambda: _whole(table.column("position")).to_numpy()
        return columns

    def __len__(self) -> int:
        return len(self.click)

    @property
    def time(self) -> NDArray[np.int64]:
        """Counting needs only `minute`, so a source may leave this unread until now."""
        if callable(self._time):
            self._time = self._time()
        return self._time

    @property
    def span(self) -> tuple[int, int]:
        """The half-open range of minutes that the records lie in."""
        if self._span is None:
            self._span = (int(self.minute.min()), int(self.minute.max()) + 1) if len(self) else (0, 0)
        return self._span

    def take(self, mask: Mask) -> "Columns":
        if len(mask) != len(self):
            raise ValueError(f"a mask of {len(mask)} does not fit {len(self)} records")
        return self.pick(mask.nonzero()[0].astype(np.int32))

    def pick(self, records: NDArray[np.int32]) -> "Columns":
        """`take`, given the records' indexes."""
        return Columns(
            lambda: self.time.take(records),
            self.minute.take(records),
            self.click.take(records),
            lambda name: self.text(name).take(records),
            None,
            lambda: None if (addresses := self.ipv4()) is None else addresses.take(records),
            lambda: self.position().take(records),
            self.exempt,
            self.types and self.types.take(records),
        )

    def unpacked_size(self, records: NDArray[np.int64]) -> int:
        """What these records add to their batches' `unpacked_size`. It decompresses nothing."""
        extra, apart = self.apart or (self.text("extra"), ())
        size = sum(text.size_of(records) for text in (*map(self.text, TEXT_FIELDS[:-1]), extra))
        size += sum(int(each.lengths[np.isin(each.rows, records, kind="table")].sum()) for each in apart)
        return size + _ROW_HEADER_BYTES * len(records)

    def built_in(self, among: Mask) -> Mask:
        """Those of the selected records that are impressions or clicks."""
        return among > self.types.is_added if self.types else among

    def placed(self, first: int) -> "Columns":
        """The same records, with positions that count up from `first`."""
        position = partial(np.arange, first, first + len(self))
        columns = Columns(self._time, self.minute, self.click, self.text, self._span, self.ipv4, position)
        columns.exempt, columns.types, columns.apart = self.exempt, self.types, self.apart
        return columns

    def exempting(self, exempt: Sequence[Exemption]) -> "Columns":
        columns = copy(self)
        columns.exempt = exempt
        return columns

    def exempted(self, rule: str) -> Mask:
        """The records that a custom rule must not be called on."""
        found = np.zeros(len(self), np.bool_)
        start, end = self.span
        if near := [each for each in self.exempt if each.rule == rule and each.start < end and start < each.end]:
            position, minute = self.position(), self.minute
            found |= np.isin(position, [each.first for each in near if each.first == each.last])
            for each in near:
                if each.first < each.last:
                    placed = (position >= each.first) & (position <= each.last)
                    found |= placed & (minute >= each.start) & (minute < each.end)
        return found

    def to_arrow(self, names: Iterable[str] = tuple(SCHEMA.names)) -> pa.Table:
        """Plain columns of `SCHEMA`, with null for an absent field."""
        return pa.table({name: self._array(name) for name in names})

    def _array(self, name: str) -> pa.Array:
        if name == "time":
            return pa.Array.from_buffers(pa.int64(), len(self), [None, pa.py_buffer(self.time)])
        if name == "type" and self.types:
            return self.types.text.to_arrow()
        return (_TYPES.take(self.click.astype(np.int32)) if name == "type" else self.text(name)).to_arrow()


class TimedColumns(Columns):
    """Its `minute` is worked out from `time` when it is first asked for. Most rules never ask."""

    __slots__ = ()

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        del self.minute

    def __getattr__(self, name: str) -> NDArray[np.int64]:
        if name != "minute":
            raise AttributeError(name)
        self.minute = self.time // MINUTE_MS
        return self.minute


def select_rows(rows: Rows, keep: Mask) -> bytes:
    columns = Columns.from_rows(rows)
    if len(keep) != len(columns):
        raise Damaged(f"expected {len(keep)} events, found {len(columns)}")
    return pack_selected(columns, keep)


def pack_selected(columns: Columns, keep: Mask) -> bytes:
    added, numbers = columns.types or ((), columns.click)
    loose = Loose(tuple(map(columns.text, TEXT_FIELDS)), columns.time, numbers.tobytes())
    return loose.pack(keep.nonzero()[0].astype(INT32), added).rows if keep.any() else b""


def _whole(column: pa.Array | pa.ChunkedArray) -> pa.Array:
    if not isinstance(column, pa.ChunkedArray):
        return column
    return column.chunk(0) if column.num_chunks == 1 else column.combine_chunks()
