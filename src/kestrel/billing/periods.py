"""Counts an advertiser's periods from blocks, in parts that each have one set of prices. It runs in a worker."""

import sys
from collections.abc import Iterator, Sequence

from kestrel.archive.query import Bucket, CountsReader, read_counts
from kestrel.billing.books import Count, Period
from kestrel.billing.tariff import Tariff
from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import number_ranges
from kestrel.errors import KestrelError
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

_PARTS_IN_READ = 64


def count_periods(
    store: FileStore,
    timeline: Timeline,
    blocks: Sequence[FileRef],
    advertiser: str,
    periods: Sequence[Period],
    tariff: Tariff,
) -> dict[Period, Count]:
    """The periods don't overlap."""
    edges = sorted({edge for start, end in periods for edge in (*tariff.starts(start, end), end)})
    if edges and edges[0] < timeline.kept:
        raise KestrelError(f"a period billed to {advertiser} has neither blocks nor a final count; this is a bug")
    for period in periods:
        timeline.check_complete(*period, advertiser)
    buckets = dict(read_parts(store, blocks, timeline.schedule, advertiser, edges))
    counts = {}
    for start, end in periods:
        epochs = tuple(number_ranges(timeline.schedule, start, end))
        parts: dict[int, dict[str, tuple[int, int]]] = {}
        invalid: dict[str, int] = {}
        for first in tariff.starts(start, end):
            for name, tally in sorted(buckets[first].campaigns.items()):
                parts.setdefault(first, {})[name] = tally[:2]
                if any(tally[2:]):
                    invalid[name] = invalid.get(name, 0) + sum(tally[2:])
        counts[start, end] = Count(start, end, epochs, parts, invalid)
    return counts


def read_parts(
    store: FileStore, blocks: Sequence[FileRef], schedule: Schedule, advertiser: str, edges: Sequence[int]
) -> Iterator[tuple[int, Bucket]]:
    """The limit on the size of an answer doesn't apply: counts that can't be read here could never be billed."""
    for at in range(0, len(edges) - 1, _PARTS_IN_READ):
        some = edges[at : at + _PARTS_IN_READ + 1]
        yield from zip(some, read_counts(store, blocks, schedule, advertiser, None, some, sys.maxsize), strict=False)


class Traffic:
    """Tells who has valid events in a range. Most advertisers are asked about the same few ranges."""

    def __init__(self, store: FileStore, blocks: Sequence[FileRef], schedule: Schedule) -> None:
        self._source = store, blocks, schedule
        self._readers: dict[Period, CountsReader] = {}

    def exists(self, advertiser: str, period: Period) -> bool:
        if period not in self._readers:
            self._readers[period] = CountsReader(*self._source, period)
        (bucket,) = self._readers[period].read(advertiser, None, sys.maxsize)
        return any(any(tally[:2]) for tally in bucket.campaigns.values())
