"""Tells the advertisers that overload a log from their neighbours there. Pure: the caller supplies the time."""

import math

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.batches import unpacked_size
from kestrel.counting.columns import Columns, select_rows
from kestrel.counting.decode import Chunk
from kestrel.counting.text import hash_keys

HALF_LIFE_S = 0.5
DOMINANT_SHARE = 0.25
"""If no advertiser has this share of the events that lack room, all are refused alike."""
_CANDIDATES = 8


def split(chunk: Chunk, is_refused: NDArray[np.bool_]) -> tuple[Chunk, Chunk]:
    """The events that go on, and those that are refused, without their rows."""
    rows, ordinals, times = select_rows(chunk.rows, ~is_refused), chunk.ordinals, (chunk.min_time, chunk.max_time)
    size, count = unpacked_size(rows), int(np.count_nonzero(is_refused))
    return (
        Chunk(chunk.partition, rows, size, chunk.count - count, *times, ordinals[~is_refused].tobytes()),
        Chunk(chunk.partition, b"", chunk.size - size, count, *times, ordinals[is_refused].tobytes()),
    )


class Neighbours:
    def __init__(self) -> None:
        self._events: dict[int, float] = {}
        """Those that lately lacked credit, by the hashes of the largest advertisers."""
        self._total, self._counted_at = 0.0, -math.inf

    def to_blame(self, chunk: Chunk, now: float) -> NDArray[np.bool_]:
        """Which events of a chunk that lacks room are not neighbours'. All, if no advertiser stands out."""
        names = hash_keys(Columns.from_rows(chunk.rows).text("advertiser"))[:, 0]
        heavy = self._heavy(names, now)
        return np.isin(names, np.array(heavy, np.uint64)) if heavy else np.ones(chunk.count, np.bool_)

    def _heavy(self, names: NDArray[np.uint64], now: float) -> list[int]:
        """The dominant advertiser, and any with at least half as many events."""
        kept, self._counted_at = 0.5 ** min(64, (now - self._counted_at) / HALF_LIFE_S), now
        self._total = self._total * kept + len(names)
        events = {name: count * kept for name, count in self._events.items()}
        values, counts = np.unique(names, return_counts=True)
        for index in counts.argsort()[-_CANDIDATES:]:
            name = int(values[index])
            events[name] = events.get(name, 0.0) + int(counts[index])
        self._events = dict(sorted(events.items(), key=lambda item: item[1])[-_CANDIDATES:])
        if (most := max(events.values())) < DOMINANT_SHARE * self._total:
            return []
        return [name for name, count in self._events.items() if 2 * count >= most]
