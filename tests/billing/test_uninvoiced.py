"""Counts that expire before their invoice: they move into the books, can still be billed, and raise a warning."""

import re
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing import days, filing, overdue
from kestrel.billing.books import Period, View
from kestrel.billing.money import Rates
from kestrel.billing.stored import DATED, encode
from kestrel.billing.tariff import Revision
from kestrel.billing.unbilled import Search, find_unbilled
from kestrel.billing.usage import Usage
from kestrel.errors import Conflict, Expired
from kestrel.settings import DAY_MINUTES, END_OF_TIME, Change, CountsRetention, Settings
from kestrel.timeline.absences import outside
from kestrel.timeline.prefix import Books
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute, parse_minute
from tests.billing.accountant import USD, Accountant
from tests.billing.test_dated_rates import CHEAP, DEAR, Shop, lines
from tests.billing.test_ledger import Prices, Truth, age, change_prices, check_books
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.serving.world import ADVERTISERS, START, World

PACIFIC = "America/Los_Angeles"
"""Its day begins at `START`."""
ZONES = PACIFIC, "Pacific/Marquesas", "America/Anchorage"


def bill_whole_days(clerk: Accountant, start: int, end: int) -> None:
    """Widens the period as a refusal advises."""
    try:
        clerk.issue(start, end)
    except Conflict as error:
        if not (day := re.search(r"splits (\S+) to (\S+),", str(error))):
            raise
        bill_whole_days(clerk, min(start, parse_minute(day[1])), max(end, parse_minute(day[2])))


def gaps(clerk: Accountant, opened: int) -> list[Period]:
    return list(outside([each.period for each in clerk.issued], opened, clerk.world.timeline.exact_until))


@pytest.mark.parametrize("seed", range(12))
def test_every_event_is_billed_once_however_late_and_in_whatever_order(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, seed: int
) -> None:
    monkeypatch.setattr(filing, "UNFILED_BYTES", 600)
    monkeypatch.setattr(filing, "MOST_MINUTES", 12)
    world = World(tmp_path, seed, (8, 25)[seed % 2])
    truth, timeline, draw = Truth(world), world.timeline, world.random
    clerks = [Accountant(world, name, replace(USD, tz=draw.choice(ZONES))) for name in ADVERTISERS]
    prices, opened, pending = {name: Prices() for name in ADVERTISERS}, timeline.floor, None
    for _ in range(20):
        for _ in range(15):
            world.act()
        world.settle()
        world.expire()
        for clerk, chance in zip(clerks, (0.5, 0.15, 0), strict=True):
            change_prices(clerk, prices[clerk.advertiser], draw.choice(ZONES))
            if draw.random() < chance and (uninvoiced := gaps(clerk, opened)):
                first, last = draw.choice(uninvoiced)
                start = draw.randrange(first, last)
                bill_whole_days(clerk, start, draw.randint(start + 1, last))
                check_books(clerk, truth, prices[clerk.advertiser])
        if pending:  # Computed a round ago, so invoices and expiry came in between.
            world.propose(pending)
        pending = clerks[0].prepare_filing()

    age(clerks[0], timeline.exact_until + 1)
    while clerks[0].prepare_filing():
        clerks[0].file()
    assert timeline.kept == timeline.floor and not timeline.select("block")
    for clerk in clerks:
        is_owed = any(truth.count(clerk.advertiser, *gap) for gap in gaps(clerk, opened))
        assert (clerk.advertiser in find_unbilled(world.store, Search.of(timeline, 0, END_OF_TIME))) == is_owed
        for gap in gaps(clerk, opened):
            clerk.issue(*gap)
        check_books(clerk, truth, prices[clerk.advertiser])
        billed = sum((clerk.billed(invoice.start) for invoice in clerk.issued), Counter())
        assert billed == truth.count(clerk.advertiser, opened, timeline.exact_until) != Counter()
    assert find_unbilled(world.store, Search.of(timeline, 0, END_OF_TIME)) == []
    assert Timeline.restore(timeline.snapshot()) == timeline


