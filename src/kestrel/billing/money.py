"""Rates and prices. All arithmetic is exact, and each amount is rounded once."""

import re
from collections.abc import Collection, Iterable, Iterator, Mapping
from decimal import ROUND_HALF_EVEN, Context, Decimal
from typing import Annotated, NamedTuple

from babel import numbers
from msgspec import UNSET, Struct, UnsetType, field
from msgspec.structs import replace

from kestrel import levels
from kestrel.billing.usage import Usage
from kestrel.counting.types import TYPE_NAME
from kestrel.errors import Invalid
from kestrel.http.tokens import check_name
from kestrel.serving.calendar import zone_named

RATES_KEY = "rates"
"""Of the entry that opens an advertiser's books. It stays in the timeline, so the key tells who has rates."""
BUDGETS_KEY = "budgets"
"""Of an entry that comes with its first budget. It stays too, so that nobody else pays for budgets."""
RESIDENT_KEYS = RATES_KEY, BUDGETS_KEY
PRICES = ("cpm", "cpc")
EXACT_DIGITS = 21
"""No amount has more places: a price has 12, and a sum 9."""

_PRICE = re.compile(r"\d{1,15}(\.\d{1,12})?", re.ASCII)
_MAY_GROUP_THOUSANDS = re.compile(r"-?[1-9]\d{0,2}\.\d{3}", re.ASCII)
EXACT = Context(prec=80, rounding=ROUND_HALF_EVEN)
"""Far more digits than a price times a 64-bit count can have, so nothing is rounded before the amount is."""


