"""What an invoice has billed uses its budgets, also when its counts are lost."""

import json
from decimal import Decimal
from types import SimpleNamespace
from unittest.mock import AsyncMock

import msgspec
import pytest

from kestrel.billing import filing
from kestrel.billing.spend.messages import FRESHNESS, ReadBudgets, ReadSpend, ReadStates
from kestrel.errors import Conflict
from tests.backup.model import acts
from tests.backup.model.acts import LATELY, LONG_AGO, clicks, days_ago, is_journal_current
from tests.backup.model.rig import DAY_MS, simulated, until


async def with_lost_counts(site, retention_days=100):
    """Clicks for 70 of a total budget of 100 were invoiced. Only the books have come back."""
    cluster = await site.start("old", acts.NOW_MS, archive=True)
    await acts.set_rates(cluster, 1, budgets={"total": "100"})
    await acts.send(cluster, clicks("early", 70, LONG_AGO[0]))
    assert (await acts.invoice(cluster, LONG_AGO))["total"] == "70.00"
    await acts.set_retention(cluster, retention_days * DAY_MS)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.confirm(cluster)
    return cluster


@pytest.mark.parametrize(("retention_days", "resent"), [(30, 0), (100, 0), (100, 20), (100, 70)])
@simulated
async def test_the_next_invoice_bills_what_the_lost_ones_have_left(site, retention_days, resent):
    cluster = await with_lost_counts(site, retention_days)
    await acts.send(cluster, clicks("early", resent, LONG_AGO[0]) + clicks("later", 50, LATELY[0]))
    invoice = await acts.invoice(cluster, LATELY)
    assert (invoice["total"], invoice["adjustments"]) == ("30.00", [])


@pytest.mark.parametrize(("late", "total"), [(20, "20.00"), (50, "0.00")])
@simulated
async def test_late_events_before_a_period_that_stays_as_billed_stop_no_invoice(site, late, total):
    """That period can't give back its share of the budget, so they are billed only if they fit beside it."""
    cluster, earlier = await with_lost_counts(site), (days_ago(85), days_ago(84))
    await acts.invoice(cluster, earlier)
    await acts.send(cluster, clicks("late", late, earlier[0]))
    assert (await acts.invoice(cluster, LATELY))["total"] == total
    await acts.send(cluster, clicks("early", 70, LONG_AGO[0]))
    assert Decimal((await acts.invoice(cluster, (days_ago(1), days_ago(0))))["total"]) + Decimal(total) == min(late, 30)


@simulated
async def test_an_earlier_period_that_no_longer_fits_beside_it_is_refused_with_the_cause(site):
    cluster, earlier = await with_lost_counts(site), (days_ago(85), days_ago(84))
    await acts.send(cluster, clicks("late", 50, earlier[0]))
    with pytest.raises(Conflict, match="A later period has lost events"):
        await acts.invoice(cluster, earlier)
    assert (await acts.invoice(cluster, LATELY))["total"] == "0.00"


async def live_left(cluster, kind="total"):
    """What is left on the page, which spend and the stream must agree with."""
    (on_page,) = (await cluster.read(ReadBudgets(0, "acme")))["budgets"]
    spend = (await cluster.ask(ReadSpend(0, "acme", None))).advertisers.first
    in_spend = json.loads(spend.replace(b"," + FRESHNESS, b""))
    states = msgspec.msgpack.decode((await cluster.ask(ReadStates(0, None))).states.first)
    lefts = {name: each["left"] for name, each in on_page["budgets"].items()}
    assert {name: each["left"] for name, each in in_spend["budgets"].items()} == lefts
    assert [each["state"] for each in states] == (["spent"] if "0.00" in lefts.values() else [])
    return lefts[kind]


