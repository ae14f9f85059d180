"""Compares forms of counts that can hold added types, sums and views. See `journal/form-of-counts.md`.

    python experiments/forms_of_counts.py

It counts one partition's minute of the standard load, with a sum and two views, in batches as the fast path gets them.
"""

import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

sys.path.insert(0, str(Path(__file__).parent.parent))

import benchmarks.measures  # noqa: F401  It gives events their further fields.
from kestrel.archive.block import write_block
from kestrel.archive.series import Series
from kestrel.archive.tally import series_of
from kestrel.bench.events import EventSource, Shape
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Router
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.storage.store import FileStore

EVENTS, BATCH, MINUTE = 4_000_000, 3333, 30_000_000
SUMS, VIEWS = {"impression": "price"}, {"geo": ("country", "device"), "ads": ("creative",)}


def batches() -> list[bytes]:
    source, router, found = EventSource(Shape(advertisers=2000, campaigns=20_000), 1), Router(1), []
    for _ in range(EVENTS // BATCH):
        router.add(source.render(source.draw(np.full(BATCH, MINUTE * 60_000))).body(), array=False)
        found.append(router.drain()[0].rows)
    return found


def nanoseconds(work: Callable[[], object], events: int = EVENTS) -> str:
    """Of CPU time for each event, in three runs."""
    times = []
    for _ in range(3):
        began = time.process_time()
        work()
        times.append(f"{(time.process_time() - began) / events * 1e9:.0f}")
    return " / ".join(times) + " ns"


def counted(log: list[bytes], epoch: Epoch) -> Counter:
    counter = Counter()
    for rows in log:
        counter.add(Columns.from_rows(rows), [(0, epoch)])
    return counter


def grouped_by_arrow(log: list[bytes]) -> None:
    """No native code: Arrow parses decimals and groups each batch. It still lacks the adding up of the batches."""
    for events in map(Columns.from_rows, log):
        columns = {name: events.text(name).to_arrow() for name in ("advertiser", "campaign")}
        columns |= {name: events.text("extra").member(name).to_arrow() for name in ("country", "device", "creative")}
        price = pc.cast(events.text("extra").member("price").to_arrow(), pa.decimal128(38, 6))
        table = pa.table(columns | {"minute": events.minute, "click": events.click, "price": price})
        for fields in ("campaign",), *VIEWS.values():
            groups = table.group_by(["advertiser", "minute", "click", *fields], use_threads=False)
            groups.aggregate([("price", "sum"), ([], "count_all")])


def wide(rows: Series, columns: int) -> Series:
    """One row for each campaign or key, with the measures of its spaces side by side, and zeros up to that width."""
    parts, places = [], dict[tuple[str, str], int]()
    for space, own in rows.by_space():
        first = 4 * places.setdefault((space.type, space.part), len(places))
        keys = [space.view.encode() + b"/" + key for key in own.keys]
        parts.append(Series(keys, own.key, own.minute, np.pad(own.values, ((first, columns - first - 4), (0, 0)))))
    return Series.merge(parts, np.add)


def report(name: str, rows: Series, store: FileStore) -> None:
    (block,) = write_block(store, 0, 1, {"counts": [rows]})
    minutes = [rows.at(rows.minute + later) for later in range(4)]
    print(f"{name}: {len(rows):,} rows, {rows.values.nbytes / 1e6:.0f} MB of measures, block {block.size / 1e6:.2f} MB")
    print("  writing the block:", nanoseconds(lambda: write_block(store, 0, 1, {"counts": [rows]})))
    print("  merging four minutes:", nanoseconds(lambda: Series.merge(minutes, np.add), 4 * EVENTS))


def main() -> None:
    log = batches()
    epochs = {
        "nothing": Epoch(1),
        "a sum": Epoch(1, sums=SUMS),
        "a sum and two views": Epoch(1, sums=SUMS, views=VIEWS),
    }
    for name, epoch in epochs.items():
        memory = (counter := counted(log, epoch)).memory_bytes / 1e6
        print(f"unpacking and counting {name}: {nanoseconds(lambda e=epoch: counted(log, e))}, {memory:.0f} MB")
        print("  exporting:", nanoseconds(lambda c=counter: series_of(c.tallies)))
    print("unpacking and grouping by Arrow:", nanoseconds(lambda: grouped_by_arrow(log[:200]), 200 * BATCH))
    with tempfile.TemporaryDirectory() as folder:
        store, plain, rows = (
            FileStore(Path(folder)),
            series_of(counted(log, Epoch(1)).tallies),
            series_of(counter.tallies),
        )
        report("spaces, nothing declared", plain, store)
        report("one fixed vector for 16 types, nothing declared", wide(plain, 96), store)
        report("spaces", rows, store)
        report("a vector of the declared measures", wide(rows, 8), store)
        report("one fixed vector for 16 types", wide(rows, 96), store)


if __name__ == "__main__":
    main()
