"""An edit of rates changes only what it names: small stories, and seeded edits beside every minute's prices."""

import json
import random
from collections import defaultdict
from decimal import Decimal
from pathlib import Path

import pytest

from kestrel.billing.books import View
from kestrel.billing.drafting import Pricing, book_edits
from kestrel.billing.money import Rates
from kestrel.billing.tariff import read_tariff
from kestrel.errors import Invalid
from kestrel.settings import MINUTE_MS
from kestrel.times import format_minute
from tests.billing.accountant import Accountant
from tests.serving.world import START, World

DOLLARS = {"currency": "USD", "cpc": "0.40", "campaigns": {"launch": {"cpc": "0.55"}}}


class Desk(Accountant):
    """Minutes are counted from START. Each edit is one record."""

    def __init__(self, folder: Path) -> None:
        self.world, self.advertiser = World(folder, 0), "a1"

    def edit(self, *edits, **more):
        timeline = self.world.timeline
        dated = [each | {"from": format_minute(START + each["from"])} if "from" in each else each for each in edits]
        job = Pricing(0, View.of(timeline, "a1"), None, timeline.time, True, timeline.floor)
        booking = book_edits(self.world.store, job, json.dumps({"edits": dated, **more}).encode())
        assert booking.record is None or self.world.propose(booking.record)
        return json.loads(b"".join(booking.answer))["notes"]

    @property
    def tariff(self):
        return read_tariff(self.world.store, View.of(self.world.timeline, "a1"))

    def cpc(self, *minutes, campaign="other"):
        prices = [self.tariff.price(START + minute, campaign) for minute in minutes]
        return [price and str(price.cpc) for price in prices]


@pytest.fixture
def desk(tmp_path):
    return Desk(tmp_path)


@pytest.mark.parametrize(
    ("edit", "cause"),
    [
        ({"cpc": "60"}, "the cpc of campaign 'launch' would have no price in JPY"),
        ({"cpc": "60", "replaces": True}, "campaign 'launch'"),
        ({"campaigns": {"launch": {"cpc": "80"}}}, "but the cpc would"),
        ({}, "the cpc, the cpc of"),
    ],
)
def test_a_new_currency_needs_every_price_again(desk, edit, cause):
    desk.edit(DOLLARS)
    with pytest.raises(Invalid, match=cause):
        desk.edit(edit | {"currency": "JPY"})
    desk.edit({"from": 20, "currency": "JPY", "cpc": "60", "campaigns": {"launch": {}}, "replaces": True})
    desk.edit({"from": 10, "currency": "JPY", "cpc": "60", "campaigns": {"launch": {"cpc": "80"}}})
    assert desk.cpc(9, 10, 20, campaign="launch") == ["0.55", "80", "60"]


@pytest.mark.parametrize(
    ("later", "replaces"), [({"cpc": "0.70"}, False), (DOLLARS | {"currency": "EUR"}, False), ({"cpm": "1"}, True)]
)
def test_a_correction_ends_where_its_price_is_replaced_and_says_so(desk, later, replaces):
    desk.edit(DOLLARS)
    desk.edit(later | {"from": 20})
    (note,) = desk.edit(DOLLARS | {"from": 10, "cpc": "0.30", "replaces": replaces})
    assert f"ends at {format_minute(START + 20)}" in note
    assert desk.cpc(9, 19, 20) == ["0.40", "0.30", later.get("cpc", "0.40")]


def test_a_correction_outlasts_whatever_changed_no_price(desk):
    desk.edit({"currency": "USD", "cpc": "0.40"})
    desk.edit({"cpc": "0.4"}, tz="Asia/Tokyo")
    desk.set_rates(Rates("USD", "Asia/Tokyo", cpc="0.40"), START + 20)
    desk.edit({"from": 30, "cpm": "1"})
    (note,) = desk.edit({"from": -10, "cpc": "0.90"})
    assert "also holds after" in note
    assert desk.cpc(-11, -10, 5, 25, 35) == ["0.40", *["0.90"] * 4]


@pytest.mark.parametrize("later", [{"cpc": "0.4"}, DOLLARS | {"replaces": True}])
def test_a_price_that_was_given_a_date_holds_from_then_although_it_changed_nothing(desk, later):
    desk.edit(DOLLARS)
    desk.edit(later | {"from": 20})
    (note,) = desk.edit({"from": 10, "cpc": "0.10"})
    assert f"ends at {format_minute(START + 20)}" in note
    assert desk.cpc(9, 19, 20) == ["0.40", "0.10", later["cpc"]]