@pytest.mark.parametrize("retention_days", [30, 100])
@simulated
async def test_what_is_left_allows_for_invoices_whose_counts_are_lost(site, retention_days):
    """Bug 2360."""
    cluster = await with_lost_counts(site, retention_days)
    assert await live_left(cluster) == "30.00"
    await acts.send(cluster, clicks("early", 20, LONG_AGO[0]) + clicks("later", 10, LATELY[0]))
    assert await live_left(cluster) == "20.00"
    await acts.send(cluster, clicks("early", 70, LONG_AGO[0]))
    assert await live_left(cluster) == "20.00"
    await acts.send(cluster, clicks("today", 25, acts.TODAY))
    assert await live_left(cluster) == "0.00"


@pytest.mark.parametrize("kind", ["day", "total"])
@simulated
async def test_so_it_does_for_an_invoice_of_today(site, kind):
    """Bug 2360."""
    cluster = await site.start("old", acts.NOW_MS, archive=True)
    await acts.set_rates(cluster, 1, budgets={kind: "100"})
    await acts.send(cluster, clicks("early", 70, acts.TODAY + 5))
    await acts.invoice(cluster, (acts.TODAY, acts.TODAY + 60))
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.confirm(cluster)
    await acts.send(cluster, clicks("later", 10, acts.TODAY + 90))
    for resent in 0, 20, 70:
        await acts.send(cluster, clicks("early", resent, acts.TODAY + 5))
        assert await live_left(cluster, kind) == "20.00"


@pytest.mark.parametrize("day", [days_ago(1), acts.TODAY])
@simulated
async def test_lost_counts_use_a_daily_budget_before_the_later_events_of_their_day(site, day):
    """Bug 2470. Only 30 of the 80 later clicks are billed, so only those use the total budget."""
    cluster = await site.start("old", acts.NOW_MS, archive=True)
    await acts.set_rates(cluster, 1, budgets={"day": "100", "total": "150"})
    await acts.send(cluster, clicks("early", 70, day + 5))
    await acts.invoice(cluster, (day, day + 61))
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    await acts.confirm(cluster)
    await acts.send(cluster, clicks("later", 80, day + 90))
    for resent in 0, 20, 70:
        await acts.send(cluster, clicks("early", resent, day + 5))
        assert await live_left(cluster) == "50.00"


class OtherClick(acts.Click):
    def as_json(self):
        return super().as_json().replace('"c"', '"other"')


@pytest.mark.parametrize(("before", "under", "late", "total"), [(900, 100, 0, "400.00"), (0, 400, 300, "100.00")])
@simulated
async def test_a_budget_that_began_within_such_a_period_is_used_only_by_its_own_minutes(
    site, before, under, late, total
):
    """Bug 2295. One click stays lost."""
    cluster, period = await site.start("old", acts.NOW_MS, archive=True), (days_ago(80), days_ago(70))
    await acts.set_rates(cluster, 1)
    await acts.set_rates(cluster, 1, days_ago(72), budgets={"total": "500"})
    await acts.send(cluster, sent := clicks("before", before, period[0]) + clicks("under", under, days_ago(71)))
    await acts.invoice(cluster, period)
    await until(lambda: is_journal_current(cluster))
    await acts.lose_disks(cluster)
    others = [OtherClick(f"late{number}", "acme", days_ago(73)) for number in range(late)]
    await acts.send(cluster, sent[:-1] + others + clicks("next", 400, LATELY[0]))
    await acts.confirm(cluster)
    assert (await acts.invoice(cluster, LATELY))["total"] == total


async def test_nothing_is_filed_until_the_journal_has_given_the_books_back(monkeypatch):
    node, partition = (
        SimpleNamespace(config=SimpleNamespace(archive="s3://b"), view=None),
        SimpleNamespace(number=0, leading=True, lost_until=7),
    )
    monkeypatch.setattr(filing, "with_new_snapshots", attempts := AsyncMock())
    for has_read in False, True:
        monkeypatch.setattr(filing.holds, "has_read_journal", AsyncMock(return_value=has_read))
        await filing._file(node, partition)
        assert attempts.called == has_read
