"""Today's prices of a partition's advertisers, as arrays. The arithmetic is that of `money.Price`, and as exact."""

from collections.abc import Iterator, Mapping
from datetime import datetime
from decimal import Decimal
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from kestrel.archive.series import key_range, run_starts
from kestrel.billing.caps import day_of
from kestrel.billing.money import TYPE_PRICES, TypePrice
from kestrel.billing.spend.campaigns import Campaigns, Entries, Numbers
from kestrel.billing.spend.messages import FRESHNESS
from kestrel.billing.spend.types import COUNT, Pairs, TypeLines, as_members, join
from kestrel.billing.tariff import Tariff
from kestrel.serving.calendar import zone_named

_PRICE = pa.decimal256(27, 12)
_FREE = pa.scalar(0, _PRICE)
AMOUNT = pa.decimal256(66, 21)
_SHIFT = 32
"""Two numbers make one key: the first goes above this many bits."""


class PricedPart(NamedTuple):
    """Minutes of today in which an advertiser has one set of prices."""

    start: int
    campaigns: Numbers
    """Those with prices of their own."""
    cpm: pa.Array
    cpc: pa.Array
    """The default price, and then each of those campaigns'."""
    other_currency: tuple[str, int] | None = None
    """Its code and digits, unless it is the advertiser's present one."""
    types: Mapping[str, list[TypePrice]] = {}
    """For each type that has a price, in the same order as `cpm`."""


class Account(NamedTuple):
    """One advertiser's day."""

    opening: bytes
    """Its JSON up to the first campaign."""
    digits: int
    parts: list[PricedPart]
    end: int
    valid_until: int

    @property
    def edges(self) -> list[int]:
        return [*(part.start for part in self.parts), self.end]


def open_account(advertiser: str, tariff: Tariff, minute: int, campaigns: Campaigns) -> Account:
    (start, end), now = day_of(minute, tariff.tz), tariff.at(minute)
    parts = [part_at(advertiser, tariff, first, minute, campaigns) for first in tariff.starts(start, end)]
    date = datetime.fromtimestamp(start * 60, zone_named(tariff.tz)).date().isoformat()
    about = {"advertiser": advertiser, "day": date, "tz": tariff.tz, "currency": now.rates.currency}
    opening = b'%b,%b,"campaigns":{' % (msgspec.json.encode(about)[:-1], FRESHNESS)
    return Account(opening, now.digits, parts, end, min(end, tariff.next_change(minute) or end))


def part_at(advertiser: str, tariff: Tariff, first: int, now: int, campaigns: Campaigns) -> PricedPart:
    """Minutes without rates cost nothing."""
    rates, prefix = tariff.rates_at(first), key_range(advertiser)[0]
    own, cpm, cpc, revision = rates.campaigns, rates.cpm, rates.cpc, tariff.at(first)
    is_other = revision.has_prices and rates.currency != tariff.at(now).rates.currency
    numbers = campaigns.numbers([prefix + name.encode() for name in own])
    prices = [cpm, *(each.cpm or cpm for each in own.values())], [cpc, *(each.cpc or cpc for each in own.values())]
    cpms, cpcs = (pa.array(texts, pa.string()) for texts in prices)
    defaults = {name: (rates.prices or {}).get(name, TypePrice()) for name in rates.priced_types()}
    types = {
        name: [price, *(each.prices.get(name, price) for each in own.values())] for name, price in defaults.items()
    }
    return PricedPart(first, numbers, cpms, cpcs, (rates.currency, revision.digits) if is_other else None, types)


class Lines(NamedTuple):
    """Today's valid events by campaign and part."""

    key: Numbers
    impressions: Numbers
    clicks: Numbers
    events: Numbers

    @property
    def campaign(self) -> Numbers:
        return self.key & (1 << _SHIFT) - 1

    def where(self, chosen: np.typing.NDArray[np.bool_]) -> "Lines":
        return Lines(*(column[chosen] for column in self))


def add_lines(*lines: Lines) -> Lines:
    keys, *counts = map(np.concatenate, zip(*lines, strict=True))
    coded = pc.dictionary_encode(pa.array(keys))
    return Lines(coded.dictionary.to_numpy(), *(_sums(coded.indices.to_numpy(), each, 0) for each in counts))


def _split_pairs(lines: Lines, campaigns: Campaigns) -> tuple[Lines, Pairs]:
    """The campaigns' own lines, and beside each of them the measures that other lines hold for it."""
    if not campaigns.pairs:
        return lines, {}
    number, pairs = lines.campaign, Pairs()
    pair = campaigns.pair.take(number)
    own = lines.where(pair < 0)
    line = pc.index_in(lines.key - number + campaigns.campaign.take(number), pa.array(own.key)).to_numpy()
    for measures, each in campaigns.pairs.items():
        some, pairs[measures] = pair == each, np.zeros((2, len(own.key)), np.int64)
        pairs[measures][:, line[some]] = lines.impressions[some], lines.clicks[some]
    return own, pairs


