"""Times what one partition's log entries cost its replicas and its steps: `python benchmarks/entries.py --help`."""

import argparse
import cProfile
import pstats
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

import msgspec
import numpy as np

from kestrel.bench.events import EventSource, Shape
from kestrel.bench.rules import LIVE
from kestrel.counting.decode import Router
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.fold import Fold
from kestrel.fastpath.state import State
from kestrel.log.entry import Entry
from kestrel.settings import Settings
from kestrel.slowpath.step import Step, run_step
from kestrel.storage.store import FileStore
from kestrel.storage.wal import Located
from kestrel.workers.memory import keep_freed_memory

START_MS = 1_800_000_000_000
RATE = 400_000 // 6
STEP_EVENTS = 500_000
SETTINGS = Settings(partitions=1)
SCHEDULE = [(0, Epoch(1, msgspec.convert(LIVE.document(), Rules)))]


def make_entries(options: argparse.Namespace) -> Iterator[Entry]:
    source, router = EventSource(Shape(advertisers=2000, campaigns=20_000), seed=1), Router(1)
    size, random = RATE * options.turn // 1000 // options.gateways, np.random.default_rng(1)
    count = size * options.gateways
    for first in range(0, options.events, count):
        now, batches = START_MS + first * 1000 // RATE, []
        lines = source.render(source.draw(now - random.integers(0, 250, count)))
        for at in range(0, count, size):
            router.add(bytes(lines.body(at, at + size)), array=False)
            batches += [chunk.rows for chunk in router.drain()]
        yield Entry(first + 1, count, now, True, b"".join(batches))


def fold(entries: list[Entry], evict: int, at_once: int = 1, folds: bool = True) -> float:
    state, other_work, seconds = State(SETTINGS, None), np.zeros(evict << 20, np.uint8), 0.0
    state.timeline.schedule = SCHEDULE
    if folds:
        state.fold = Fold(SETTINGS)
        state.fold.ids.expect(entries[-1].last)
    for at in range(0, len(entries), at_once):
        other_work += 1
        began = time.thread_time()
        for group in state.groups(entries[at : at + at_once]) if at_once > 1 else [entries[at : at + 1]]:
            state.apply(*group)
        seconds += time.thread_time() - began
    return seconds


def steps(entries: list[Entry], evict: int) -> float:
    closed, each = SETTINGS.closed_until(START_MS), STEP_EVENTS // entries[0].count
    with tempfile.TemporaryDirectory() as folder:
        store, began = FileStore(Path(folder)), time.thread_time()
        for some in (entries[at : at + each] for at in range(0, len(entries), each)):
            located = Located(unwritten=[(e.position, e.count, e.time, e.events, bytes(e.payload)) for e in some])
            scope = some[0].position - 1, some[-1].last, some[-1].time, closed, closed
            run_step(store, Step(0, SETTINGS, *scope, 0, SCHEDULE, (), located))
        return time.thread_time() - began


STAGES: dict[str, Callable[[list[Entry], int], float]] = {
    "leader": fold,
    "standby": partial(fold, at_once=6),
    "follower": partial(fold, at_once=6, folds=False),
    "steps": steps,
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("stages", nargs="+", choices=STAGES)
    parser.add_argument("--events", type=int, default=2_000_000, help="events in all")
    parser.add_argument("--turn", type=int, default=25, help="milliseconds of the standard load in an entry")
    parser.add_argument("--gateways", type=int, default=6, help="batches in an entry")
    parser.add_argument("--evict", type=int, default=64, help="MiB to overwrite before each entry, to cool the caches")
    parser.add_argument("--repeats", type=int, default=3, help="the best of this many is given")
    parser.add_argument("--profile", action="store_true", help="count Python calls, and list the dearest")
    options = parser.parse_args()
    keep_freed_memory()
    entries = list(make_entries(options))
    for name in options.stages:
        seconds = min(STAGES[name](entries, options.evict) for _ in range(options.repeats))
        print(f"{name}: {seconds / entries[-1].last * 1e9:.0f} ns an event, {seconds / len(entries) * 1e6:.0f} µs each")
        if options.profile:
            (profile := cProfile.Profile()).runcall(STAGES[name], entries, options.evict)
            print(f"{sum(each.callcount for each in profile.getstats()) / len(entries):.0f} calls an entry")
            pstats.Stats(profile).strip_dirs().sort_stats("tottime").print_stats(35)


if __name__ == "__main__":
    main()
