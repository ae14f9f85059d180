"""Invoices drafted from a real timeline and real blocks, through seeded amendments, replays, rollbacks and expiry."""

from collections import Counter, defaultdict
from decimal import Decimal
from fractions import Fraction
from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing import filing, ledger
from kestrel.billing.books import Heading, Invoice, Line
from kestrel.billing.money import CampaignRates, Rates
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Conflict, Expired
from kestrel.settings import MINUTE_MS
from kestrel.timeline.records import Activate, BeginEpoch, Expire
from kestrel.timeline.timeline import Timeline
from kestrel.times import parse_minute
from tests.billing.accountant import USD, Accountant
from tests.serving.world import ADVERTISERS, HISTORY, START, World

EUR = Rates("EUR", cpc="1")
Tally = Counter[tuple[str, str]]


class Truth:
    """A naive count of every minute. It notes a minute's count as it expires, and keeps that for ever."""

    def __init__(self, world: World) -> None:
        self._world = world
        self._until = START - HISTORY
        self._expired: dict[tuple[str, int], Tally] = {}
        self._before = replace(world.timeline, schedule=list(world.timeline.schedule))
        world.observers.append(self._follow)

    def count(self, advertiser: str, start: int, end: int) -> Tally:
        expired = (self._expired[advertiser, minute] for minute in range(start, min(end, self._until)))
        return sum(expired, self._count(advertiser, max(start, self._until), end))

    def _follow(self, record: object, _: int) -> None:
        timeline = self._world.timeline
        if isinstance(record, Expire):
            # The schedule from before the record, so that one that was cut too early shows.
            schedule, timeline.schedule = timeline.schedule, self._before.schedule
            for minute in range(self._until, record.floor):
                self._expired |= {(name, minute): self._count(name, minute, minute + 1) for name in ADVERTISERS}
            self._until, timeline.schedule = max(self._until, record.floor), schedule
        self._before.schedule = list(timeline.schedule)

    def _count(self, advertiser: str, start: int, end: int) -> Tally:
        exact = self._world.expected(advertiser, start, end)
        return Counter({(name, kind): exact[name][kind] for name in exact for kind in ("impressions", "clicks")})


class Prices:
    """The rates of each minute as the manual describes them, and a naive bill in fractions."""

    def __init__(self, first: Rates = USD) -> None:
        self.changes = {0: first}

    def bill(self, truth: Truth, advertiser: str, start: int, end: int) -> Fraction:
        lines: dict[tuple[str, Fraction, Fraction], Fraction] = defaultdict(Fraction)
        for minute in range(start, end):
            rates = self.changes[max(first for first in self.changes if first <= minute)]
            for (campaign, kind), count in truth.count(advertiser, minute, minute + 1).items():
                own = rates.campaigns.get(campaign, CampaignRates())
                cpm, cpc = Fraction(own.cpm or rates.cpm), Fraction(own.cpc or rates.cpc)
                lines[campaign, cpm, cpc] += count * (cpc if kind == "clicks" else cpm / 1000)
        return sum((round(amount, 2) for amount in lines.values()), Fraction())


def check_books(clerk: Accountant, truth: Truth, prices: Prices | None = None) -> None:
    issued = clerk.issued
    for invoice in issued:
        assert clerk.billed(invoice.start) == truth.count(clerk.advertiser, *invoice.period)
        assert clerk.paid(invoice.start) == (prices or Prices()).bill(truth, clerk.advertiser, *invoice.period)
    charges = issued[-1].charge, *issued[-1].adjustments
    assert all(line.causes for charge in charges[1:] for line in charge.lines)
    assert Decimal(issued[-1].total) == sum(Decimal(line.amount) for charge in charges for line in charge.lines)