def test_a_second_load_of_dated_prices_confirms_none(desk):
    for _ in range(2):
        desk.edit({"from": 0, "currency": "USD", "cpc": "0.40"}, {"from": 20, "cpc": "0.40", "cpm": "1"})
    desk.edit({"from": 30, "cpm": "1"})
    desk.edit({"from": 10, "cpc": "0.10"})
    assert desk.cpc(9, 10, 20, 30) == ["0.40", *["0.10"] * 3]


@pytest.mark.parametrize("how", ["in a file", "beside the other price"])
def test_a_dated_price_ends_a_discount_although_its_minute_has_another_change(desk, how):
    desk.edit({"currency": "USD", "cpm": "2", "cpc": "0.40"})
    desk.edit({"from": 20, "cpm": "3"})
    if how == "in a file":
        desk.edit({"from": 5, "cpc": "0.20"}, {"from": 20, "cpc": "0.40"})
        desk.edit({"from": 5, "cpc": "0.40"})
    else:
        desk.edit({"from": 20, "cpm": "3", "cpc": "0.40"})
    desk.edit({"from": 10, "cpc": "0.20"})
    assert desk.cpc(9, 10, 20) == ["0.40", "0.20", "0.40"]


def test_a_scheduled_price_outlasts_one_that_was_dated_back_to_meet_it(desk):
    desk.edit({"currency": "USD", "cpc": "0.40"})
    for minute, cpc in (20, "0.50"), (10, "0.50"), (10, "0.45"):
        desk.edit({"from": minute, "cpc": cpc})
    assert desk.cpc(9, 10, 20) == ["0.40", "0.45", "0.50"]


def test_a_free_period_ends_only_for_the_prices_that_are_dated_into_it(desk):
    desk.edit(DOLLARS | {"from": 20, "cpm": "2"})
    desk.edit({}, tz="Europe/Berlin")
    desk.edit({"from": 5}, tz="Asia/Tokyo")
    assert "begins with the first rates" in desk.edit({"campaigns": {"video": {"cpc": "3"}}})[0]
    assert (desk.tariff.tz, desk.cpc(19, 20, campaign="video")) == ("Asia/Tokyo", [None, "3"])
    desk.edit({"from": 10, "cpc": "1"})
    assert desk.cpc(9, 10, 20, campaign="launch") == [None, "1", "0.55"]
    assert [desk.tariff.price(START + minute, "other").cpm for minute in (10, 20)] == [0, 2]


def test_thousands_of_changes_with_large_tables_are_one_record(desk):
    campaigns = {f"c{n}": {"cpc": "1"} for n in range(500)}
    desk.edit(
        {"from": 0, "currency": "USD", "campaigns": campaigns}, *({"from": n, "cpm": str(n)} for n in range(1, 2000))
    )
    desk.edit({"from": 0, "campaigns": {"c7": {"cpc": "2"}}})
    assert desk.cpc(0, 1999, campaign="c7") == ["2", "2"]
    assert sum(map(len, desk.world.timeline.books["a1"].entries.values())) < 1000
    with pytest.raises(Invalid, match="length <= 5001"):
        desk.edit(*[{}] * 5002)


MINUTES = range(-20, 25)
FIELDS = [(campaign, name) for campaign in (None, "x", "y") for name in ("cpm", "cpc")]
FREE = {(None, "cpm"): Decimal(0), (None, "cpc"): Decimal(0)}


