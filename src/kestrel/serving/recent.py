"""Remembers recent exact roll-ups. A dashboard asks for the same past days again and again."""

from bisect import bisect_left, bisect_right
from collections import OrderedDict
from collections.abc import Hashable
from itertools import pairwise
from typing import Generic, TypeVar

import msgspec
from xxhash import xxh3_128_digest

from kestrel import limits
from kestrel.archive.query import read_counts
from kestrel.serving.render import Exact
from kestrel.serving.windows import Capture, rendered
from kestrel.storage.store import FileStore

T = TypeVar("T")

BUDGET_BYTES = 32 * limits.MIB
_ENTRY_BYTES = 200
"""What Python adds to each value."""


class Recent(Generic[T]):
    """Forgets first what was stored longest ago."""

    def __init__(self, budget: int) -> None:
        self._entries: OrderedDict[Hashable, tuple[T, int]] = OrderedDict()
        self._room = budget

    def get(self, key: Hashable) -> T | None:
        return self._entries.get(key, (None, 0))[0]

    def put(self, key: Hashable, value: T, size: int) -> None:
        self._room += self._entries.pop(key, (None, 0))[1] - size - _ENTRY_BYTES
        self._entries[key] = value, size + _ENTRY_BYTES
        while self._room < 0:
            self._room += self._entries.popitem(last=False)[1][1]


class RecentSums:
    """A worker's. Blocks never change and names are never reused, so a sum filed under its blocks is never outdated."""

    def __init__(self, budget: int = BUDGET_BYTES) -> None:
        self._sums = Recent[dict[bytes, Exact]](budget)

    def read(self, store: FileStore, captured: Capture, most_rows: int | None = None) -> list[Exact]:
        """What `read_counts` gives between the capture's exact edges."""
        query, edges = captured.query, captured.exact_edges
        if (sources := captured.shared.get("sources")) is None:
            sources = captured.shared["sources"] = _sources(captured)
        known = self._sums.get(subject := (query.advertiser, query.campaign, len(query.edges))) or {}
        needed = {name for key, names in sources.items() if key not in known for name in names}
        blocks = [block for block in captured.blocks if block.name in needed]
        # Only the unknown windows get all their blocks, so the other sums that this gives are partial, and unused.
        fresh = read_counts(store, blocks, captured.timeline.schedule, *subject[:2], edges, most_rows)
        sums = {key: known.get(key) or rendered(bucket) for key, bucket in zip(sources, fresh, strict=True)}
        self._sums.put(subject, sums, sum(_ENTRY_BYTES + len(each.campaigns) for each in sums.values()))
        return [*sums.values()]


def _sources(captured: Capture) -> dict[bytes, list[str]]:
    """For each exact window: a key for all that its counts depend on, and the names of its blocks."""
    edges, epochs = captured.exact_edges, [(first, epoch.number) for first, epoch in captured.timeline.schedule]
    sources: list[list[str]] = [[] for _ in edges[1:]]
    for block in captured.blocks:
        for names in sources[max(0, bisect_right(edges, block.start) - 1) : bisect_left(edges, block.end)]:
            names.append(block.name)
    pairs = zip(pairwise(edges), sources, strict=True)
    return {xxh3_128_digest(msgspec.msgpack.encode((bounds, names, epochs))): names for bounds, names in pairs}
