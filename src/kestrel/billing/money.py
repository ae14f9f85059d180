"""Rates and prices. All arithmetic is exact, and each amount is rounded once."""

import re
from collections.abc import Iterable, Mapping
from decimal import ROUND_HALF_EVEN, Context, Decimal
from typing import NamedTuple

from babel import numbers
from msgspec import Struct, field

from kestrel.errors import Invalid
from kestrel.http.tokens import check_name
from kestrel.serving.calendar import zone_named

RATES_KEY = "rates"
"""Of the entry that opens an advertiser's books. It stays in the timeline, so the key tells who has rates."""
PRICES = ("cpm", "cpc")

_PRICE = re.compile(r"\d{1,15}(\.\d{1,12})?", re.ASCII)
_EXACT = Context(prec=80, rounding=ROUND_HALF_EVEN)
"""Far more digits than a price times a 64-bit count can have, so nothing is rounded before the amount is."""


class Price(NamedTuple):
    cpm: Decimal
    cpc: Decimal

    def amount(self, impressions: int, clicks: int, digits: int) -> Decimal:
        """Rounded half to even to `digits` after the point. Negative counts give a credit."""
        exact = _EXACT.fma(self.cpm.scaleb(-3, _EXACT), impressions, _EXACT.multiply(self.cpc, clicks))
        return _EXACT.plus(exact.quantize(Decimal(1).scaleb(-digits), context=_EXACT))  # `plus` turns -0 into 0


class CampaignRates(Struct, frozen=True, forbid_unknown_fields=True, omit_defaults=True):
    cpm: str | None = None
    cpc: str | None = None


class Rates(Struct, frozen=True, forbid_unknown_fields=True):
    """Prices are decimal text: `cpm` for a thousand valid impressions, `cpc` for a valid click."""

    currency: str
    tz: str = "UTC"
    cpm: str = "0"
    cpc: str = "0"
    campaigns: dict[str, CampaignRates] = {}

    def check(self) -> None:
        check_terms(self.currency, CampaignRates(self.cpm, self.cpc), self.campaigns)
        zone_named(self.tz)

    def price(self, campaign: str) -> Price:
        own = self.campaigns.get(campaign, CampaignRates())
        return Price(Decimal(own.cpm or self.cpm), Decimal(own.cpc or self.cpc))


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
    for name, text in ("cpm", prices.cpm), ("cpc", prices.cpc):
        if text is not None:
            check_price(text, f"the {name}{whose}")


def check_price(text: str, what: str) -> None:
    if not _PRICE.fullmatch(text):
        raise Invalid(
            f'{what} is {text[:64]!r}; write a price like "2.50": '
            "not negative, with at most 15 digits before the point and 12 after it"
        )


def add_up(amounts: Iterable[Decimal], digits: int = 0) -> Decimal:
    """The sum has at least `digits` after the point."""
    total = Decimal(0).scaleb(-digits)
    for amount in amounts:
        total = _EXACT.add(total, amount)
    return total


def installed_digits(currency: str) -> int:
    """The digits of the minor unit. Versions of Babel disagree, so the answer is stored and not asked for again."""
    return numbers.get_currency_precision(currency)