def test_a_day_is_kept_once_by_campaign_and_price_and_is_billed_whole(tmp_path: Path) -> None:
    shop = Shop(tmp_path, replace(CHEAP, tz=PACIFIC), retention=40)
    opened = shop.world.timeline.floor
    shop.set_rates(replace(DEAR, tz=PACIFIC), START + 2)
    for minute in START - 1, START, START + 1, START + 2:
        shop.send(1, minute)
    age(shop, START + 10)
    kept = days.read_days(shop.world.store, View.of(shop.world.timeline, "a1"), 0, END_OF_TIME)
    assert [(day.start, day.parts) for day in kept] == [
        (opened, {opened: {"c1": Usage(0, 1)}}),
        (START, {START: {"c1": Usage(0, 2)}, START + 2: {"c1": Usage(0, 1)}}),
    ]
    for period in (START - 5, START), (START, START + 1), (START + 1, START + 20):
        with pytest.raises(Conflict, match="splits"):
            shop.issue(*period)
    with pytest.raises(Expired, match="were not kept"):
        shop.issue(opened - 1, START)
    invoice = shop.issue(START, START + 20)
    assert lines(invoice) == [("c1", 2, "0.40", "0.80"), ("c1", 1, "4.00", "4.00")]
    assert shop.shown(invoice)["recountable"] is False


@pytest.mark.parametrize("first_billed", [0, 1])
@pytest.mark.parametrize("floor", [START + 8, START + 20])
def test_a_kept_day_is_cut_where_its_currency_changes(tmp_path: Path, first_billed: int, floor: int) -> None:
    shop = Shop(tmp_path, Rates("USD", PACIFIC, cpc="1"), retention=40)
    shop.set_rates(Rates("EUR", PACIFIC, cpc="2"), START + 2)
    shop.set_rates(Rates("EUR", PACIFIC, cpc="3"), START + 3)
    for minute in range(START, START + 4):
        shop.send(1, minute)
    age(shop, floor)
    with pytest.raises(Conflict, match="splits"):
        shop.issue(START + 2, START + 3)
    periods = [(START, START + 2), (START + 2, shop.world.timeline.exact_until)]
    shop.issue(*periods.pop(first_billed))
    age(shop, shop.world.timeline.exact_until)
    assert find_unbilled(shop.world.store, Search.of(shop.world.timeline, 0, END_OF_TIME)) == ["a1"]
    shop.issue(*periods.pop())
    age(shop, shop.world.timeline.exact_until)
    shop.issue(shop.world.timeline.exact_until - 1, shop.world.timeline.exact_until)
    assert sorted((each.currency, each.total) for each in shop.issued) == [
        ("EUR", "0.00"),
        ("EUR", "5.00"),
        ("USD", "2.00"),
    ]
    assert find_unbilled(shop.world.store, Search.of(shop.world.timeline, 0, END_OF_TIME)) == []


def test_a_filing_and_an_invoice_of_the_same_expired_minutes_void_each_other(tmp_path: Path) -> None:
    shop = Shop(tmp_path, retention=40)
    world = shop.world
    shop.send(1, START)
    shop.send(1, START + 2)
    while world.timeline.floor < START + 3:
        world.settle()
        world.expire()
    filed, (_, booked) = shop.prepare_filing(), shop.draft((START, START + 1))
    assert world.propose(booked) and not world.propose(filed)
    filed, (_, booked) = shop.prepare_filing(), shop.draft((START + 2, START + 3))
    assert world.propose(filed) and not world.propose(booked)