class Model:
    """Each minute's currency and prices, and the minutes at which a request has left each of them changing."""

    def __init__(self):
        self.prices, self.changes, self.tz = dict.fromkeys(MINUTES), set(), "UTC"
        self.named = defaultdict(list)

    def edit(self, edits, is_dated):
        is_new, was = not any(self.prices.values()), dict(self.prices)
        ends = self.changes | {each for minute in MINUTES[1:] for each in self._steps(minute)}
        for start, currency, named, replaces in edits:
            before = self.prices[start]
            is_whole = replaces or (before and before["currency"] != currency)
            changing = {key for at, key in ends if at == start}
            until_now = before or FREE | {"currency": currency}
            if is_dated and until_now == (FREE if replaces else until_now) | named | {"currency": currency}:
                if replaces and not changing:
                    self.changes.add((start, "currency"))
                elif not replaces and "currency" not in changing:
                    is_repeat = changing & {*named} and {*named} in (self.named[start] or [{*named}])
                    if not is_repeat and {*named} - changing:
                        self.changes |= {(start, key) for key in named}
                        self.named[start].append({*named})
            elif until_now != (FREE if replaces else until_now) | named | {"currency": currency}:
                self.named[start].append({*named})
                self.changes |= {(start, key) for key in named if until_now.get(key) != named[key] and was[start]}
            for key in [None] if is_whole else named:
                for minute in range(start, MINUTES.stop):
                    if minute > start and any(at == minute and (is_whole or k in (key, "currency")) for at, k in ends):
                        break
                    now = self.prices[minute] or FREE | {"currency": currency}
                    if not is_whole and now["currency"] != currency:
                        break
                    self.prices[minute] = FREE | named | {"currency": currency} if is_whole else now | {key: named[key]}
        starts = {start for start, *_ in edits} | {at for at, _ in ends}
        self.changes |= {each for at in starts if self.prices[at] != was[at] for each in self._steps(at)}
        if is_new:
            self.changes |= {(edits[0][0], key) for key in FREE}

    def _steps(self, minute):
        if not (now := self.prices[minute]):
            return set()
        before = self.prices.get(minute - 1) or FREE | {"currency": now["currency"]}
        return {(minute, key) for key, _ in before.items() ^ now.items()}


def stored(tariff, minute):
    if not tariff.at(START + minute).has_prices:
        return None
    rates = tariff.rates_at(START + minute)
    owners = {None: rates, **rates.campaigns}
    texts = {(owner, name): getattr(owners.get(owner), name, None) for owner, name in FIELDS}
    return {key: Decimal(text) for key, text in texts.items() if text} | {"currency": rates.currency}


@pytest.mark.parametrize("seed", range(60))
def test_edits_change_only_what_they_name(desk, seed):
    rng, model, values = random.Random(seed), Model(), iter(range(1, 10_000))
    for _ in range(12):
        priced = [minute for minute in MINUTES if model.prices[minute]]
        is_undated = priced and rng.random() < 0.3
        starts = sorted(rng.sample(MINUTES[1:], rng.randint(1, 3)))
        if is_undated:
            starts = [max(priced[0], desk.world.timeline.time // MINUTE_MS + 1 - START)]
        edits, bodies = [], []
        for start in starts:
            currency = (model.prices[start] or model.prices[priced[0]])["currency"] if priced else "USD"
            is_foreign = len(starts) == 1 and rng.random() < 0.2
            replaces = len(starts) == 1 and rng.random() < 0.15
            currency = rng.choice(("USD", "EUR", "JPY")) if is_foreign else currency
            keys = FIELDS if is_foreign else rng.sample(FIELDS, rng.randint(not priced, 2))
            # A price is new or, to make edits that change nothing, the one in force.
            keep = len(starts) == 1 and rng.random() < 0.3
            named = {key: (keep and (model.prices[start] or {}).get(key)) or Decimal(next(values)) for key in keys}
            body = {} if is_undated else {"from": start}
            body |= {"currency": currency, "replaces": replaces} if is_foreign or replaces or not priced else {}
            for (campaign, name), price in named.items():
                (body.setdefault("campaigns", {}).setdefault(campaign, {}) if campaign else body)[name] = str(price)
            edits.append((start, currency, named, replaces))
            bodies.append(body)
        zone = {"tz": rng.choice(("UTC", "Asia/Tokyo", "America/Havana"))} if rng.random() < 0.3 else {}
        model.tz = zone.get("tz", model.tz)
        model.edit(edits, not is_undated)
        desk.edit(*bodies, **zone, dry_run=True)
        desk.edit(*bodies, **zone)
        tariff = desk.tariff
        assert ({minute: stored(tariff, minute) for minute in MINUTES}, tariff.tz) == (model.prices, model.tz), bodies
        desk.edit(*bodies, **zone)
        assert desk.tariff.revisions == tariff.revisions, "loading it again changes nothing"
        desk.world.now += rng.choice((0, MINUTE_MS))
        desk.world.tick()
