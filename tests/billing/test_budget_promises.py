"""Invoices stay within budgets where zones, currencies, retention and clocks change, and a guard checks that."""

from decimal import Decimal
from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing import balances, drafting, overdelivery
from kestrel.billing.books import View
from kestrel.billing.money import Budgets, CampaignRates, Rates
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.timeline.records import Book
from tests.billing.test_budget_histories import HOUR, configure
from tests.billing.test_budgets import Budgeted
from tests.billing.test_dated_rates import FIRST
from tests.billing.test_ledger import age
from tests.serving.world import START

DAY = START // DAY_MINUTES * DAY_MINUTES
"""The midnight before `START`, in UTC."""
PREPAID = Rates("USD", cpc="1", budgets=Budgets(total="100"))


def expire_until(shop: Budgeted, minute: int) -> None:
    shop.world.now = max(shop.world.now, minute * MINUTE_MS + shop.world.settings.retention_ms)
    age(shop, minute)


def moved_while_expiring(folder: Path) -> tuple[Budgeted, int]:
    """The books keep clicks for 50 and for 500 as two days. Returns where those meet."""
    shop = Budgeted(folder, PREPAID, retention=5 * DAY_MINUTES)
    shop.send(50, DAY + 5 * HOUR)
    shop.send(500, DAY + 7 * HOUR)
    expire_until(shop, DAY + 6 * HOUR)
    edge = shop.world.timeline.settled
    shop.edit(tz="Etc/GMT+3")
    expire_until(shop, DAY + 10 * HOUR)
    return shop, edge


@pytest.mark.parametrize("step", [1, -1])
def test_a_day_that_a_new_zone_cuts_in_two_is_billed_by_the_rule(tmp_path: Path, step: int) -> None:
    """Bug 2050."""
    shop, edge = moved_while_expiring(tmp_path)
    periods = [(DAY, edge), (edge, DAY + 27 * HOUR)][::step]
    assert [shop.issue(*each).total for each in periods] == ["50.00", "50.00"]


