"""Counts an advertiser's periods from blocks, in parts that each have one set of prices. It runs in a worker."""

import sys
from collections.abc import Iterator, Sequence

from kestrel.archive.query import CountsReader
from kestrel.billing.books import Count, Period
from kestrel.billing.tariff import Tariff
from kestrel.billing.usage import Parts, Usage
from kestrel.counting.epoch import Schedule
from kestrel.counting.figures import Tally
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
        parts: Parts = {}
        invalid: dict[str, int] = {}
        for first in tariff.starts(start, end):
            for name, tally in sorted(buckets[first].items()):
                parts.setdefault(first, {})[name] = Usage.of(tally)
                if rejected := tally.invalid:
                    invalid[name] = invalid.get(name, 0) + rejected
        counts[start, end] = Count(start, end, epochs, parts, invalid)
    return counts


def read_parts(
    store: FileStore, blocks: Sequence[FileRef], schedule: Schedule, advertiser: str, edges: Sequence[int]
) -> Iterator[tuple[int, dict[str, Tally]]]:
    """The limit on the size of an answer doesn't apply: counts that can't be read here could never be billed."""
    for at in range(0, len(edges) - 1, _PARTS_IN_READ):
        some = edges[at : at + _PARTS_IN_READ + 1]
        yield from zip(
            some, CountsReader(store, blocks, schedule, some).tallies(advertiser, None, sys.maxsize), strict=False
        )


class Traffic:
    """Tells who has valid events in a range. Most advertisers are asked about the same few ranges."""

    def __init__(self, store: FileStore, blocks: Sequence[FileRef], schedule: Schedule) -> None:
        self._source = store, blocks, schedule
        self._readers: dict[Period, CountsReader] = {}

    def exists(self, advertiser: str, period: Period) -> bool:
        if period not in self._readers:
            self._readers[period] = CountsReader(*self._source, period)
        (tallies,) = self._readers[period].tallies(advertiser, None, sys.maxsize)
        return any(map(Usage.of, tallies.values()))
