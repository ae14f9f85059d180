"""Reads a block's campaigns so that any change to their counts shows, also one to an added type or to a sum."""

from collections.abc import Iterator
from pathlib import Path

import numpy as np
from xxhash import xxh3_64_intdigest

from kestrel.archive.block import campaign_spaces, read_batches
from kestrel.archive.series import Integers, Series, in_space
from kestrel.counting.spaces import COUNT_NAMES, Space
from kestrel.timeline.files import FileRef

WIDTH = len(COUNT_NAMES) + 1


def read_comparable(path: Path, ref: FileRef, edges: Integers, only: list[bytes] | None = None) -> Iterator[Series]:
    """`read_batches`, with a fifth value: a checksum of the campaign's other rows, which adds up as those do."""
    for space in campaign_spaces(path):
        wanted = None if only is None else [*map(space.prefix.__add__, only)]
        for batch in read_batches(path, ref, edges, in_space(space), wanted):
            ((_, rows),) = batch.by_space()
            values = np.zeros((WIDTH, len(rows)), np.int64)
            if space.type:
                values[-1] = _weights(space) @ rows.values
            else:
                values[:-1] = rows.values
            yield Series(rows.keys, rows.key, rows.minute, values)


def _weights(space: Space) -> Integers:
    return np.array([xxh3_64_intdigest(space.prefix, seed) >> 1 | 1 for seed in range(len(COUNT_NAMES))], np.int64)
