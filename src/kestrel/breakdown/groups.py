"""Adds up judged records by key, in bounded memory.

A key is the values of the fields that were asked for, joined by a byte that no text holds. Where the keys are too many,
a sketch takes their place: the events in each bucket of their hashes, which no key of that bucket can exceed.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.archive import _kernels
from kestrel.archive.series import SEPARATOR, Integers
from kestrel.breakdown.messages import Found, Pass
from kestrel.counting import _native
from kestrel.counting.definition import COUNT_NAMES
from kestrel.counting.text import Mask, Text, hash_keys

BUCKET_BITS = 24
KINDS = len(COUNT_NAMES)
ROW_BYTES = 4 + 8 * KINDS
"""Beside its key."""

COMPRESSED_BYTES = 512 * 1024
"""Less than this is sent as it is."""


class Rows(NamedTuple):
    keys: pa.Array
    """Binary, and distinct. An absent value is empty."""
    counts: Integers
    """A row of four for each key."""

    @property
    def events(self) -> Integers:
        return np.asarray(sum(self.counts.T))

    @property
    def size(self) -> int:
        return int(self.keys.nbytes + self.counts.nbytes)

    def take(self, rows: Integers) -> "Rows":
        return Rows(self.keys.take(rows), self.counts.take(rows, axis=0))

    def fields(self, count: int) -> list[pa.Array]:
        pieces = pc.split_pattern(self.keys, SEPARATOR)
        return [pc.list_element(pieces, at) for at in range(count)]

    def ranked(self, fields: int, top: int) -> "Rows":
        """Most events first. Ties go by the fields' values in byte order, so an answer is the same each time."""
        rows, events = self, self.events
        if 0 < top < len(events):
            rows = self.take((events >= np.partition(events, -top)[-top]).nonzero()[0])
        table = pa.table([-rows.events, *rows.fields(fields)], names=[str(at) for at in range(1 + fields)])
        return rows.take(pc.sort_indices(table, [(name, "ascending") for name in table.column_names]).to_numpy()[:top])

    def pack(self) -> bytes:
        return pack(self.keys, *self.counts.T)

    @classmethod
    def unpack(cls, data: bytes) -> "Rows":
        keys, *counts = unpack(data)
        return cls(keys, np.array([each.to_numpy() for each in counts], np.int64).T)


def pack(*columns: pa.Array | NDArray[np.integer]) -> bytes:
    """Numbers, which are never negative, take the narrowest type that holds them."""
    arrays = [
        each.astype(np.min_scalar_type(each.max(initial=0))) if isinstance(each, np.ndarray) else each
        for each in columns
    ]
    batch, sink = pa.record_batch(arrays, [""] * len(arrays)), pa.BufferOutputStream()
    options = pa.ipc.IpcWriteOptions(compression="zstd" if batch.nbytes > COMPRESSED_BYTES else None, use_threads=False)
    with pa.ipc.new_stream(sink, batch.schema, options=options) as writer:
        writer.write_batch(batch)
    return bytes(sink.getvalue())


def unpack(data: bytes) -> list[pa.Array]:
    return list(pa.ipc.open_stream(data, options=pa.ipc.IpcReadOptions(use_threads=False)).read_next_batch().columns)


class Buckets(NamedTuple):
    """The part of a sketch that is not empty."""

    numbers: Integers
    """In ascending order."""
    events: Integers

    def take(self, rows: Integers) -> "Buckets":
        return Buckets(self.numbers.take(rows), self.events.take(rows))

    def pack(self) -> bytes:
        return pack(np.diff(self.numbers, prepend=0), self.events)

    @classmethod
    def unpack(cls, data: bytes) -> "Buckets":
        gaps, events = (each.to_numpy() for each in unpack(data))
        return cls(gaps.cumsum(dtype=np.int32), events.astype(np.int64))


