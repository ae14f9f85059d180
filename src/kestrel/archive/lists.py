"""A long block list as Parquet: each `value` and its `place` in the list, with a row group for each bucket.

Substrings also have their `key`, by which they are sorted.
"""

from collections.abc import Collection
from typing import TYPE_CHECKING

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.archive.parquet import arrow_parquet
from kestrel.counting.epoch import StoredList
from kestrel.counting.lists import BUCKETS, KEY_BITS, SUBSTRINGS, Inside, buckets_of, keys_inside, substring_keys
from kestrel.counting.text import Text, hash_keys
from kestrel.storage.store import FileStore
from kestrel.timeline.lists import file_of

if TYPE_CHECKING:
    import pyarrow.parquet as pq

UNDIVIDED_VALUES = 10_000
"""A shorter list lies wholly in bucket 0."""


def digest_of(values: pa.Array) -> bytes:
    """The same in any order, and with any repeats."""
    return bytes(hash_keys(Text.from_arrow(pc.unique(values))).sum(axis=0).astype("<u8").tobytes())


def write_list(store: FileStore, rule: str, values: pa.Array) -> StoredList:
    """Into the first partition's folder."""
    name, path = store.new(0, ".list")
    table = pa.table({"value": values, "place": np.arange(len(values), dtype=np.int32)})
    divided, encodings = len(values) > UNDIVIDED_VALUES, {"value": "PLAIN", "place": "DELTA_BINARY_PACKED"}
    if divided and rule == SUBSTRINGS:
        table = table.append_column("key", [substring_keys(values)]).sort_by("key")
        encodings["key"] = "DELTA_BINARY_PACKED"
    buckets = buckets_of(rule, table["value"].combine_chunks()) if divided else np.zeros(len(values), np.int64)
    options = {"use_dictionary": False, "write_statistics": False, "column_encoding": encodings}
    with arrow_parquet().ParquetWriter(path, table.schema, compression="zstd", **options) as writer:
        for bucket in range(buckets.max() + 1):
            writer.write_table(table.filter(buckets == bucket), row_group_size=len(values))
    file = store.seal(name, "list", len(values), 0, 0)
    return StoredList(name, file.size, file.checksum, len(values), digest_of(values))


def read_list(store: FileStore, stored: StoredList, wanted: Collection[int] | Inside | None = None) -> pa.Array:
    (path,) = store.need([file_of(stored)])
    store.verify(file_of(stored))
    with arrow_parquet().ParquetFile(path) as file:
        if isinstance(wanted, Inside):
            if "key" in file.schema_arrow.names:
                return _values_inside(file, wanted.texts)
        elif wanted is not None:
            groups = [bucket for bucket in wanted if bucket < file.num_row_groups]
            return file.read_row_groups(groups, ["value"], use_threads=False)["value"].combine_chunks()
        table = file.read(["value", "place"], use_threads=False)
    order = np.empty(len(table), np.int32)
    order[table["place"].to_numpy()] = np.arange(len(table))
    return table["value"].combine_chunks().take(order)


def _values_inside(file: "pq.ParquetFile", texts: pa.Array) -> pa.Array:
    listed = file.read(["key"], use_threads=False)["key"].to_numpy()
    found = [
        keys[listed.take(listed.searchsorted(keys), mode="clip") == keys] for keys in map(np.sort, keys_inside(texts))
    ]
    keys = np.unique(np.concatenate([listed[:0], *found]))
    groups = np.unique(keys * BUCKETS >> KEY_BITS).tolist()
    near = file.read_row_groups(groups, ["value", "key"], use_threads=False)
    return near["value"].filter(np.isin(near["key"].to_numpy(), keys)).combine_chunks()
