"""One partition without a cluster: a real timeline and file store, driven by hand, beside a list of its events."""

import json
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from kestrel.archive.minutes import Minutes
from kestrel.archive.query import read_counts
from kestrel.archive.series import Series
from kestrel.counting.decode import Router
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.rules import Definition
from kestrel.counting.versions import version
from kestrel.log.entry import Entry
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS, Settings
from kestrel.slowpath.compaction import compact, plan_compaction
from kestrel.slowpath.raw import log_lines, read_records
from kestrel.slowpath.replay import count_range, plan_tasks
from kestrel.slowpath.step import NeedsOlderFiles, Step, run_step
from kestrel.slowpath.verdicts import History
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import BeginEpoch, Cutover, Enforce, Prepare, Record, Staged, Switch, encode_record
from kestrel.timeline.timeline import Timeline
from tests.counting import naive
from tests.counting.naive import Counts as Table
from tests.counting.naive import Event

MIDNIGHT = 20_820 * DAY_MINUTES
NEXT_DEFINITION = 7001
version(NEXT_DEFINITION)(Definition)
SETTINGS = Settings(lateness_ms=2 * MINUTE_MS, ahead_ms=MINUTE_MS, dedup_window_ms=3 * MINUTE_MS)


def event(id: str, minute: int, type: str = "impression", advertiser: str = "a", **fields: Any) -> Event:
    return {"id": id, "type": type, "advertiser": advertiser, "campaign": "c", "time": minute * MINUTE_MS} | fields


