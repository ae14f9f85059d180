"""Remembers recent exact roll-ups. A dashboard asks for the same past days again and again."""

from bisect import bisect_left, bisect_right
from itertools import pairwise

import msgspec
from xxhash import xxh3_128_digest

from kestrel import limits
from kestrel.archive.query import read_counts
from kestrel.archive.recent import ENTRY_BYTES, Recent
from kestrel.serving.render import Exact
from kestrel.serving.windows import Capture, rendered
from kestrel.storage.store import FileStore

BUDGET_BYTES = 32 * limits.MIB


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
        self._sums.put(subject, sums, sum(ENTRY_BYTES + len(each.campaigns) for each in sums.values()))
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