def change_prices(clerk: Accountant, prices: Prices, tz: str = "UTC") -> None:
    """From the next minute, from the minute of another change, or from any other, past or future."""
    draw, floor, now = clerk.world.random, clerk.world.timeline.floor, clerk.world.now // MINUTE_MS
    cpm, cpc, own = draw.choice(("2.50", "2.5", "7", "1234.5")), *(f"0.{draw.randint(1, 999):03}" for _ in range(2))
    rates = Rates("USD", tz, cpm=cpm, cpc=draw.choice(("0.405", cpc)), campaigns={"c2": CampaignRates(cpc=own)})
    anywhere, again = draw.randint(max(floor, START - HISTORY), now + 5), max(floor, draw.choice([*prices.changes]))
    start = draw.choice((None, anywhere, anywhere, again))
    clerk.set_rates(rates, start)
    prices.changes[now + 1 if start is None else start] = rates


@pytest.mark.parametrize("seed", range(8))
@pytest.mark.parametrize("retention", [100_000, 25, 10])
def test_all_that_was_billed_for_a_period_equals_its_exact_counts_at_its_dated_prices(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, retention: int, seed: int
) -> None:
    """One advertiser is billed in every round, one now and then, and one only at the start and the end."""
    monkeypatch.setattr(filing, "UNFILED_BYTES", 600)
    monkeypatch.setattr("kestrel.billing.periods._PARTS_IN_READ", 5)
    world = World(tmp_path, seed, retention)
    truth, timeline, draw = Truth(world), world.timeline, world.random
    clerks = [Accountant(world, advertiser) for advertiser in ADVERTISERS]
    prices = {advertiser: Prices() for advertiser in ADVERTISERS}
    frozen: dict[str, list[Invoice]] = {advertiser: [] for advertiser in ADVERTISERS}
    pending, late_adjustments, rounds = None, 0, 15
    for turn in range(rounds):
        for _ in range(25):
            world.act()
            if draw.random() < 0.15:
                clerk = draw.choice(clerks)
                change_prices(clerk, prices[clerk.advertiser])
        if turn % 3 == 2:
            world.settle()
            world.expire()
        for clerk, chance in zip(clerks, (1, 0.3, turn in (2, rounds - 1)), strict=True):
            invoices = frozen[clerk.advertiser]
            start = max(invoices[-1].end + draw.randint(0, 1) if invoices else START - HISTORY, timeline.floor)
            if start >= timeline.exact_until or draw.random() >= chance:
                continue
            invoices.append(clerk.issue(start, draw.randint(start + 1, timeline.exact_until)))
            late_adjustments += sum(charge.start < timeline.floor for charge in invoices[-1].adjustments)
            assert clerk.issued == invoices
            check_books(clerk, truth, prices[clerk.advertiser])
            assert clerk.differences(invoices[-1]) == []
        # A filing is proposed a round after it was computed, so invoices and expiry come in between.
        assert pending is None or world.propose(pending)
        pending = clerks[0].prepare_filing() if draw.random() < 0.7 else None
    assert any(invoice.adjustments for invoice in frozen["a1"])
    assert late_adjustments or retention == 100_000
    assert not any(clerk.differences(invoice) for clerk in clerks for invoice in frozen[clerk.advertiser])
    assert Timeline.restore(timeline.snapshot()) == timeline


def busy_world(folder: Path, retention_minutes: int = 100_000) -> World:
    world = World(folder, 0, retention_minutes)
    amend(world)
    return world


def amend(world: World) -> None:
    for _ in range(60):
        world.send()
    world.settle()


def test_verifying_finds_a_wrong_count_and_a_wrong_amount(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path))
    invoice = clerk.issue(START - HISTORY, START)
    first, *rest = invoice.charge.lines
    for lines in (rest, [replace(first, amount="0.01"), *rest], [first, *rest, Line("ghost", 1, 0, "2.50")]):
        assert len(clerk.differences(replace(invoice, charge=replace(invoice.charge, lines=tuple(lines))))) == 1


