"""Reads a block's campaigns so that any change to their counts shows, also one to an added type or to a sum."""

from collections.abc import Iterator
from functools import lru_cache
from pathlib import Path

import numpy as np
import pyarrow as pa
from xxhash import xxh3_64_intdigest

from kestrel.archive.block import campaign_spaces, read_batches
from kestrel.archive.series import Integers, Series, in_space
from kestrel.counting.spaces import COUNT_NAMES, FINE_UNITS, LIMB_BITS, Space, SpacePart, split_space
from kestrel.timeline.files import FileRef

WIDTH = len(COUNT_NAMES) + 1


def read_comparable(path: Path, ref: FileRef, edges: Integers, only: list[bytes] | None = None) -> Iterator[Series]:
    """`read_batches` in all spaces of campaigns, as `comparable` rows."""
    for space in campaign_spaces(path):
        wanted = None if only is None else [*map(space.prefix.__add__, only)]
        for batch in read_batches(path, ref, edges, in_space(space), wanted):
            yield from comparable(batch)


def comparable(counts: Series) -> Iterator[Series]:
    """Rows by campaign, with a fifth value: a checksum of the campaign's other rows, which adds up as those do."""
    for space, rows in counts.by_space():
        values = np.zeros((WIDTH, len(rows)), np.int64)
        if space.type:
            values[-1] = _weights(space) @ rows.values
        else:
            values[:-1] = rows.values
        yield Series(rows.keys, rows.key, rows.minute, values)


def comparable_tables(old: pa.Table, new: pa.Table) -> Iterator[pa.Table]:
    """The same for two `Tallies.table` without views. A sum that only the new one has changes no count."""
    summed: set[str] | None = None
    for table in old, new:
        owners = table["advertiser"].cast(pa.binary()).combine_chunks().dictionary_encode()
        parts, owner = [*map(split_space, owners.dictionary.to_pylist())], owners.indices.to_numpy()
        if summed is None:
            summed = {space.type for space, _ in parts if space.part == SpacePart.SUMMED}
        weights = np.array([_weights(space, space.type in summed) for space, _ in parts], np.int64)
        weights = weights.reshape(-1, len(COUNT_NAMES)).T
        checksum = sum(
            each.take(owner) * table[name].to_numpy() for each, name in zip(weights, COUNT_NAMES, strict=True)
        )
        names = pa.array([name for _, name in parts], pa.binary()).take(owner)
        keys = table.drop_columns([*COUNT_NAMES]).set_column(0, "advertiser", names)
        groups = keys.append_column("checksum", [checksum]).group_by(keys.column_names, use_threads=False)
        yield groups.aggregate([("checksum", "sum")])


@lru_cache(maxsize=256)
def _weights(space: Space, with_sum: bool = True) -> Integers:
    """They go by what the measures mean, so events that are all missing from a sum weigh the same as without it."""
    first, second, valued, fine = (xxh3_64_intdigest(space.type.encode(), seed) | 1 for seed in range(4))
    if space.type:
        first, second = (first, second) if space._replace(part=SpacePart.COUNTED).event_measures else (0, 0)
        valued, fine = (valued, fine) if with_sum else (0, 0)
    amount = fine * FINE_UNITS
    weights = {
        SpacePart.BASIC: (first, second, valued, fine),
        SpacePart.COUNTED: (first, second, 0, 0),
        SpacePart.SUMMED: (first + valued, second, amount, amount << LIMB_BITS),
        SpacePart.RARE: (-valued, amount << 2 * LIMB_BITS, fine, 0),
    }
    return np.array([each % 2**64 for each in weights[space.part]], np.uint64).view(np.int64)
