"""What steps cost for one partition of the standard load, with closings and runs of ids, and what they write.

    python -m benchmarks.steps [--minutes 3] [--log /tmp/steps.log] [--profile]

It prints CPU time and page faults for each event, the bytes of each kind of file, and the process's memory.
"""

import argparse
import cProfile
import pickle
import pstats
import resource
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path

import msgspec
import numpy as np
import psutil

from kestrel.bench.events import SERVERS, EventSource, Shape
from kestrel.bench.rules import LIVE
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.fastpath.state import State
from kestrel.log.entry import Entry
from kestrel.settings import MINUTE_MS, Settings
from kestrel.slowpath.step import Sealing, Step, run_step, seal_ids
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.timeline.records import Record, Sealed, encode_record
from kestrel.workers.memory import keep_freed_memory

START_MS = 1_800_000_000_000
TURN_MS, GATEWAYS, BATCH = 50, 6, 555
FROM_ONE_SERVER = 5
LATE_SHARE, TOO_LATE_SHARE = 0.01, 0.0001
SETTINGS = Settings(partitions=1, lateness_ms=10_000, ahead_ms=5000)
EPOCH = Epoch(1, msgspec.convert(LIVE.document(), Rules))


def write_log(path: Path, minutes: float, extra_bytes: int) -> None:
    source = EventSource(Shape(advertisers=2000, campaigns=20_000, extra_bytes=extra_bytes), seed=1)
    router = Router(1)
    random, count = np.random.default_rng(1), GATEWAYS * BATCH
    with path.open("wb") as file:
        for now in range(START_MS, START_MS + int(minutes * MINUTE_MS), TURN_MS):
            ages = random.integers(0, np.where(random.random(count) < LATE_SHARE, SETTINGS.lateness_ms, 250))
            ages[random.random(count) < TOO_LATE_SHARE] += SETTINGS.lateness_ms + 2 * MINUTE_MS
            servers = random.integers(0, SERVERS, count // FROM_ONE_SERVER).repeat(FROM_ONE_SERVER)
            lines, batches = source.render(source.draw(now - ages, servers)), []
            for at in range(0, count, BATCH):
                router.add(bytes(lines.body(at, at + BATCH)), array=False)
                batches += [chunk.rows for chunk in router.drain()]
            pickle.dump((count, now, b"".join(batches)), file)


def read_log(path: Path) -> Iterator[tuple[int, int, bytes]]:
    with path.open("rb") as file:
        while file.peek(1):
            yield pickle.load(file)


class Leader:
    """It runs steps when a real leader would, and measures only what its worker would do."""

    def __init__(self, folder: str, profile: cProfile.Profile | None) -> None:
        self.store, self.state, self.profile = FileStore(folder), State(SETTINGS, None), profile
        self.timeline = self.state.timeline
        self.timeline.schedule = [(0, EPOCH)]
        self.tail: list[Entry] = []
        self.seconds, self.faults, self.events, self.memory = 0.0, 0, 0, 0
        self.written: Counter[str] = Counter()

    def append(self, count: int, now: int, events: bool, payload: bytes) -> None:
        self.tail.append(Entry(self.timeline.position + 1, count, now, events, payload))
        self.state.apply(self.tail[-1])

    def publish(self, record: Record) -> None:
        self.append(1, self.timeline.time, False, encode_record(record))

    def measured(self, job, *arguments):
        began, faults = time.process_time(), resource.getrusage(resource.RUSAGE_SELF).ru_minflt
        result = self.profile.runcall(job, self.store, *arguments) if self.profile else job(self.store, *arguments)
        self.seconds += time.process_time() - began
        self.faults += resource.getrusage(resource.RUSAGE_SELF).ru_minflt - faults
        self.memory = max(self.memory, psutil.Process().memory_info().rss)
        return result

    def step(self) -> None:
        if (bounds := self.state.next_step()) is None:
            return
        timeline, taken = self.timeline, [entry for entry in self.tail if entry.last <= bounds.through]
        del self.tail[: len(taken)]
        entries = Located(unwritten=[(e.position, e.count, e.time, e.events, e.payload) for e in taken])
        scope = bounds.after, bounds.through, bounds.through_time, timeline.exact_until, bounds.close_until
        job = Step(0, SETTINGS, *scope, timeline.switched, timeline.schedule, (), entries).with_files(timeline)
        self.publish(cutover := self.measured(run_step, job))
        self.events += sum(entry.count for entry in taken if entry.events)
        for file in cutover.files:
            self.written[file.kind] += file.size
        (after, since), until = timeline.unsealed(), SETTINGS.generation(timeline.exact_until)
        if until > SETTINGS.generation(job.closed_until):
            sealing = Sealing(0, after, timeline.archived, since, until, timeline.exact_until, job.schedule)
            if run := self.measured(seal_ids, sealing):
                self.publish(Sealed(run))
                self.written["run"] += run.file.size


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--minutes", type=float, default=3, help="of traffic")
    parser.add_argument("--extra-bytes", type=int, default=0, help="of unknown fields in each event")
    parser.add_argument("--log", type=Path, help="keeps the traffic there, for further runs")
    parser.add_argument("--profile", action="store_true", help="also list the dearest functions")
    options = parser.parse_args()
    keep_freed_memory()
    with tempfile.TemporaryDirectory() as folder:
        if not (log := options.log or Path(folder, "log")).exists():
            write_log(log, options.minutes, options.extra_bytes)
        leader = Leader(folder, cProfile.Profile(time.thread_time) if options.profile else None)
        before = psutil.Process().memory_info().rss
        for count, now, payload in read_log(log):
            leader.append(count, now, True, payload)
            leader.step()
    sizes = ", ".join(f"{kind} {size / leader.events:.2f}" for kind, size in leader.written.items())
    print(f"{leader.seconds / leader.events * 1e9:.0f} ns and {leader.faults / leader.events:.4f} faults an event")
    print(f"bytes an event: {sizes}; memory, with a step's log: {(leader.memory - before) >> 20} MiB")
    if leader.profile:
        pstats.Stats(leader.profile).strip_dirs().sort_stats("cumtime").print_stats(70)


if __name__ == "__main__":
    main()
