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
"""If no advertiser has this share of the events that lack credit, none is to blame."""
_CANDIDATES = 8


class Neighbours:
    def __init__(self) -> None:
        self._events: dict[int, float] = {}
        """Those that lately lacked credit, by the hashes of the largest advertisers."""
        self._total, self._counted_at = 0.0, -math.inf

    def divide(self, chunk: Chunk, now: float) -> tuple[Chunk | None, Chunk | None]:
        """Of a chunk that lacks credit: the neighbours' events, and the others. Those can only be refused."""
        names = hash_keys(Columns.from_rows(chunk.rows).text("advertiser"))[:, 0]
        if not (heavy := self._heavy(names, now)):
            return None, chunk
        is_heavy = np.isin(names, np.array(heavy, np.uint64))
        if (count := int(np.count_nonzero(is_heavy))) in (0, chunk.count):
            return (None, chunk) if count else (chunk, None)
        rows, ordinals, times = select_rows(chunk.rows, ~is_heavy), chunk.ordinals, (chunk.min_time, chunk.max_time)
        size = unpacked_size(rows)
        return (
            Chunk(chunk.partition, rows, size, chunk.count - count, *times, ordinals[~is_heavy].tobytes()),
            Chunk(chunk.partition, b"", chunk.size - size, count, *times, ordinals[is_heavy].tobytes()),
        )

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