def _sums(groups: Numbers, values: Numbers, least: int) -> Numbers:
    """Exact up to 2^53 events."""
    return np.bincount(groups, values, least).astype(np.int64)


class Totals(NamedTuple):
    """By campaign."""

    impressions: Numbers
    clicks: Numbers
    amount: pa.Array
    is_listed: np.typing.NDArray[np.bool_]
    """It has events today, or a price of its own."""
    others: pa.Array
    """The JSON members for its types and for its amounts in other currencies, each after a comma."""


class PriceList:
    def __init__(self, accounts: Mapping[int, Account]) -> None:
        # A first part that nobody has, so that every search finds one.
        nobody = -1, 0, PricedPart(0, np.empty(0, np.int64), pa.array(["0"]), pa.array(["0"]))
        owned = [
            nobody,
            *((number, each.end, part) for number, each in sorted(accounts.items()) for part in each.parts),
        ]
        parts = [part for _, _, part in owned]
        self._starts = np.array([(number << _SHIFT) + part.start for number, _, part in owned])
        self._ends = np.array([(number << _SHIFT) + end for number, end, _ in owned])
        sizes = np.array([len(part.campaigns) for part in parts])
        self._defaults = np.cumsum(sizes + 1) - sizes - 1
        self._priced = np.concatenate([part.campaigns for part in parts])
        self._currencies = sorted({part.other_currency for part in parts if part.other_currency})
        numbers = {currency: number for number, currency in enumerate(self._currencies)}
        self._currency = np.array([numbers[part.other_currency] if part.other_currency else -1 for part in parts])
        self._own = pa.array(np.arange(len(parts)).repeat(sizes) << _SHIFT | self._priced)
        cpm, self._cpc = (
            pa.concat_arrays(each).cast(_PRICE) for each in ([p.cpm for p in parts], [p.cpc for p in parts])
        )
        self._per_impression = pc.multiply(cpm, pa.scalar(Decimal("0.001")))
        self._types: dict[str, list[pa.Array]] = {}
        """By type, the prices `each` and `of_sum`."""
        for name in {name for part in parts for name in part.types}:
            prices = [price for part in parts for price in part.types.get(name, [TypePrice()] * len(part.cpm))]
            self._types[name] = [
                pa.array([getattr(p, each) or "0" for p in prices]).cast(_PRICE) for each in TYPE_PRICES
            ]

    def lines(self, entries: Entries, owner: Numbers) -> Lines:
        """Leaves out what lies in no advertiser's today."""
        when = owner.take(entries.campaign) << _SHIFT | entries.minute
        part = self._starts.searchsorted(when, "right") - 1
        today = when < self._ends.take(part)
        counts = entries.impressions[today], entries.clicks[today], entries.events[today]
        return Lines((part << _SHIFT | entries.campaign)[today], *counts)

    def starts(self, lines: Lines) -> Numbers:
        """The first minute of each line's part."""
        return np.asarray(self._starts.take(lines.key >> _SHIFT) & (1 << _SHIFT) - 1)

    def totals(self, lines: Lines, numbered: Campaigns) -> Totals:
        is_listed = _sums(numbered.campaign.take(lines.campaign), lines.events, len(numbered)) > 0
        is_listed[self._priced] = True
        (lines, pairs), campaigns = _split_pairs(lines, numbered), len(numbered)
        part, campaign = lines.key >> _SHIFT, lines.campaign
        amounts, types = self._amounts(lines, pairs, campaigns)
        currency = self._currency.take(part)
        table = pa.table({"campaign": campaign, "currency": currency, "amount": amounts})
        sums = _amounts_by(table.filter(currency < 0), "campaign")
        place = np.full(campaigns, len(sums))
        place[sums["campaign"].to_numpy()] = np.arange(len(sums))
        amount = pa.concat_arrays([*sums["amount_sum"].cast(AMOUNT).chunks, pa.array([0], AMOUNT)]).take(place)
        impressions, clicks = (_sums(campaign, each, campaigns) for each in (lines.impressions, lines.clicks))
        has_events = sum((each[0] for each in pairs.values()), lines.impressions + lines.clicks) > 0
        others = self._as_members(table.filter((currency >= 0) & has_events), campaigns)
        return Totals(impressions, clicks, amount, is_listed, others if types is None else join(types, others))

    def costs(self, lines: Lines, numbered: Campaigns) -> Iterator[tuple[int, int, int, Decimal]]:
        """For each line: its advertiser, its part's first minute, its campaign and its unrounded amount."""
        lines, pairs = _split_pairs(lines, numbered)
        amounts = self._amounts(lines, pairs, len(numbered))[0].cast(pa.string()).to_pylist()
        owners, starts = np.divmod(self._starts.take(lines.key >> _SHIFT), 1 << _SHIFT)
        return zip(owners.tolist(), starts.tolist(), lines.campaign.tolist(), map(Decimal, amounts), strict=True)

    def _amounts(self, lines: Lines, pairs: Pairs, campaigns: int) -> tuple[pa.Array, pa.Array | None]:
        part, own = lines.key >> _SHIFT, pc.index_in(lines.key, self._own).fill_null(-1).to_numpy()
        price = np.where(own < 0, self._defaults.take(part), own + part + 1)
        amounts = pc.add(
            pc.multiply(self._per_impression.take(price), pa.array(lines.impressions).cast(COUNT)),
            pc.multiply(self._cpc.take(price), pa.array(lines.clicks).cast(COUNT)),
        )
        return self._add_types(lines, pairs, price, amounts, campaigns)

    def _add_types(
        self, lines: Lines, pairs: Pairs, price: Numbers, amounts: pa.Array, campaigns: int
    ) -> tuple[pa.Array, pa.Array | None]:
        """The lines' amounts with what their types cost, and each campaign's JSON members for its types."""
        campaign, basic = lines.campaign, {"impression": lines.impressions, "click": lines.clicks}
        texts, missing = [], np.zeros(len(campaign), np.int64)
        # All the campaigns without lines share one last row, since a list of prices may name very many.
        active = np.flatnonzero(np.bincount(campaign, minlength=campaigns))
        row_of, rows = np.full(campaigns, len(active)), len(active) + 1
        row_of[active] = np.arange(len(active))
        row = row_of.take(campaign)
        for name in sorted({*self._types, *(space.type for space, _ in pairs)}):
            own = TypeLines.of(name, pairs, basic.get(name), len(campaign))
            if name in self._types:
                each, of_sum = (prices.take(price) for prices in self._types[name])
                cost = pc.add(pc.multiply(each, pa.array(own.valid).cast(COUNT)), pc.multiply(of_sum, own.sum))
                amounts, needs_sum = pc.add(amounts, cost).cast(AMOUNT), np.asarray(pc.not_equal(of_sum, _FREE))
                missing += needs_sum * (own.valid - own.with_value)
                own = own._replace(summed=own.summed + needs_sum * own.valid)
            texts.append(TypeLines(*(_sums(row, each, rows) for each in own)).as_json(name, name not in basic))
        return amounts, as_members(texts, _sums(row, missing, rows)).take(row_of) if texts else None

    def _as_members(self, lines: pa.Table, campaigns: int) -> pa.Array:
        sums = _amounts_by(lines, "campaign", "currency").sort_by(
            [("campaign", "ascending"), ("currency", "ascending")]
        )
        campaign, currency = sums["campaign"].to_numpy(), sums["currency"].to_numpy()
        codes = pa.array([code for code, _ in self._currencies], pa.string()).take(currency)
        digits = np.array([digits for _, digits in self._currencies], np.int64).take(currency)
        amounts = as_text(sums["amount_sum"].cast(AMOUNT).combine_chunks(), digits)
        pairs, starts = pc.binary_join_element_wise('"', codes, '":"', amounts, '"', ""), run_starts(campaign)
        joined = pc.binary_join(pa.ListArray.from_arrays(np.append(starts, len(pairs)).astype(np.int32), pairs), ",")
        members = pc.binary_join_element_wise(',"other_currencies":{', joined, "}", "")
        place = np.full(campaigns, len(members))
        place[campaign.take(starts)] = np.arange(len(members))
        return pa.concat_arrays([members, pa.array([""])]).take(place)


def _amounts_by(lines: pa.Table, *columns: str) -> pa.Table:
    return lines.group_by(columns, use_threads=False).aggregate([("amount", "sum")])


def as_text(amounts: pa.Array, digits: Numbers) -> pa.Array:
    """Each is rounded half to even, to its own number of digits."""
    texts = pa.nulls(len(amounts), pa.string())
    for each in np.unique(digits).tolist():
        rounded = pc.round(amounts.filter(chosen := digits == each), each, "half_to_even")
        texts = pc.replace_with_mask(
            texts, chosen, rounded.cast(pa.decimal256(AMOUNT.precision, each)).cast(pa.string())
        )
    return texts