class Table:
    """Four counts for each key."""

    def __init__(self) -> None:
        self._coder = _kernels.Coder()
        self._counts = np.zeros((1, KINDS), np.int64)
        """The first row is that of the empty key."""
        self._keys = self._key_bytes = 0

    def add(self, rows: Rows) -> None:
        cells = self._cells(Text.from_arrow(rows.keys))
        for kind, amounts in enumerate(rows.counts.T):
            np.add.at(self._counts.reshape(-1)[kind:], cells, amounts)

    def add_records(self, keys: Text, kinds: NDArray[np.integer], amounts: Integers) -> None:
        cells = self._cells(keys) + kinds
        np.add.at(self._counts.reshape(-1), cells, amounts)

    @property
    def keys(self) -> int:
        return self._keys

    def exceeds(self, most_bytes: int) -> bool:
        if self._key_bytes + ROW_BYTES * self._keys > most_bytes:
            self._key_bytes = len(self._coder.values()[2])
        return self._key_bytes + ROW_BYTES * self._keys > most_bytes

    def rows(self) -> Rows:
        count, bounds, data = self._coder.values()
        keys = pa.Array.from_buffers(pa.binary(), count + 1, [None, *map(pa.py_buffer, (bytes(4) + bounds, data))])
        first = 0 if self._counts[0].any() else 1
        return Rows(keys[first:], self._counts[first : count + 1])

    def _cells(self, keys: Text) -> Integers:
        """Where each key's counts begin."""
        self._coder.add(keys, numbers := np.empty(keys.records, np.int32))
        if (known := int(numbers.max(initial=-1)) + 1) > self._keys:
            self._keys = known
            self._key_bytes += len(keys.data)  # At most. It is measured only if that could matter.
        if (more := self._keys + 1 - len(self._counts)) > 0:
            self._counts = np.pad(self._counts, ((0, more + self._keys // 2), (0, 0)))
        return (numbers.astype(np.int64) + 1) * KINDS


def bucket_count() -> int:
    return 1 << BUCKET_BITS


def buckets_of(fields: Sequence[Text]) -> Integers:
    return (hash_keys(*fields)[:, 0] >> np.uint64(64 - BUCKET_BITS)).view(np.int64)


class Groups:
    """One pass's sums, from records or from other sums."""

    def __init__(self, fields: int, wanted: Pass) -> None:
        self._fields, self._most_bytes = fields, wanted.most_bytes
        self._wanted: Mask | None = None
        if wanted.buckets is not None:
            self._wanted = np.zeros(bucket_count(), np.bool_)
            self._wanted[Buckets.unpack(wanted.buckets).numbers] = True
        self._total = np.zeros(KINDS, np.int64)
        self._table: Table | None = Table()
        self._sketch: Integers | None = None
        self._row_bytes = 0
        self.types: list[bytes] = []

    @property
    def keys(self) -> int:
        """How many it holds."""
        return self._table.keys if self._table else 0

    @property
    def overflowed(self) -> bool:
        """The pass has failed, so further records would be read in vain."""
        return self._table is None and self._sketch is None

    def add_records(self, fields: Sequence[Text], kinds: NDArray[np.uint8], where: Mask) -> None:
        """`kinds` comes from `Counter.classify`. With no fields, only the total is kept."""
        if not fields:
            self._total += np.bincount(kinds[where], minlength=KINDS)
        elif len(fields) == 1 and (codes := fields[0].codes) is not None and fields[0].values < len(kinds):
            # A dictionary's values are counted by their codes, and only then looked up.
            cells = (counts := _count(codes, fields[0].values, kinds, where)).astype(np.bool_).nonzero()[0]
            keys = fields[0]._replace(codes=(cells >> 2).astype(np.int32) - 1)
            self._add_amounts([keys], cells & 3, counts.take(cells).astype(np.int64))
        else:
            records = where.nonzero()[0].astype(np.int32)
            self._add_amounts([each.take(records) for each in fields], kinds[where], np.ones(len(records), np.int64))

    def _add_amounts(self, fields: Sequence[Text], kinds: NDArray[np.integer], amounts: Integers) -> None:
        np.add.at(self._total, kinds, amounts)
        if self._wanted is not None:
            kept = self._wanted.take(buckets_of(fields)).nonzero()[0].astype(np.int32)
            fields, kinds, amounts = [each.take(kept) for each in fields], kinds.take(kept), amounts.take(kept)
        if self._sketch is not None:
            np.add.at(self._sketch, buckets_of(fields), amounts)
        elif self._table:
            self._table.add_records(joined_fields(fields), kinds, amounts)
            self._check_size()

    def add(self, found: Found) -> None:
        self._total += found.total
        self.types += [found.types] if found.types else []
        self._row_bytes = max(self._row_bytes, found.row_bytes)
        if found.rows is None:
            self._give_up_keys()
            if self._sketch is not None and found.sketch:
                np.add.at(self._sketch, *Buckets.unpack(found.sketch))
        elif self._table:
            self._table.add(Rows.unpack(found.rows))
            self._check_size()
        else:
            self._add_to_sketch(Rows.unpack(found.rows))

    def result(self) -> Found:
        rows = self._table.rows().pack() if self._table else None
        sketch = None
        if self._sketch is not None:
            filled = self._sketch.astype(np.bool_).nonzero()[0]
            sketch = Buckets(filled, self._sketch.take(filled)).pack()
        types = added(map(Rows.unpack, self.types)).pack() if self.types else None
        return Found(self._total.tolist(), rows, sketch, self._row_bytes, types)

    def _check_size(self) -> None:
        if self._table and self._table.exceeds(self._most_bytes):
            self._give_up_keys()

    def _give_up_keys(self) -> None:
        table, self._table = self._table, None
        if table and self._wanted is None:
            rows, self._sketch = table.rows(), np.zeros(bucket_count(), np.int64)
            self._row_bytes = max(self._row_bytes, rows.size // max(1, len(rows.keys)))
            self._add_to_sketch(rows)

    def _add_to_sketch(self, rows: Rows) -> None:
        if self._sketch is not None:
            np.add.at(self._sketch, buckets_of([*map(Text.from_arrow, rows.fields(self._fields))]), rows.events)


def added(parts: Iterable[Rows]) -> Rows:
    table = Table()
    for rows in parts:
        table.add(rows)
    return table.rows()


def _count(codes: NDArray[np.int32], values: int, kinds: NDArray[np.uint8], where: Mask) -> NDArray[np.uint32]:
    """The four counts of the selected records with no value, and then of those with each code."""
    rows = (codes + np.int32(2)).view(np.uint32)
    rows[(~where).nonzero()[0]] = 0
    _native.count_pairs(rows, kinds, counts := np.zeros((values + 2) * KINDS, np.uint32))
    return counts[KINDS:]


def joined_fields(fields: Sequence[Text]) -> Text:
    if len(fields) == 1:
        return fields[0]
    arrays = [each.to_arrow().view(pa.binary()) for each in fields]
    return Text.from_arrow(pc.binary_join_element_wise(*arrays, SEPARATOR, null_handling="replace"))
