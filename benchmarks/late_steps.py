"""What a step costs when some of its events are late, in a partition of 300,000 events a second.

    python -m benchmarks.late_steps FOLDER [--shares 0 0.01 0.1 1] [--profile]

The first run writes a history of four minutes to the folder, which takes 4 GB. Every run then takes a closing, and
for each share a few full steps from there. One late event in a hundred is a resend of an archived one.
The dedup window is two minutes, so that late events reach ids that the fold has forgotten, as in a long history.
Versions agree if they print the same checksums.
"""

import argparse
import cProfile
import os
import pickle
import pstats
import shutil
import sys
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from unittest.mock import patch

import numpy as np
import xxhash
from msgspec.structs import replace

from benchmarks import steps
from benchmarks.steps import FROM_ONE_SERVER, START_MS, TURN_MS, Leader
from kestrel.archive import index
from kestrel.archive.frames import file_name
from kestrel.archive.parquet import GroupReader
from kestrel.bench.events import SERVERS, EventSource, Lines, Shape
from kestrel.counting.decode import Router
from kestrel.fastpath.state import State
from kestrel.settings import MINUTE_MS
from kestrel.workers.memory import keep_freed_memory

steps.SETTINGS = SETTINGS = replace(steps.SETTINGS, dedup_window_ms=2 * MINUTE_MS)
TURN_EVENTS, MINUTES, MEASURED_MS = 15_000, 4, 10_500
CLOSING_MS = START_MS + MINUTES * MINUTE_MS + SETTINGS.lateness_ms
HISTORY_MS, WARM_MS = CLOSING_MS - 5000, CLOSING_MS + 5200
RESENT = 0.01


def turns(start: int, end: int, late: int = 0) -> Iterator[tuple[int, bytes]]:
    """Each turn's time and rows. Its `late` events are a minute old, and the first of those repeat that turn's."""
    source, router = EventSource(Shape(advertisers=2000, campaigns=20_000), seed=1), Router(1)

    def draw(now: int, ages: np.ndarray) -> Lines:
        source.rng = random = np.random.default_rng(now)
        servers = random.integers(0, SERVERS, TURN_EVENTS // FROM_ONE_SERVER).repeat(FROM_ONE_SERVER)
        return source.render(source.draw(now - ages - random.integers(0, 250, TURN_EVENTS), servers))

    for now in range(start, end, TURN_MS):
        if resent := int(late * RESENT):
            router.add(bytes(draw(now - MINUTE_MS, np.zeros(TURN_EVENTS, int)).body(0, resent)), array=False)
        router.add(bytes(draw(now, (np.arange(TURN_EVENTS) < late) * MINUTE_MS).body(resent)), array=False)
        yield now, b"".join(chunk.rows for chunk in router.drain())


def feed(leader: Leader, some: Iterable[tuple[int, bytes]]) -> None:
    for now, rows in some:
        leader.append(TURN_EVENTS, now, True, rows)
        leader.step()


def write_history(folder: Path) -> None:
    feed(leader := Leader(str(folder / "files"), None), turns(START_MS, HISTORY_MS))
    (folder / "timeline").write_bytes(pickle.dumps((leader.state.snapshot(), leader.tail)))


def measure(leader: Leader, share: float) -> None:
    before, known = leader.timeline.archived, set(leader.timeline.files)
    leader.seconds, leader.events, steps_taken = 0.0, 0, 0
    with (
        patch.object(index, "probe", side_effect=index.probe) as probe,
        patch.object(GroupReader, "column", autospec=True, side_effect=GroupReader.column) as column,
    ):
        probes = keys = columns = 0
        for turn in turns(WARM_MS, WARM_MS + MEASURED_MS, int(share * TURN_EVENTS)):
            feed(leader, [turn])
            steps_taken += before < (before := leader.timeline.archived)
            probes, keys = probes + probe.call_count, keys + sum(len(call.args[2]) for call in probe.call_args_list)
            columns += sum(file_name(call.args[0]._path) in known for call in column.call_args_list)
            probe.reset_mock(), column.reset_mock()
    written = sorted(
        (file for file in leader.timeline.files.values() if file.name not in known), key=lambda f: f.version
    )
    checksum = xxhash.xxh32(b"".join(leader.store.path(file.name).read_bytes() for file in written)).hexdigest()
    print(
        f"{share:4.0%} late: {leader.seconds / leader.events * 1e9:5.0f} ns an event. In each of {steps_taken} steps:",
        f"{probes // steps_taken} filters probed for {keys // steps_taken} keys,",
        f"{columns // steps_taken} columns read. Checksum {checksum}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path, help="keeps the history, for further runs")
    parser.add_argument("--shares", type=float, nargs="*", default=[0, 0.01, 0.1, 1], help="of events that are late")
    parser.add_argument("--profile", action="store_true", help="also list the dearest functions")
    options = parser.parse_args()
    keep_freed_memory()
    if not (options.folder / "timeline").exists():
        write_history(options.folder)
    with tempfile.TemporaryDirectory(dir=options.folder) as folder:
        shutil.copytree(options.folder / "files", folder, copy_function=os.link, dirs_exist_ok=True)
        leader, (snapshot, tail) = Leader(folder, None), pickle.loads((options.folder / "timeline").read_bytes())
        leader.state, leader.tail = State(SETTINGS, snapshot), tail
        leader.timeline = leader.state.timeline
        for entry in tail:
            leader.state.apply(entry)
        feed(leader, turns(HISTORY_MS, WARM_MS))
        for share in options.shares:
            if os.fork() == 0:  # Each share begins with the same fold.
                leader.profile = cProfile.Profile(time.thread_time) if options.profile else None
                measure(leader, share)
                if leader.profile:
                    pstats.Stats(leader.profile).strip_dirs().sort_stats("cumtime").print_stats(60)
                sys.stdout.flush()
                os._exit(0)
            os.wait()


if __name__ == "__main__":
    main()
