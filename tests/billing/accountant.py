"""Bills one partition without a cluster, through the real jobs, records and files."""

import json
from collections import Counter
from decimal import Decimal
from typing import Any

import msgspec
from msgspec.structs import replace

from kestrel.billing import charges, documents, ledger
from kestrel.billing.books import SHARED, Invoice, Period, View, books_of, epoch_key, invoice_id
from kestrel.billing.drafting import Drafting, Pricing, book_invoice, book_rates, draft_invoices
from kestrel.billing.filing import file_books, plan_filing, release_blocks
from kestrel.billing.money import Rates
from kestrel.billing.stored import decode, encode
from kestrel.billing.tariff import read_tariff
from kestrel.billing.verifying import recount_billable
from kestrel.counting.epoch import Epoch
from kestrel.timeline.records import Book, Filed
from tests.serving.world import World

USD = Rates("USD", cpm="2500", cpc="0.405")


class Accountant:
    def __init__(self, world: World, advertiser: str = "a1", rates: Rates = USD, start: int | None = None) -> None:
        self.world = world
        self.advertiser = advertiser
        self.set_rates(rates, start)

    @property
    def issued(self) -> list[Invoice]:
        invoices = View.of(self.world.timeline, self.advertiser).invoices(self.world.store, Invoice)
        return sorted(invoices.values(), key=lambda invoice: invoice.number)

    def revision(self, rates: Rates, start: int | None = None) -> Book | None:
        timeline = self.world.timeline
        pricing = Pricing(0, View.of(timeline, self.advertiser), None, timeline.time, True, timeline.floor)
        body = msgspec.to_builtins(rates) | ({} if start is None else {"from": start * 60_000})
        return book_rates(self.world.store, pricing, msgspec.json.encode(body)).record

    def set_rates(self, rates: Rates, start: int | None = None) -> None:
        if record := self.revision(rates, start):
            assert self.world.propose(record)

    def draft(self, period: Period | str) -> tuple[Invoice, Book | None]:
        """The period's own invoice. The record also books those that only adjust."""
        timeline = self.world.timeline
        job = replace(Drafting.of(timeline, 0, self.advertiser, period), archives=timeline.select("archive"))
        job = replace(job, rules={epoch.number: epoch for _, epoch in timeline.schedule})
        booking = book_invoice(self.world.store, job, dry_run=False, shows_author=False)
        for _, epoch in timeline.schedule:
            if epoch.number in booking.unpinned:
                self._write(SHARED, epoch_key(epoch.number), encode(epoch))
        return [*draft_invoices(self.world.store, job)[0].values()][-1], booking.record

    def issue(self, start: int, end: int) -> Invoice:
        invoice, record = self.draft((start, end))
        assert record is None or self.world.propose(record)
        return invoice

    def shown(self, invoice: Invoice) -> dict[str, Any]:
        """As the API gives it."""
        books, name = (
            View.of(self.world.timeline, self.advertiser),
            invoice_id(0, self.advertiser, invoice),
        )
        return dict(json.loads(b"".join(documents.invoice(self.world.store, books, name, invoice, shows_author=False))))

    def prepare_filing(self) -> Filed | None:
        job = plan_filing(self.world.timeline, 0)
        return file_books(self.world.store, job) if job else None

    def file(self) -> None:
        if record := self.prepare_filing():
            assert self.world.propose(record)
        if release := release_blocks(self.world.timeline):
            assert self.world.propose(release)

    def billed(self, start: int) -> Counter[tuple[str, str]]:
        billed: Counter[tuple[str, str]] = Counter()
        for invoice in self.issued:
            for charge in (invoice.charge, *invoice.adjustments):
                for line in charge.lines if charge.start == start else ():
                    billed[line.campaign, "impressions"] += line.impressions
                    billed[line.campaign, "clicks"] += line.clicks
        return billed

    def paid(self, start: int) -> Decimal:
        every = [charge for invoice in self.issued for charge in (invoice.charge, *invoice.adjustments)]
        return sum((Decimal(line.amount) for each in every if each.start == start for line in each.lines), Decimal())

    def differences(self, invoice: Invoice) -> list[ledger.Difference]:
        """Of the charges whose raw records are still there."""
        world, found = self.world, []
        shared, files = View.of(world.timeline, SHARED), world.timeline.select("archive")
        tariff = read_tariff(world.store, View.of(world.timeline, self.advertiser))
        for charge in charges.charges_of(invoice):
            if charge.start < world.timeline.floor:
                continue
            counts: dict[int, dict[str, tuple[int, int]]] = {}
            for start, end, number in charge.epochs:
                epoch = decode(shared.get(world.store, epoch_key(number)) or b"", Epoch)
                basis = self.advertiser, start, end, epoch, invoice.position, tariff.starts(*charge.period)
                ledger.add_to(counts, recount_billable(world.store, world.settings, files, *basis))
            found += ledger.differences(invoice, charge, tariff, self.issued, counts)
        return found

    def _write(self, advertiser: str, key: str, value: bytes) -> None:
        assert self.world.propose(Book(advertiser, books_of(self.world.timeline, advertiser).version, key, value))