class TypePrice(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    """A type costs its valid events times `each`, plus its sum times `of_sum`."""

    each: str | None = None
    of_sum: str | None = None


TYPE_PRICES = TypePrice.__struct_fields__


class Price(NamedTuple):
    cpm: Decimal
    cpc: Decimal
    types: tuple[tuple[str, Decimal, Decimal], ...] = ()
    """Each type that costs anything, in order, with `each` and `of_sum`."""

    def amount(self, usage: Usage, digits: int) -> Decimal:
        """Rounded half to even to `digits` after the point. Negative counts give a credit."""
        return rounded(self.cost(usage), digits)

    def cost(self, usage: Usage) -> Decimal:
        exact = EXACT.fma(self.cpm.scaleb(-3, EXACT), usage.impressions, EXACT.multiply(self.cpc, usage.clicks))
        for name, each, of_sum in self.types:
            exact = EXACT.add(exact, type_cost(usage, name, each, of_sum))
        return exact


def type_cost(usage: Usage, name: str, each: Decimal, of_sum: Decimal) -> Decimal:
    used = usage.of_type(name)
    return EXACT.fma(each, used.count, EXACT.multiply(of_sum, Decimal(used.sum or 0)))


def rounded(amount: Decimal, digits: int) -> Decimal:
    return EXACT.plus(amount.quantize(Decimal(1).scaleb(-digits), context=EXACT))  # `plus` turns -0 into 0


class Budgets(Struct, frozen=True, forbid_unknown_fields=True):
    """Decimal text. Null ends a budget, and one that is left out stays."""

    day: str | UnsetType | None = UNSET
    total: str | UnsetType | None = UNSET


BUDGETS = Budgets.__struct_fields__
NamedBudgets = Annotated[Budgets | UnsetType | None, levels.Since(7)]
"""Only requests and answers have them. They are stored apart from the prices."""


class CampaignRates(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    cpm: str | None = None
    cpc: str | None = None
    prices: Annotated[dict[str, TypePrice], levels.Since(5)] = {}
    """An entry replaces the default one for its type."""
    budgets: NamedBudgets = UNSET

    def named_budgets(self) -> Iterator[tuple[str, str | None]]:
        if self.budgets is not UNSET:
            own = self.budgets or Budgets(None, None)
            yield from ((kind, text) for kind in BUDGETS if (text := getattr(own, kind)) is not UNSET)

    def named(self) -> Iterator[tuple[str, str]]:
        """The prices that it gives, under names such as `cpm` and `conversion.each`. An empty entry is free."""
        yield from ((name, text) for name in PRICES if (text := getattr(self, name)) is not None)
        for kind, price in self.prices.items():
            for name in TYPE_PRICES:
                if (text := "0" if price == TypePrice() else getattr(price, name)) is not None:
                    yield f"{kind}.{name}", text

    def with_price(self, name: str, text: str) -> "CampaignRates":
        """`name` is as in `named`."""
        kind, _, member = name.rpartition(".")
        if not kind:
            return replace(self, **{member: text})
        price = replace(self.prices.get(kind, TypePrice()), **{member: text})
        return replace(self, prices=dict(sorted((self.prices | {kind: price}).items())))


class Rates(Struct, frozen=True, forbid_unknown_fields=True):
    """Prices are decimal text: `cpm` for a thousand valid impressions, `cpc` for a valid click."""

    currency: str
    tz: str = "UTC"
    cpm: str = "0"
    cpc: str = "0"
    campaigns: dict[str, CampaignRates] = {}
    prices: Annotated[dict[str, TypePrice] | UnsetType, levels.Since(5)] = UNSET
    budgets: NamedBudgets = UNSET

    def check(self) -> None:
        check_terms(self.currency, CampaignRates(self.cpm, self.cpc, self.prices or {}, self.budgets), self.campaigns)
        zone_named(self.tz)

    def price(self, campaign: str) -> Price:
        own = self.campaigns.get(campaign, CampaignRates())
        prices = sorted(((self.prices or {}) | own.prices).items())
        types = [(name, Decimal(price.each or 0), Decimal(price.of_sum or 0)) for name, price in prices]
        return Price(Decimal(own.cpm or self.cpm), Decimal(own.cpc or self.cpc), tuple(t for t in types if any(t[1:])))

    def priced_types(self) -> set[str]:
        return set(self.prices or ()).union(*(own.prices for own in self.campaigns.values()))


class NewRates(Rates, frozen=True, forbid_unknown_fields=True):
    """Without `from`, the first rates apply to all traffic, and later ones from the next whole minute."""

    start: str | int | None = field(default=None, name="from")


def check_terms(currency: str | None, default: CampaignRates, campaigns: Mapping[str, CampaignRates]) -> None:
    if currency is not None and not numbers.is_currency(currency):
        raise Invalid(f"currency {currency[:64]!r} is unknown; give an ISO 4217 code such as USD")
    _check_prices(default, "")
    for campaign, own in campaigns.items():
        _check_prices(own, f" of {check_name(campaign, 'campaign')}")


def _check_prices(prices: CampaignRates, whose: str) -> None:
    for kind in prices.prices:
        if not TYPE_NAME.fullmatch(kind):
            raise Invalid(f"the prices{whose} name {kind[:64]!r}, which is no type of event")
    for name, text in prices.named():
        check_price(text, f"the {name}{whose}")
    for kind, limit in prices.named_budgets():
        if limit is not None:
            check_price(limit, f"the {'daily' if kind == 'day' else 'total'} budget{whose}", "an amount")


def check_types(rates: Rates, known: Collection[str]) -> None:
    """A misspelt type would be free, and nobody would notice before the invoice."""
    if unknown := rates.priced_types().difference(known):
        raise Invalid(f"the prices name the type {min(unknown)!r}, and this cluster has only {', '.join(known)}")


def check_price(text: str, what: str, kind: str = "a price") -> None:
    if not _PRICE.fullmatch(text):
        raise Invalid(
            f'{what} is {text[:64]!r}; write {kind} like "2.50": '
            "not negative, with at most 15 digits before the point and 12 after it"
        )


def in_minor_units(text: str, what: str, currency: str, digits: int) -> Decimal:
    if digits < 3 and _MAY_GROUP_THOUSANDS.fullmatch(text):
        raise Invalid(
            f"{what} is {text!r}, but amounts in {currency} have {digits} digits after the point; if its point groups "
            f"thousands, write {text.replace('.', '')}"
        )
    if rounded(amount := Decimal(text), digits) != amount:
        raise Invalid(f"{what} is {text!r}, but amounts in {currency} have {digits} digits after the point")
    return amount


def add_up(amounts: Iterable[Decimal], digits: int = 0) -> Decimal:
    """The sum has at least `digits` after the point."""
    total = Decimal(0).scaleb(-digits)
    for amount in amounts:
        total = EXACT.add(total, amount)
    return total


def installed_digits(currency: str) -> int:
    """The digits of the minor unit. Versions of Babel disagree, so the answer is stored and not asked for again."""
    return numbers.get_currency_precision(currency)
