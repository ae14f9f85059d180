"""Small stories about prices with dates, each with amounts worked out by hand."""

from decimal import Decimal
from pathlib import Path

import msgspec
import pytest
from msgspec import UNSET
from msgspec.structs import replace

from kestrel import limits
from kestrel.billing import filing, money
from kestrel.billing.books import SHARED, Invoice, View
from kestrel.billing.estimates import Change, price_preview
from kestrel.billing.indexes import read_owner
from kestrel.billing.money import CampaignRates, Rates
from kestrel.billing.stored import DATED
from kestrel.counting.epoch import Epoch, Rules
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.settings import END_OF_TIME, MINUTE_MS
from kestrel.slowpath.replay import count_range
from kestrel.timeline.prefix import Books
from kestrel.timeline.records import Activate, BeginEpoch, Staged, encode_record
from tests.billing.accountant import Accountant
from tests.billing.test_ledger import age, busy_world
from tests.serving.world import START, World

CHEAP, DEAR = Rates("USD", cpm="2.50", cpc="0.40"), Rates("USD", cpm="2.50", cpc="4.00")
FIRST = START - 30


class Shop(Accountant):
    """An advertiser whose every event is sent by hand."""

    def __init__(self, folder: Path, rates: Rates = CHEAP, start: int | None = None, retention: int = 100_000) -> None:
        super().__init__(World(folder, 0, retention), rates=rates, start=start)
        self._sent, self._billed_until = 0, START - 20

    def send(self, count: int, minute: int, kind: str = "click", campaign: str = "c1", publisher: str = "p") -> None:
        event = {"type": kind, "advertiser": "a1", "campaign": campaign, "publisher": publisher}
        ids = range(self._sent, self._sent + count)
        self._sent += count
        self.world.accept([event | {"id": str(n), "time": minute * MINUTE_MS} for n in ids])
        self.world.settle()

    def block(self, publisher: str) -> None:
        number = self.world.timeline.last_epoch + 1
        assert self.world.propose(BeginEpoch(Epoch(number, Rules(block_publishers=(publisher,))), FIRST))
        assert self.world.propose(Activate(number))
        self.world.settle()

    def adjustments(self) -> list[tuple[object, ...]]:
        """Those of a further invoice, for a minute without traffic."""
        self._billed_until += 1
        invoice = self.issue(self._billed_until - 1, self._billed_until)
        assert not any(map(self.differences, self.issued))
        lines = [line for charge in invoice.adjustments for line in charge.lines]
        return [(line.campaign, line.impressions, line.clicks, line.amount, *line.causes) for line in lines]


def lines(invoice: Invoice) -> list[tuple[object, ...]]:
    return [(line.campaign, line.clicks, line.cpc, line.amount) for line in invoice.charge.lines]