def test_what_an_earlier_release_let_expire_is_never_billed_as_zero(tmp_path: Path) -> None:
    shop = Shop(tmp_path, retention=40)
    timeline = shop.world.timeline
    shop.send(1, START - 20)
    shop.send(1, START)
    timeline.books.clear()
    age(shop, START - 19)
    upgraded = timeline.floor
    timeline.books["a1"] = Books(1, {"rates": DATED + encode(Revision(1, 0, 0, CHEAP, 2))[1:]})
    age(shop, START + 1)
    with pytest.raises(Expired, match=format_minute(upgraded)):
        shop.issue(START - 20, timeline.floor)
    assert shop.issue(upgraded, timeline.floor).total == "0.40"


def test_only_priced_traffic_without_an_invoice_is_warned_of(tmp_path: Path) -> None:
    shop = Shop(tmp_path, Rates("USD", cpc="1"), START - 10)

    def warned(end: int) -> list[str]:
        return find_unbilled(shop.world.store, Search.of(shop.world.timeline, 0, end))

    shop.send(1, START - 20)
    shop.send(1, START - 5)
    assert (warned(START - 5), warned(START - 4)) == ([], ["a1"])
    shop.issue(START - 5, START - 4)
    assert warned(START) == []


@pytest.mark.parametrize(
    ("raw_days", "counts_days", "warned_at_age"), [(100, 400, 86), (30, 400, 45), (30, 40, 26), (30, 30, 16)]
)
def test_counts_that_outlast_their_events_leave_time_for_a_monthly_invoice(raw_days, counts_days, warned_at_age):
    day = DAY_MINUTES * MINUTE
    change = Change(1, MINUTE, raw_days * day, 0, counts=CountsRetention(counts_days * day, 0))
    timeline = Timeline(Settings(retention_ms=raw_days * day), change=change, time=1000 * day)
    assert overdue.horizon(timeline) == (1000 - warned_at_age) * DAY_MINUTES


def test_status_warns_and_a_cut_keeps_the_counts_on_a_real_cluster(start_cluster) -> None:
    cluster = start_cluster("--partitions", "2", "--lateness", "1s", "--retention", "30d")
    day = DAY_MINUTES * MINUTE
    old, recent = this_minute() // day * day - 20 * day, this_minute() - 2 * day

    def warnings() -> list[str]:
        return [each["what"] for each in cluster.status()["problems"] if "no invoice" in each["what"]]

    def gauge() -> float:
        texts = (cluster.get("/metrics", node=node).body.decode() for node in range(3))
        return sum(float(re.findall(r"^kestrel_uninvoiced_advertisers (.*)", text, re.M)[0]) for text in texts)

    for name in "late", "prompt":
        ok(cluster.request("PUT", f"/v1/advertisers/{name}/rates", {"currency": "USD", "cpc": "0.40"}))
    save(cluster, [event(f"k{n}", "late", type="click", time=old + n * 60 * MINUTE) for n in range(10)])
    save(cluster, [event("k", "prompt", type="click", time=recent), event("k", "unrated", type="click", time=old)])
    (warning,) = wait_until(warnings, "the warning")
    assert "'late' has no invoice" in warning and gauge() == 1

    cut = cluster.cli("cluster", "set", "--retention", "18d", "--yes", "--accept-loss", stdin=subprocess.DEVNULL)
    assert cut.returncode == 0, cut.stderr
    assert cluster.get("/v1/counts", {"advertiser": "late", "from": old, "to": old + day}).status == 410
    split = {"advertiser": "late", "from": old, "to": old + day // 2, "dry_run": True}
    wait_until(lambda: cluster.post("/v1/invoices", split).status == 409, "the day to move into the books")
    cluster.stop()
    cluster.start().wait_healthy()
    assert wait_until(warnings, "the warning") == [warning]

    invoice = ok(cluster.post("/v1/invoices", {"advertiser": "late", "from": old, "to": recent}))
    assert (invoice["total"], invoice["recountable"]) == ("4.00", False)
    assert "can't be recounted" in cluster.cli("invoice", "show", invoice["id"]).stdout
    assert cluster.post(f"/v1/invoices/{invoice['id']}/verify").status == 410
    wait_until(lambda: not warnings() and gauge() == 0, "the warning to end")