def test_periods_that_overlap_or_are_not_exact_are_refused(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path))
    clerk.issue(START - 10, START)
    with pytest.raises(Conflict, match="overlaps"):
        clerk.issue(START - 1, START + 1)
    with pytest.raises(Conflict, match="not wholly exact"):
        clerk.issue(START, clerk.world.timeline.exact_until + 1)


def age(clerk: Accountant, floor: int) -> None:
    world = clerk.world
    while world.timeline.floor < floor:
        world.settle()
        world.expire()
        clerk.file()
        world.compact()


def test_a_replay_of_a_partly_expired_period_is_credited_however_late(tmp_path: Path) -> None:
    world = busy_world(tmp_path, retention_minutes=40)
    clerk, timeline, truth = Accountant(world), world.timeline, Truth(world)
    first = clerk.issue(START - HISTORY, START + 1)
    age(clerk, START - 20)
    assert first.start < timeline.floor < first.end
    assert world.propose(BeginEpoch(Epoch(2, Rules(block_publishers=("p1", "p2", "p3"))), timeline.floor))
    assert world.propose(Activate(2))  # Otherwise the world may cancel it.
    world.settle()
    age(clerk, START + 100)
    assert (timeline.select("block"), timeline.select("archive"), len(timeline.schedule)) == ([], [], 1)

    until = timeline.exact_until
    (credit,) = clerk.issue(until - 2, until - 1).adjustments
    assert all(Decimal(line.amount) < 0 for line in credit.lines)
    assert clerk.billed(first.start).total() > 0
    check_books(clerk, truth)
    assert clerk.issue(until - 1, until).adjustments == ()
    assert clerk.issue(first.start, first.end) == first
    with pytest.raises(Expired):
        clerk.issue(START - 50, START - 40)


def test_an_invoice_is_not_booked_if_its_period_expired_while_it_was_drafted(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path, retention_minutes=40))
    _, record = clerk.draft((START - HISTORY, START))
    age(clerk, START - 20)
    assert not clerk.world.propose(record)


def test_counts_that_change_while_an_invoice_is_drafted_go_on_the_next(tmp_path: Path) -> None:
    world = busy_world(tmp_path)
    clerk, truth = Accountant(world), Truth(world)
    draft, record = clerk.draft((START - HISTORY, START))
    assert world.propose(BeginEpoch(Epoch(2, Rules(block_publishers=("p1",))), START - HISTORY))
    assert world.propose(Activate(2))
    amend(world)
    world.compact()
    assert world.propose(record)
    assert not world.propose(record)
    assert clerk.differences(draft) == []
    assert clerk.issue(START, START + 1).adjustments
    check_books(clerk, truth)


def test_a_draft_is_void_after_new_rates_or_another_invoice(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path))
    _, record = clerk.draft((START - 10, START))
    clerk.set_rates(EUR)
    assert not clerk.world.propose(record)
    one, other = (clerk.draft(period)[1] for period in [(START - 10, START), (START - 5, START + 1)])
    assert clerk.world.propose(one)
    assert not clerk.world.propose(other)


