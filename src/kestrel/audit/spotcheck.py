"""A leader's light, unasked audit: now and then, one advertiser over a few minutes."""

import asyncio
import logging
import random
import time
from collections.abc import Awaitable, Callable, Mapping
from typing import Any, NamedTuple, Protocol

from kestrel import metrics
from kestrel.archive.parquet import groups_of
from kestrel.archive.scan import Reading, ScanPart
from kestrel.audit.comparison import Evidence, compare
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

log = logging.getLogger(__name__)

FIRST_S = 30.0
EVERY_S = 120.0
SHARE = 0.01
"""Of the time, at most."""
QUIET_REACH_MINUTES = 30
MANY_FILES = 2000
"""With more, only the archives of the last 24 hours and of some other day are considered."""


class Spot(NamedTuple):
    advertiser: str
    start: int
    end: int


class Led(Protocol):
    number: int

    @property
    def leading(self) -> bool: ...

    @property
    def timeline(self) -> Timeline: ...


class SpotChecks:
    def __init__(self, node: str, partitions: Mapping[int, Led], run: Callable[..., Awaitable[Any]]) -> None:
        """`run(function, *arguments)` calls `function(file store, *arguments)` in a paced worker."""
        self.alarm = ""
        """The first difference found. It stands until the node restarts."""
        self._node, self._partitions, self._run = node, partitions, run

    async def run(self) -> None:
        await asyncio.sleep(FIRST_S)
        while True:
            began = time.monotonic()
            for partition in [each for each in self._partitions.values() if each.leading]:
                try:
                    await self.check(partition)
                except Exception as error:
                    metrics.SPOT_CHECKS.labels("failed").inc()
                    log.warning("partition %d: a spot check could not be made: %r", partition.number, error)
            await asyncio.sleep(max(EVERY_S, (time.monotonic() - began) / SHARE))

    async def check(self, partition: Led) -> None:
        if (archive := choose_archive(partition.timeline, self._node)) is None:
            return
        spot, timeline = await self._run(choose_spot, archive), partition.timeline
        start, end = max(spot.start, timeline.floor), min(spot.end, timeline.exact_until)
        if start >= end or any(each.overlaps(start, end) for each in timeline.absences()):
            return
        findings = await self._run(compare, Evidence.of(timeline, spot.advertiser, start, end))
        metrics.SPOT_CHECKS.labels("different" if findings.different else "same").inc()
        if findings.different:
            log.error("partition %d: exact counts differ from a recount: %s", partition.number, findings.differences)
            self.alarm = self.alarm or (
                f"exact counts of partition {partition.number} differ from a plain recount. This is a bug; see "
                f"`kestrel audit --from {format_minute(start)} --to {format_minute(end)}`, and this node's log"
            )


def choose_archive(timeline: Timeline, node: str) -> FileRef | None:
    """Of the newest windows, of late records, of replayed windows or of any, and one that no other node has to send."""
    start, end = timeline.floor, timeline.exact_until
    if len(timeline.files) <= MANY_FILES or end - start <= DAY_MINUTES:
        archives = timeline.select("archive", start, end)
    else:
        ends = end, random.randrange(start, end - DAY_MINUTES) + DAY_MINUTES
        archives = [file for until in ends for file in timeline.select("archive", until - DAY_MINUTES, until)]
    archives = [f for f in archives if (node in f.holders or f.bucket) and f.name not in timeline.absent]
    replayed = [span for span in timeline.spans if span.cause == "epoch"]
    kinds = [
        sorted(archives, key=lambda file: file.start)[-4:],
        [file for file in archives if file.last > timeline.span_of(max(file.start, timeline.floor)).through],
        [file for file in archives if any(file.overlaps(span.start, span.end) for span in replayed)],
        archives,
    ]
    return random.choice(random.choice([kind for kind in kinds if kind])) if archives else None


def choose_spot(store: FileStore, archive: FileRef) -> Spot:
    """Around one of its records. Half of the spots begin at a click, since clicks are few and cost most."""
    (path,) = store.sources([archive])
    parts = [ScanPart(path, number, group) for number, group in enumerate(groups_of(path))]
    clicks = random.choice(sorted({part.group.clicks for part in parts}))
    part = random.choice([part for part in parts if part.group.clicks == clicks])
    reading, row = Reading(part), random.randrange(part.group.rows)
    minute = reading.stored("time")[row].as_py() // MINUTE_MS
    reach = min(QUIET_REACH_MINUTES, (part.group.end - part.group.start) // 2)
    return Spot(reading.stored("advertiser")[row].as_py(), minute - reach, minute + reach + 1)
