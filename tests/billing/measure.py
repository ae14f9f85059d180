"""What three years of monthly invoices cost one partition: `python -m tests.billing.measure`."""

import random
import statistics
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from kestrel.billing.books import Charge, Heading, Invoice, View, books_of, period_id
from kestrel.billing.charges import price
from kestrel.billing.filing import plan_filing
from kestrel.billing.stored import encode
from kestrel.billing.tariff import read_tariff
from kestrel.timeline.prefix import Books
from kestrel.timeline.records import Book
from kestrel.timeline.timeline import Timeline
from tests.billing.accountant import USD, Accountant
from tests.serving.world import START, World

ADVERTISERS, MONTHS, CAMPAIGNS, MONTH = 2000, 36, 10, 43_200


def milliseconds(work: Callable[[], object]) -> str:
    times = []
    for _ in range(9):
        began = time.perf_counter()
        work()
        times.append(time.perf_counter() - began)
    return f"{1000 * statistics.median(times):.1f} ms"


def describe(label: str, timeline: Timeline) -> None:
    snapshot = timeline.snapshot()
    encoding, loading = milliseconds(timeline.snapshot), milliseconds(lambda: Timeline.restore(snapshot))
    print(f"{label}: {len(snapshot.state):,} bytes, encoded in {encoding}, loaded in {loading}")


def main(folder: Path) -> None:
    world, draw = World(folder, 0), random.Random(0)
    timeline, clerks = world.timeline, [Accountant(world, f"advertiser-{n}") for n in range(ADVERTISERS)]
    tariff = read_tariff(world.store, View.of(timeline, clerks[0].advertiser))
    unfiled = {name: Books(1, dict(books.entries)) for name, books in timeline.books.items()}
    slowest = 0.0
    for month in range(MONTHS):
        start, end = START + month * MONTH, START + (month + 1) * MONTH
        for number, clerk in enumerate(clerks, 1):
            counts = {f"campaign-{n}": (draw.randrange(10**7), draw.randrange(10**5)) for n in range(CAMPAIGNS)}
            charge = Charge(start, end, ((start, end, 1),), price({start: counts}, tariff, 2), {})
            value = encode(Invoice(month + 1, start, end, None, world.now, "USD", "0.00", 0, USD, charge, (), 1, 2))
            key = period_id(0, clerk.advertiser, start, end)
            world.propose(Book(clerk.advertiser, books_of(timeline, clerk.advertiser).version, key, value, start))
            unfiled[clerk.advertiser].entries[key] = value
            if number % 1000 == 0:
                began = time.perf_counter()
                clerk.file()
                slowest = max(slowest, time.perf_counter() - began)
    describe("checkpoint if nothing were filed", replace(timeline, books=unfiled))
    describe("checkpoint", timeline)
    volumes, view = timeline.select("books"), View.of(timeline, "advertiser-7")
    print(f"{len(volumes)} files of {sum(file.size for file in volumes):,} bytes; slowest filing {slowest:.1f} s")
    print("looking for entries to file:", milliseconds(lambda: plan_filing(timeline, 0)))
    print("listing one advertiser's invoices:", milliseconds(lambda: view.invoices(world.store, Heading)))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary:
        main(Path(temporary))