def test_a_new_price_leaves_the_past_alone(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    now = shop.world.now // MINUTE_MS
    shop.set_rates(DEAR)
    shop.send(100, now)
    shop.send(1, now + 1)
    assert lines(shop.issue(FIRST, now + 2)) == [("c1", 100, "0.40", "40.00"), ("c1", 1, "4.00", "4.00")]


def test_a_price_lasts_until_the_next_later_change_and_a_campaign_has_a_line_for_each(tmp_path: Path) -> None:
    shop = Shop(tmp_path, replace(CHEAP, campaigns={"c2": CampaignRates(cpc="1")}))
    for minute in range(FIRST, FIRST + 6):
        shop.send(1, minute)
        shop.send(1, minute, campaign="c2")
    shop.set_rates(Rates("USD", cpm="2.5", cpc="0.4", campaigns={"c2": CampaignRates(cpc="1.0")}), FIRST + 4)
    shop.set_rates(Rates("USD", cpc="99"), FIRST + 1)
    shop.set_rates(replace(DEAR, campaigns={"c2": CampaignRates(cpc="1")}), FIRST + 1)
    expected = [("c1", 3, "0.40", "1.20"), ("c1", 3, "4.00", "12.00"), ("c2", 6, "1", "6.00")]
    assert lines(shop.issue(FIRST, FIRST + 6)) == expected


def test_first_rates_with_a_date_leave_earlier_traffic_unpriced_until_rates_are_dated_into_it(tmp_path: Path) -> None:
    shop = Shop(tmp_path, start=FIRST + 2)
    for minute in range(FIRST, FIRST + 3):
        shop.send(10, minute)
    invoice = shop.issue(FIRST, FIRST + 3)
    assert lines(invoice) == [("c1", 20, None, "0.00"), ("c1", 10, "0.40", "4.00")]
    unpriced = {"campaign": "c1", "impressions": 0, "clicks": 20, "amount": "0.00", "unpriced": True}
    assert shop.shown(invoice)["lines"][0] == unpriced
    shop.send(1, FIRST)
    assert shop.adjustments() == [("c1", 0, 1, "0.00", "amendment")]
    shop.set_rates(DEAR, FIRST + 1)
    assert shop.adjustments() == [("c1", 0, 0, "40.00", "rates")]
    with pytest.raises(Conflict, match="in USD, and that can't change"):
        shop.set_rates(Rates("EUR", cpc="1"), FIRST)


def test_an_unpriced_period_keeps_its_currency_when_earlier_rates_come_in_another(tmp_path: Path) -> None:
    shop = Shop(tmp_path, start=START)
    shop.send(1, FIRST)
    shop.issue(FIRST, FIRST + 1)
    shop.set_rates(Rates("JPY", cpc="50"), FIRST + 1)
    shop.send(1, FIRST)
    shop.send(1, FIRST + 1)
    shop.issue(FIRST + 1, FIRST + 2)
    totals = [(each.currency, each.total, len(each.adjustments)) for each in shop.issued]
    assert totals == [("USD", "0.00", 0), ("USD", "0.00", 1), ("JPY", "50", 0)]


def test_first_rates_of_release_0_2_still_apply_to_all_traffic(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    stored = DATED + msgspec.msgpack.encode((1, FIRST + 1, 0, {"currency": "USD", "cpc": "2"}, 2))
    shop.world.timeline.books["a1"] = Books(1, {"rates": stored})
    shop.send(1, FIRST)
    shop.send(1, FIRST + 1)
    shop.set_rates(DEAR, FIRST + 1)
    assert lines(shop.issue(FIRST, FIRST + 2)) == [("c1", 1, "2", "2.00"), ("c1", 1, "4.00", "4.00")]


def test_large_rates_and_invoices_stay_out_of_the_log_and_equal_prices_are_stored_once(tmp_path: Path) -> None:
    campaigns = {f"campaign-{n}": CampaignRates(cpc=f"{n}.5") for n in range(10_000)}
    shop = Shop(tmp_path, replace(CHEAP, campaigns=campaigns))
    timeline, click = shop.world.timeline, {"type": "click", "advertiser": "a1", "time": FIRST * MINUTE_MS}
    shop.world.accept([click | {"id": name, "campaign": name} for name in campaigns])
    shop.world.settle()
    again = shop.revision(replace(DEAR, campaigns=dict(reversed(campaigns.items()))), FIRST + 1)
    assert again and not again.files and shop.world.propose(again)
    invoice, record = shop.draft((FIRST, FIRST + 2))
    assert record and len(encode_record(record)) < 1000 and shop.world.propose(record)
    assert len(timeline.snapshot().state) < 5000
    assert (invoice.total, shop.issued) == ("50000000.00", [invoice])
    assert shop.shown(invoice)["rates"]["campaigns"]["campaign-7"] == {"cpc": "7.5"}
    assert read_owner(shop.world.store, View.of(timeline, SHARED), record.key) == "a1"


def test_the_files_of_many_large_entries_are_merged(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("kestrel.billing.drafting.LOGGED_BYTES", 100)
    shop = Shop(tmp_path)
    shop.send(1, FIRST)
    for minute in range(FIRST, FIRST + 25):
        shop.issue(minute, minute + 1)
        shop.file()
    assert len(shop.world.timeline.select("books")) < filing.LOOSE_VOLUMES
    assert (len(shop.issued), shop.prepare_filing()) == (25, None)


def test_rounding_never_adds_up(tmp_path: Path) -> None:
    shop, amounts = Shop(tmp_path), []
    shop.world.settle()
    shop.issue(FIRST, FIRST + 1)
    for _ in range(10):
        shop.send(1, FIRST, "impression")
        amounts += [adjustment[3] for adjustment in shop.adjustments()]
    assert amounts == ["0.00", "0.00", "0.01", "0.00", "0.00", "0.01", "0.00", "0.00", "0.00", "0.00"]


def test_each_adjustment_names_its_own_causes(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    for campaign, publisher in ("c1", "p1"), ("c1", "p2"), ("c2", "p3"):
        shop.send(2, FIRST + 1, campaign=campaign, publisher=publisher)
    first = shop.issue(FIRST, FIRST + 5)
    shop.set_rates(replace(CHEAP, campaigns={"c1": CampaignRates(cpc="1")}), FIRST + 1)
    assert shop.adjustments() == [("c1", 0, 0, "2.40", "rates")]
    shop.send(1, FIRST, campaign="c2")
    shop.block("p1")
    assert shop.adjustments() == [("c1", 0, -2, "-2.00", "epoch"), ("c2", 0, 1, "0.40", "amendment")]
    shop.send(3, FIRST)
    shop.block("p3")
    shop.set_rates(DEAR, FIRST)
    assert shop.adjustments() == [
        ("c1", 0, 5, "14.00", "amendment", "epoch", "rates"),
        ("c2", 0, -2, "2.80", "epoch", "rates"),
    ]
    assert shop.adjustments() == []
    assert shop.issue(FIRST, FIRST + 5) == first


def test_a_click_that_takes_the_place_of_a_cheaper_one_is_billed(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    shop.set_rates(DEAR, FIRST + 1)
    shop.send(1, FIRST, publisher="bot")
    shop.issue(FIRST, FIRST + 2)
    shop.block("bot")
    shop.send(1, FIRST + 1)
    assert shop.adjustments() == [("c1", 0, 0, "3.60", "amendment", "epoch")]


def test_an_epoch_is_a_cause_though_as_many_events_are_invalid_as_before(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    shop.send(1, FIRST, publisher="p1")
    shop.send(2, FIRST, publisher="p2")
    shop.block("p2")
    shop.issue(FIRST, FIRST + 2)
    shop.send(1, FIRST, publisher="p1")
    shop.block("p1")
    assert shop.adjustments() == [("c1", 0, 1, "0.40", "amendment", "epoch")]


def test_the_minor_unit_is_stored_with_the_rates(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(money.numbers, "get_currency_precision", lambda _: 0)
    shop = Shop(tmp_path, Rates("HUF", cpc="10.25"))
    monkeypatch.setattr(money.numbers, "get_currency_precision", lambda _: 2)
    shop.send(1, FIRST)
    assert shop.issue(FIRST, FIRST + 1).total == "10"
    shop.set_rates(Rates("HUF", cpc="20.75"), FIRST)
    assert shop.adjustments() == [("c1", 0, 0, "11", "rates")]


def test_rates_are_not_dated_into_expired_minutes_even_if_those_expire_meanwhile(tmp_path: Path) -> None:
    clerk = Accountant(busy_world(tmp_path, retention_minutes=40))
    record = clerk.revision(DEAR, FIRST)
    age(clerk, FIRST + 1)
    assert record and not clerk.world.propose(record)
    with pytest.raises(Expired):
        clerk.set_rates(DEAR, FIRST)


def test_a_repeated_change_is_stored_once_and_changes_are_limited(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(limits, "RATE_CHANGES", 2)
    shop = Shop(tmp_path)
    for start in FIRST, FIRST + 1:
        shop.set_rates(DEAR, start)
        assert shop.revision(DEAR, start) is None
    with pytest.raises(Invalid, match="2 times"):
        shop.set_rates(CHEAP, FIRST + 2)
    shop.set_rates(CHEAP, FIRST + 1)


def test_a_preview_prices_each_minute_at_its_own_rates(tmp_path: Path) -> None:
    shop = Shop(tmp_path)
    for minute in range(FIRST, FIRST + 3):
        shop.send(1, minute, publisher="bot")
        shop.send(1, minute)
    world, timeline, epoch = shop.world, shop.world.timeline, Epoch(2, Rules(block_publishers=("bot",)))
    assert world.propose(BeginEpoch(epoch, FIRST))
    scope = 0, timeline.archived, FIRST, END_OF_TIME
    blocks, *_ = count_range(world.store, 0, world.settings, timeline.select("archive"), epoch, *scope)
    assert world.propose(Staged(2, *scope, blocks))

    def changes() -> list[Change]:
        staged = timeline.select("block"), timeline.schedule, 2, FIRST, timeline.exact_until, ()
        found = price_preview(world.store, *staged, {"a1": View.of(timeline, "a1")})
        assert all(Decimal(each.unrounded) == Decimal(each.amount) for each in found)
        return [replace(each, unrounded=UNSET) for each in found]

    assert changes() == [Change("a1", 0, -3, "USD", "-1.20")]
    shop.set_rates(DEAR, FIRST + 1)
    shop.set_rates(Rates("JPY", cpc="50"), FIRST + 2)
    assert changes() == [Change("a1", 0, -2, "USD", "-4.40"), Change("a1", 0, -1, "JPY", "-50")]
