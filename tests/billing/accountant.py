"""Bills one partition without a cluster, through the real jobs, records and files."""

from collections import Counter

from kestrel.billing import ledger
from kestrel.billing.books import SHARED, Invoice, Period, View, books_of, epoch_key
from kestrel.billing.filing import file_books, plan_filing
from kestrel.billing.jobs import Draft, Drafting, read_invoices, recount_billable, write_invoice
from kestrel.billing.money import RATES_KEY, Rates
from kestrel.billing.stored import decode, encode
from kestrel.counting.epoch import Epoch
from kestrel.timeline.records import Book, Filed
from tests.serving.world import World

USD = Rates("USD", cpm="2500", cpc="0.405")


class Accountant:
    def __init__(self, world: World, advertiser: str = "a1") -> None:
        self.world = world
        self.advertiser = advertiser

    @property
    def issued(self) -> list[Invoice]:
        invoices = read_invoices(self.world.shelf, View.of(self.world.timeline, self.advertiser), Invoice)
        return sorted(invoices.values(), key=lambda invoice: invoice.number)

    def set_rates(self, rates: Rates) -> None:
        self._write(self.advertiser, RATES_KEY, encode(rates))

    def draft(self, period: Period | str) -> tuple[Draft, Book]:
        timeline = self.world.timeline
        job = Drafting.of(timeline, 0, self.advertiser, period)
        draft = write_invoice(self.world.shelf, job)
        for _, epoch in timeline.schedule:
            if epoch.number in draft.unpinned:
                self._write(SHARED, epoch_key(epoch.number), encode(epoch))
        return draft, Book(self.advertiser, job.books.version, draft.key, draft.value, draft.start)

    def issue(self, start: int, end: int, rates: Rates = USD) -> Invoice:
        self.set_rates(rates)
        draft, record = self.draft((start, end))
        assert draft.start is None or self.world.propose(record)
        return decode(draft.value, Invoice)

    def prepare_filing(self) -> Filed | None:
        job = plan_filing(self.world.timeline, 0)
        return file_books(self.world.shelf, job) if job else None

    def file(self) -> None:
        if record := self.prepare_filing():
            assert self.world.propose(record)

    def billed(self, start: int) -> Counter[tuple[str, str]]:
        billed: Counter[tuple[str, str]] = Counter()
        for invoice in self.issued:
            for charge in (invoice.charge, *invoice.adjustments):
                for line in charge.lines if charge.start == start else ():
                    billed[line.campaign, "impressions"] += line.impressions
                    billed[line.campaign, "clicks"] += line.clicks
        return billed

    def differences(self, invoice: Invoice) -> list[ledger.Difference]:
        """Of the charges whose raw records are still there."""
        world, found = self.world, []
        shared, files = View.of(world.timeline, SHARED), world.timeline.select("archive")
        for charge in (invoice.charge, *invoice.adjustments):
            if charge.start < world.timeline.floor:
                continue
            counts: dict[str, tuple[int, int]] = {}
            for start, end, number in charge.epochs:
                epoch = decode(shared.get(world.shelf, epoch_key(number)) or b"", Epoch)
                basis = self.advertiser, start, end, epoch, invoice.position
                ledger.add_to(counts, recount_billable(world.shelf, world.settings, files, *basis).items())
            found += ledger.differences(invoice, charge, self.issued, counts)
        return found

    def _write(self, advertiser: str, key: str, value: bytes) -> None:
        assert self.world.propose(Book(advertiser, books_of(self.world.timeline, advertiser).version, key, value))