class World:
    def __init__(self, root: Path, settings: Settings = SETTINGS, rules: Rules | None = None, now: int = MIDNIGHT):
        self.store = FileStore(root)
        self.timeline = Timeline(settings, schedule=[(0, Epoch(1, rules or Rules()))])
        self.now_ms = now * MINUTE_MS
        self.entries: list[Entry] = []
        self.log: list[tuple[int, Event]] = []
        self.wait(0)
        self.settle()

    def append(self, count: int, events: bool, payload: bytes) -> Record | None:
        self.entries.append(Entry(self.timeline.position + 1, count, self.now_ms, events, payload))
        return self.timeline.apply(self.entries[-1])

    def wait(self, minutes: float) -> None:
        self.now_ms += int(minutes * MINUTE_MS)
        self.append(1, False, b"")

    def send(self, *events: Event) -> None:
        router = Router(1)
        assert router.add(json.dumps(events).encode(), array=True) == (len(events), [])
        (chunk,) = router.drain()
        self.log += enumerate(events, self.timeline.position + 1)
        self.append(chunk.count, True, chunk.rows)

    def publish(self, record: Record) -> None:
        assert self.append(1, False, encode_record(record)), f"{record} was ignored"

    def files(self, *kinds: str) -> list[FileRef]:
        return [file for kind in kinds for file in self.timeline.select(kind)]

    def tail(self, through: int = 2**53) -> Located:
        entries = [entry for entry in self.entries if self.timeline.archived < entry.position <= through]
        return Located(unwritten=[(e.position, e.count, e.time, e.events, bytes(e.payload)) for e in entries])

    def next_step(self) -> Step:
        timeline, deferred = self.timeline, self.timeline.deferred
        closing = timeline.closings[0] if timeline.closings else None
        until, through = (closing.until, closing.through) if closing else (timeline.exact_until, timeline.position)
        entries = self.tail(through)
        through_time = entries.unwritten[-1][2] if entries.unwritten else timeline.archived_time
        reach = timeline.archived, through, through_time, timeline.exact_until, until, timeline.switched
        files = [file for file in self.files("archive", "index") if file.stem != (deferred and deferred.file.stem)]
        return Step(0, timeline.settings, *reach, list(timeline.schedule), files, entries, deferred=deferred)

    def step(self, defers: bool = False) -> Cutover:
        step = replace(self.next_step(), defers=defers).with_files(self.timeline)
        try:
            cutover = run_step(self.store, step)
        except NeedsOlderFiles as error:
            cutover = run_step(self.store, step.with_files(self.timeline, error.minutes))
        self.publish(cutover)
        return cutover

    def settle(self) -> None:
        """Archives all that is in the log, and makes every closed window exact."""
        target = self.timeline.position
        while self.timeline.closings or self.timeline.archived < target or self.timeline.deferred:
            self.step()

    def compact(self) -> int:
        """Until there is no more to do. Replaced files are deleted, so that nothing can go on reading them."""
        jobs = 0
        while job := plan_compaction(self.timeline):
            rewrite = compact(self.store, job)
            self.publish(rewrite)
            for name in rewrite.removed:
                self.store.path(name).unlink()
            jobs += 1
        return jobs

    def begin(self, rules: Rules, start: int, definition: int = 1) -> None:
        self.publish(BeginEpoch(Epoch(self.timeline.last_epoch + 1, rules, definition), start))

    def stage(self, most_tasks: int | None = None) -> None:
        """Goes on with the replay's round, or begins another."""
        timeline, replay = self.timeline, self.timeline.replay
        after, through = replay.counted, replay.through if replay.done else timeline.archived
        files = self.files("archive")
        for start, end in plan_tasks(files, replay.gaps(), after, through)[:most_tasks]:
            scope = after, through, start, max(start, min(end, replay.governs or END_OF_TIME))
            blocks, events, _ = count_range(self.store, 0, timeline.settings, files, replay.epoch, *scope)
            self.publish(Staged(replay.epoch.number, after, through, start, end, blocks, events))

    def activate(self) -> None:
        self.enforce(self.timeline.replay.epoch)

    def enforce(self, epoch: Epoch) -> None:
        self.publish(Prepare(epoch))
        self.publish(Enforce(epoch.number))

    def switch(self) -> None:
        while self.timeline.replay.done or self.timeline.replay.counted != self.timeline.archived:
            self.stage()
        self.publish(Switch(self.timeline.replay.epoch.number))

    def replay(self, rules: Rules, start: int, definition: int = 1) -> None:
        self.begin(rules, start, definition)
        self.activate()
        self.wait((self.timeline.settings.lateness_ms + self.timeline.settings.ahead_ms) / MINUTE_MS + 2)
        self.settle()
        self.switch()

    def read(self, advertiser: str, edges: list[int], campaign: str | None = None) -> list:
        return read_counts(self.store, self.files("block"), self.timeline.schedule, advertiser, campaign, edges)

    def log_pages(self, advertiser: str, start: int = 0, end: int = END_OF_TIME, limit: int = 1000) -> Iterator[list]:
        """The lines of `/v1/log`, decoded. The world may change between pages."""
        after, through, schedule = 0, self.timeline.position, list(self.timeline.schedule)
        while after is not None:
            files = self.timeline.archives_around(start, end)
            history = History(self.store, self.timeline.settings, advertiser, files, self.tail())
            records, after = read_records(history, Minutes(start, end), after, through, limit)
            yield [json.loads(line) for _, line in log_lines(history, records, schedule)]

    def expected(self, through: int | None = None, epoch: Epoch | None = None) -> Table:
        last = self.timeline.archived if through is None else through
        log = [each for position, each in self.log if position <= last]
        rules_of = cache(lambda minute: asdict((epoch or self.timeline.epoch_of(minute)).rules))
        return naive.recount(log, self.timeline.settings.dedup_minutes, rules_of)

    def duplicates(self) -> dict[int, bool]:
        copies = naive.earlier_copies([each for _, each in self.log], self.timeline.settings.dedup_minutes)
        return {position: bool(earlier) for (position, _), earlier in zip(self.log, copies, strict=True)}

    def check(self, *edge_lists: list[int]) -> None:
        """Every advertiser's exact counts equal the naive recount, in the given buckets or else minute by minute."""
        expected, floor, end = self.expected(), self.timeline.floor, self.timeline.exact_until
        minutes = {minute + after for _, _, minute in expected for after in (0, 1)}
        for edges in edge_lists or [sorted({floor, end, *(minute for minute in minutes if floor < minute < end)})]:
            for advertiser in {each["advertiser"] for _, each in self.log}:
                got = [bucket.campaigns for bucket in self.read(advertiser, edges)]
                assert got == roll_up(expected, advertiser, edges), advertiser


def roll_up(table: Table, advertiser: str, edges: list[int]) -> list[dict[str, tuple[int, ...]]]:
    buckets: list[dict[str, tuple[int, ...]]] = [defaultdict(lambda: (0, 0, 0, 0)) for _ in edges[1:]]
    for (owner, campaign, minute), counts in table.items():
        if owner == advertiser and edges[0] <= minute < edges[-1]:
            bucket = buckets[bisect_right(edges, minute) - 1]
            bucket[campaign] = tuple(map(sum, zip(bucket[campaign], counts, strict=True)))
    return buckets


def as_table(counts: Any) -> Table:
    arrow = counts.to_table(Counter().table().schema) if isinstance(counts, Series) else counts
    return {tuple(row[:3]): tuple(row[3:]) for row in zip(*arrow.to_pydict().values(), strict=True)}