def test_the_checkpoint_and_the_files_do_not_grow_with_the_invoices(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(filing, "UNFILED_BYTES", 1)
    clerk = Accountant(busy_world(tmp_path))
    timeline = clerk.world.timeline
    before = len(timeline.snapshot().state)
    for start in range(START - 200, START):
        clerk.issue(start, start + 1)
        clerk.file()
    assert len(clerk.issued) == 200
    assert len(timeline.select("books")) <= 8
    assert len(timeline.snapshot().state) < before + 1000


def test_adjustments_in_each_old_currency_get_an_invoice_of_their_own(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(filing, "UNFILED_BYTES", 1)
    world = busy_world(tmp_path)
    clerk, truth = Accountant(world), Truth(world)
    clerk.set_rates(EUR, START - 15)
    clerk.set_rates(Rates("JPY", cpc="10.5"), START)
    dollars, euros = clerk.issue(START - HISTORY, START - 15), clerk.issue(START - 15, START)
    amend(world)
    yen = clerk.issue(START, START + 1)
    clerk.file()
    _, _, *others, last = clerk.issued
    assert (last, yen.currency, yen.adjustments) == (yen, "JPY", ())
    corrected = [(each.currency, each.charge.lines, [charge.period for charge in each.adjustments]) for each in others]
    assert corrected == [("EUR", (), [euros.period]), ("USD", (), [dollars.period])]
    assert [other[1:] for other in yen.other_currencies] == [(each.currency, each.total) for each in others]
    assert not any(map(clerk.differences, clerk.issued))
    assert all(clerk.billed(each.start) == truth.count("a1", *each.period) for each in (dollars, euros, yen))
    assert clerk.issue(START + 1, START + 2).other_currencies == ()


def test_late_events_in_an_old_currency_do_not_hold_up_the_invoice_that_was_asked_for(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path))
    clerk.issue(START - HISTORY, START)
    clerk.set_rates(EUR, START)
    amend(clerk.world)
    _, record = clerk.draft((START, START + 1))
    amend(clerk.world)
    assert clerk.world.propose(record)
    assert [each.only_adjusts for each in clerk.issued] == [False, True, False]
    assert len(clerk.issued[-1].other_currencies) == 1


def test_no_invoice_spans_two_currencies_or_changes_its_own(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path))
    clerk.issue(START - 20, START - 10)
    for start in START - 25, START - 20, START - 11:
        with pytest.raises(Conflict, match="in USD, and that can't change"):
            clerk.set_rates(EUR, start)
    clerk.set_rates(EUR, START - 5)
    with pytest.raises(Conflict, match="changes from USD to EUR"):
        clerk.issue(START - 10, START)
    assert [clerk.issue(START + low, START + low + 5).currency for low in (-10, -5)] == ["USD", "EUR"]


def test_months_stay_contiguous_when_the_zone_changes() -> None:
    october = ledger.period_of_month("2026-10", "Asia/Tokyo", [])
    issued = [Heading(1, *october, "2026-10", 0, "USD", "0.00")]
    assert ledger.period_of_month("2026-10", "UTC", issued) == october
    assert ledger.period_of_month("2026-11", "UTC", issued) == (october[1], parse_minute("2026-12-01T00:00:00Z"))
    assert ledger.period_of_month("2026-09", "UTC", issued) == (parse_minute("2026-09-01T00:00:00Z"), october[0])


def test_a_month_billed_by_its_dates_is_still_met_after_a_change_of_zone(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path, retention_minutes=200_000), rates=Rates("USD", "Asia/Tokyo"))
    november = clerk.issue(*ledger.period_of_month("2026-11", "Asia/Tokyo", []))
    clerk.set_rates(USD)
    assert clerk.draft("2026-11")[0] == november
    assert clerk.draft("2026-12")[0].start == november.end


def test_a_month_begins_after_the_short_invoices_that_settled_a_currency() -> None:
    start, end = ledger.period_of_month("2026-11", "UTC", [])
    short = [Heading(n, start + n, start + n + 1, None, 0, "USD", "0.00") for n in (1, 0, 9)]
    assert ledger.period_of_month("2026-11", "UTC", short) == (start + 2, end)


@pytest.mark.parametrize("zone", ["UTC", "America/Asuncion", "America/Havana", "Australia/Lord_Howe", "Pacific/Apia"])
def test_months_tile_the_years_through_changes_of_the_clocks(zone: str) -> None:
    """Asunción skipped the midnight of 1 October 2023, and Havana repeats that of 1 November 2026."""
    months = [f"{year}-{month:02}" for year in range(2010, 2030) for month in range(1, 13)]
    periods = [ledger.period_of_month(month, zone, []) for month in months]
    assert [end for _, end in periods[:-1]] == [start for start, _ in periods[1:]]
    assert [ledger.month_of(period, zone) for period in periods] == months
    assert {ledger.month_of((start, end + more), zone) for start, end in periods for more in (-1, 1, 50_000)} == {None}
