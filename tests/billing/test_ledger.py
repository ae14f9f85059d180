"""Invoices drafted from a real timeline and real blocks, through seeded amendments, replays and rollbacks."""

from collections import Counter
from decimal import Decimal
from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing import ledger
from kestrel.billing.books import Heading, Invoice, Line, books_of, invoice_id, invoices_in
from kestrel.billing.clerk import recount_billable, write_invoice
from kestrel.billing.money import Rates
from kestrel.billing.stored import decode
from kestrel.counting.epoch import Epoch
from kestrel.errors import Conflict, Expired
from kestrel.serving.windows import visible_blocks
from kestrel.timeline.records import Book
from kestrel.times import parse_minute
from tests.serving.world import HISTORY, START, World

USD = Rates("USD", cpm="2500", cpc="0.405")


class Clerk:
    def __init__(self, world: World) -> None:
        self.world = world
        self.epochs: dict[int, Epoch] = {}

    @property
    def issued(self) -> list[Invoice]:
        return list(invoices_in(books_of(self.world.timeline, "a1").entries, Invoice).values())

    def issue(self, start: int, end: int, rates: Rates = USD) -> Invoice:
        timeline = self.world.timeline
        books, blocks = books_of(timeline, "a1"), visible_blocks(timeline, *self.world.span)
        ledger.check_billable(timeline, (start, end), invoices_in(books.entries, Heading))
        value = write_invoice(self.world.shelf, timeline, blocks, "a1", books.entries, (start, end), None, rates)
        assert self.world.propose(Book("a1", books.version, invoice_id(0, "a1", start, end), value))
        self.epochs |= {epoch.number: epoch for _, epoch in timeline.schedule}
        return decode(value, Invoice)

    def differences(self, invoice: Invoice) -> list[ledger.Difference]:
        world, found = self.world, []
        for charge in (invoice.charge, *invoice.adjustments):
            counts: dict[str, tuple[int, int]] = {}
            for start, end, number in charge.epochs:
                basis = start, end, self.epochs[number], invoice.position
                files = world.timeline.select("archive")
                ledger.add_to(counts, recount_billable(world.shelf, world.settings, files, "a1", *basis).items())
            found += ledger.differences(invoice, charge, self.issued, counts)
        return found


@pytest.mark.parametrize("seed", range(8))
def test_all_that_was_billed_for_a_period_equals_its_exact_count(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed)
    clerk, billed_until, frozen = Clerk(world), START - HISTORY, []
    for _ in range(12):
        for _ in range(25):
            world.act()
        if billed_until >= world.timeline.exact_until:
            continue
        end = world.random.randint(billed_until + 1, world.timeline.exact_until)
        frozen.append(clerk.issue(billed_until, end, replace(USD, cpc=f"0.{world.random.randint(1, 999)}")))
        billed_until = end + world.random.randint(0, 1)
        assert clerk.issued == frozen

        charges = [charge for invoice in frozen for charge in (invoice.charge, *invoice.adjustments)]
        for invoice in frozen:
            billed: Counter[tuple[str, str]] = Counter()
            for line in (line for charge in charges if charge.start == invoice.start for line in charge.lines):
                billed.update(
                    {(line.campaign, "impressions"): line.impressions, (line.campaign, "clicks"): line.clicks}
                )
                price = line.impressions * Decimal("2.5") + line.clicks * Decimal(invoice.rates.cpc)
                assert Decimal(line.amount) == round(price, 2)
            exact = world.expected("a1", invoice.start, invoice.end)
            assert billed == Counter(
                {(name, kind): exact[name][kind] for name in exact for kind in ("impressions", "clicks")}
            )
        assert Decimal(frozen[-1].total) == sum(
            Decimal(line.amount) for charge in (frozen[-1].charge, *frozen[-1].adjustments) for line in charge.lines
        )
    assert any(invoice.adjustments for invoice in frozen)
    assert [clerk.differences(invoice) for invoice in frozen] == [[]] * len(frozen)


def busy_world(folder: Path, retention_minutes: int = 100_000) -> World:
    world = World(folder, 0, retention_minutes)
    amend(world)
    return world


def amend(world: World) -> None:
    for _ in range(60):
        world.send()
    world.settle()


def test_verifying_finds_a_wrong_count_and_a_wrong_amount(tmp_path: Path) -> None:
    clerk = Clerk(busy_world(tmp_path))
    invoice = clerk.issue(START - HISTORY, START)
    first, *rest = invoice.charge.lines
    for lines in (rest, [replace(first, amount="0.01"), *rest], [first, *rest, Line("ghost", 1, 0, "2.50")]):
        assert len(clerk.differences(replace(invoice, charge=replace(invoice.charge, lines=tuple(lines))))) == 1


def test_periods_that_overlap_or_are_not_exact_are_refused(tmp_path: Path) -> None:
    clerk = Clerk(busy_world(tmp_path))
    clerk.issue(START - 10, START)
    with pytest.raises(Conflict, match="overlaps"):
        clerk.issue(START - 1, START + 1)
    with pytest.raises(Conflict, match="not wholly exact"):
        clerk.issue(START, clerk.world.timeline.exact_until + 1)


def test_an_expired_period_is_never_credited_back(tmp_path: Path) -> None:
    world = busy_world(tmp_path, retention_minutes=40)
    clerk = Clerk(world)
    assert clerk.issue(START - HISTORY, START).charge.lines
    while world.timeline.floor <= START:
        world.settle()
        world.expire()
        until = world.timeline.exact_until
        assert clerk.issue(until - 1, until).adjustments == ()
    with pytest.raises(Expired):
        clerk.issue(START - 50, START - 40)


def test_an_adjustment_is_never_added_to_another_currency(tmp_path: Path) -> None:
    clerk = Clerk(busy_world(tmp_path))
    clerk.issue(START - HISTORY, START - 1)
    amend(clerk.world)
    with pytest.raises(Conflict, match="adjustment in USD"):
        clerk.issue(START, START + 1, Rates("EUR"))
    assert clerk.issue(START - 1, START).adjustments
    assert clerk.issue(START, START + 1, Rates("EUR")).currency == "EUR"


def test_months_stay_contiguous_when_the_zone_changes() -> None:
    october = ledger.period_of_month("2026-10", Rates("USD", "Asia/Tokyo"), [])
    issued = [Heading(1, *october, "2026-10", 0, "USD", "0.00")]
    assert ledger.period_of_month("2026-10", USD, issued) == october
    assert ledger.period_of_month("2026-11", USD, issued) == (october[1], parse_minute("2026-12-01T00:00:00Z"))
    assert ledger.period_of_month("2026-09", USD, issued) == (parse_minute("2026-09-01T00:00:00Z"), october[0])
