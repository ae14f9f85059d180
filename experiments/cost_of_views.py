"""What a sum and two views add to each stage, for each event. See `journal/cost-of-views.md`.

    python experiments/cost_of_views.py

The events are those of `forms_of_counts.py`: one partition's minute of the standard load.
"""

import sys
import tempfile
from pathlib import Path

import numpy as np

sys.path.insert(0, str(Path(__file__).parent.parent))

from experiments.forms_of_counts import EVENTS, MINUTE, SUMS, VIEWS, batches, nanoseconds
from kestrel.archive.tally import count_apart, counted_in, series_of, write_blocks
from kestrel.bench.events import EventSource, Shape
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.slowpath.compaction import Job, compact
from kestrel.storage.store import FileStore

QUIET_EVENTS, QUIET_DAYS = 250_000, 14
"""As thinly spread as the history that `kestrel bench` seeds."""


def quiet_history() -> list[Columns]:
    source, router = EventSource(Shape(advertisers=2000, campaigns=20_000), 1), Router(1)
    times = MINUTE * 60_000 + np.sort(np.random.default_rng(1).integers(0, QUIET_DAYS * 86_400_000, QUIET_EVENTS))
    router.add(source.render(source.draw(times)).body(), array=False)
    return [Columns.from_rows(chunk.rows) for chunk in router.drain()]


def measure(store: FileStore, log: list[Columns], quiet: list[Columns], epoch: Epoch) -> None:
    schedule = [(0, epoch)]

    def fold() -> Counter:
        counter = Counter()
        for columns in log:
            counter.add(columns, schedule)
        return counter

    def replay(events: list[Columns]) -> None:
        counts, _ = count_apart(Counter(), ((each, np.ones(len(each), bool)) for each in events), schedule)
        counts.write(store, 0, schedule)

    tallies = fold().tallies
    print(" fold", nanoseconds(fold), f"{tallies.memory_bytes >> 20} MiB")
    print(" closing", nanoseconds(lambda: counted_in(tallies).write(store, 0, schedule)))
    rows = series_of(tallies)
    blocks = [write_blocks(store, 0, schedule, {"counts": rows.at(rows.minute + each)})[0] for each in range(4)]
    print(" compaction", nanoseconds(lambda: compact(store, Job(tuple(blocks), 0, 2**30)), 4 * EVENTS))
    print(" busy replay", nanoseconds(lambda: replay(log)))
    print(" quiet replay", nanoseconds(lambda: replay(quiet), QUIET_EVENTS))


if __name__ == "__main__":
    events = [*map(Columns.from_rows, batches())], quiet_history()
    with tempfile.TemporaryDirectory() as folder:
        for name, each in {
            "Nothing declared": Epoch(1),
            "A sum and two views": Epoch(1, sums=SUMS, views=VIEWS),
            "A view of nearly unique keys": Epoch(1, views={"each": ("publisher", "server")}),
        }.items():
            print(name)
            measure(FileStore(Path(folder)), *events, each)