@pytest.fixture
def kept_as_in_0_7_0(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> tuple[Budgeted, int]:
    """One entry has what the budget made of both days."""
    keep = balances.keep_expiring
    monkeypatch.setattr(balances, "keep_expiring", lambda *given: keep(*given[:4], [], given[5]))
    return moved_while_expiring(tmp_path)


def issue_uncapped(shop: Budgeted, start: int, end: int, overdelivery: str = "0") -> None:
    """As a release with a bug might."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(balances, "check_unsplit", lambda *_: None)
        patch.setattr(drafting, "find_excess", lambda *_: None)
        patch.setattr("kestrel.billing.overdelivery._rounded", lambda *_: ({"": Decimal(overdelivery)}, {}))
        shop.issue(start, end)


def test_two_days_that_0_7_0_kept_in_one_entry_are_billed_together(kept_as_in_0_7_0) -> None:
    shop, edge = kept_as_in_0_7_0
    with pytest.raises(Conflict, match="the period splits"):
        shop.issue(DAY, edge)
    assert shop.issue(DAY, DAY + 27 * HOUR).total == "100.00"


@pytest.mark.parametrize(("has_first", "has_second"), [(True, False), (False, True), (True, True)])
def test_what_0_7_0_billed_for_those_days_is_put_right(kept_as_in_0_7_0, has_first: bool, has_second: bool) -> None:
    shop, edge = kept_as_in_0_7_0
    periods = (DAY, edge), (edge, DAY + 27 * HOUR), (DAY + 27 * HOUR, DAY + 28 * HOUR)
    if has_first:
        issue_uncapped(shop, *periods[0], "-50.00")
    if has_second:
        issue_uncapped(shop, *periods[1])
    for period in periods:
        shop.issue(*period)
    assert sum(Decimal(each.total) for each in shop.issued) == 100


def test_late_events_during_a_run_leave_an_old_currency_within_its_budget(tmp_path: Path) -> None:
    """Bug 2051."""
    shop = Budgeted(tmp_path, PREPAID)
    shop.edit({"from": (FIRST + 2) * MINUTE_MS, "currency": "EUR", "cpc": "1", "budgets": None})
    for minute, clicks in (FIRST, 10), (FIRST + 1, 90):
        shop.send(clicks, minute)
        shop.issue(minute, minute + 1)
    shop.send(5, FIRST + 1)
    _, record = shop.draft((FIRST + 2, FIRST + 3))
    shop.send(30, FIRST)
    assert shop.world.propose(record)
    for minute in FIRST + 2, FIRST + 3:
        shop.issue(minute, minute + 1)
        assert sum(Decimal(each.total) for each in shop.issued if each.currency == "USD") == 100
    assert shop.paid(FIRST) == 40


def test_a_first_daily_budget_is_refused_for_a_day_that_began_to_expire_under_a_long_retention(tmp_path: Path) -> None:
    """Bug 2052."""
    shop = Budgeted(tmp_path, Rates("USD", cpc="1"), retention=10 * DAY_MINUTES)
    day = DAY - 2 * DAY_MINUTES
    for hour in 1, 20, 25:
        shop.send(80, day + hour * HOUR)
    for hours in 49, 44:
        configure(shop.world, retention=hours * HOUR)
        age(shop, shop.world.timeline.change.floor)
    with pytest.raises(Expired, match="date it from 2027-01-14T00:00:00Z"):
        shop.limit(day + 15 * HOUR, day="100")
    shop.limit(day + DAY_MINUTES, day="30")
    assert shop.issue(day, DAY).total == "190.00"


def test_a_daily_budget_is_void_if_its_midnight_expires_while_it_is_being_set(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, Rates("USD", cpc="1"), retention=5 * DAY_MINUTES)
    shop.send(80, DAY + HOUR)
    timeline = shop.world.timeline
    job = drafting.Pricing(0, View.of(timeline, "a1"), None, timeline.time, True, timeline.floor)
    order = b'{"edits": [{"from": %d, "budgets": {"day": "100"}}]}' % ((DAY + 15 * HOUR) * MINUTE_MS)
    record = drafting.book_edits(shop.world.store, job, order).record
    expire_until(shop, DAY + 2 * HOUR)
    assert isinstance(record, Book) and not shop.world.propose(record)


def test_a_currency_that_returns_needs_every_budget_again(tmp_path: Path) -> None:
    """Bug 2053."""
    shop = Budgeted(tmp_path, PREPAID)
    shop.edit({"from": (FIRST + 2) * MINUTE_MS, "cpc": "2"})
    euros = {"from": (FIRST + 1) * MINUTE_MS, "currency": "EUR", "cpc": "2", "budgets": {"total": "100"}}
    with pytest.raises(Invalid, match="from EUR to USD at 2027-01-15T07:32:00Z, but the total budget would have no"):
        shop.edit(euros)
    shop.edit(euros, {"from": (FIRST + 2) * MINUTE_MS, "budgets": {"total": "70"}})
    shop.send(500, FIRST + 3)
    assert shop.bill(FIRST + 2, FIRST + 4)[0] == "70.00"


def test_a_budget_that_is_dated_before_a_new_currency_must_be_named_there_too(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, Rates("USD", cpc="1"))
    shop.set_rates(Rates("EUR", cpc="1"), START + 60)
    with pytest.raises(Invalid, match="the daily budget of campaign 'c1' would have no limit in EUR"):
        shop.limit(FIRST, day="5")
    shop.limit(START + 60, day=None)
    shop.limit(FIRST, day="5")


def test_a_budget_that_lapsed_under_0_7_0_stops_no_later_change(tmp_path: Path, monkeypatch) -> None:
    shop = Budgeted(tmp_path, PREPAID)
    with monkeypatch.context() as patch:
        patch.setattr("kestrel.billing.budgets._require_every_budget", lambda *_: None)
        shop.set_rates(Rates("EUR", cpc="1"), FIRST + 1)
    shop.edit({"budgets": {"total": "5"}})
    assert shop.rates()["budgets"] == {"total": "5"}


@pytest.mark.parametrize("second", [{"budgets": {"total": "300"}}, {"cpc": "2", "budgets": {"total": "300"}}])
def test_the_later_of_two_changes_wins_although_its_clock_was_behind(tmp_path: Path, second: dict) -> None:
    """Bug 2054."""
    shop = Budgeted(tmp_path, PREPAID)
    timeline = shop.world.timeline
    ahead = drafting.Pricing(0, View.of(timeline, "a1"), None, timeline.time + MINUTE_MS, True, timeline.floor)
    first = drafting.book_edits(shop.world.store, ahead, b'{"edits": [{"budgets": {"total": "200"}}]}')
    assert shop.world.propose(first.record)
    assert shop.rates()["budgets"] == {"total": "200"}
    shop.edit(second)
    shop.world.settle()
    assert shop.rates()["budgets"] == {"total": "300"}


@pytest.mark.parametrize("kind", ["day", "total"])
@pytest.mark.parametrize("campaign", [None, "c1"])
def test_an_invoice_that_would_pass_a_budget_is_refused(tmp_path: Path, monkeypatch, kind: str, campaign) -> None:
    budgets = Budgets(**{kind: "100"})
    rates = replace(PREPAID, budgets=budgets)
    shop = Budgeted(
        tmp_path, Rates("USD", cpc="1", campaigns={"c1": CampaignRates(budgets=budgets)}) if campaign else rates
    )
    for minute in FIRST, FIRST + 1:
        shop.send(60, minute)
    shop.issue(FIRST + 1, FIRST + 2)
    with monkeypatch.context() as patch:
        patch.setattr(overdelivery, "_rounded", lambda *_: ({}, {}))
        with pytest.raises(Conflict, match=r"to 120\.00 USD, and the \w+ budget( of campaign 'c1')? allows 100,"):
            shop.issue(FIRST, FIRST + 1)
    shop.issue(FIRST, FIRST + 1)
    assert sum(Decimal(each.total) for each in shop.issued) == 100


def test_lowered_budgets_charges_and_earlier_overbilling_stop_no_invoice(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, PREPAID)
    shop.send(90, FIRST)
    shop.edit({"from": (FIRST + 1) * MINUTE_MS, "budgets": {"total": "10"}})
    shop.send(200, FIRST + 2)
    issue_uncapped(shop, FIRST + 2, FIRST + 3)
    shop.credit("fee", "-500")
    assert shop.issue(FIRST, FIRST + 2).total == "390.00"
