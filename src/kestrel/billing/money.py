"""Rates and prices. All arithmetic is exact, and each amount is rounded once."""

import re
from collections.abc import Iterable, Mapping
from decimal import ROUND_HALF_EVEN, Context, Decimal
from functools import cache

from babel import numbers
from msgspec import Struct

from kestrel.billing.stored import decode
from kestrel.errors import Invalid
from kestrel.serving.calendar import zone_named

RATES_KEY = "rates"

_PRICE = re.compile(r"\d{1,15}(\.\d{1,12})?", re.ASCII)
_EXACT = Context(prec=80, rounding=ROUND_HALF_EVEN)
"""Far more digits than a price times a 64-bit count can have, so nothing is rounded before the amount is."""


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
        if not numbers.is_currency(self.currency):
            raise Invalid(f"currency {self.currency[:64]!r} is unknown; give an ISO 4217 code such as USD")
        zone_named(self.tz)
        prices: list[tuple[str, str | None]] = [("cpm", self.cpm), ("cpc", self.cpc)]
        for campaign, own in self.campaigns.items():
            prices += [(f"the cpm of {campaign}", own.cpm), (f"the cpc of {campaign}", own.cpc)]
        for name, text in prices:
            if text is not None and not _PRICE.fullmatch(text):
                raise Invalid(
                    f'{name} is {text[:64]!r}; write a price like "2.50": '
                    "not negative, with at most 15 digits before the point and 12 after it"
                )

    def price(self, campaign: str, impressions: int, clicks: int) -> Decimal:
        """Rounded half to even to the currency's minor unit. Negative counts give a credit."""
        own = self.campaigns.get(campaign, CampaignRates())
        per_impression = Decimal(own.cpm or self.cpm).scaleb(-3, _EXACT)
        amount = _EXACT.fma(per_impression, impressions, _EXACT.multiply(Decimal(own.cpc or self.cpc), clicks))
        return _EXACT.plus(amount.quantize(_minor_unit(self.currency), context=_EXACT))  # `plus` turns -0 into 0


def add_up(amounts: Iterable[Decimal], currency: str) -> Decimal:
    total = 0 * _minor_unit(currency)
    for amount in amounts:
        total = _EXACT.add(total, amount)
    return total


def current_rates(entries: Mapping[str, bytes]) -> Rates | None:
    """The rates in the entries of an advertiser's books."""
    return decode(entries[RATES_KEY], Rates) if RATES_KEY in entries else None


def price_changes(rates: Rates, changes: Mapping[str, tuple[int, int]]) -> Decimal:
    """What a change of (impressions, clicks) for each campaign is worth."""
    return add_up((rates.price(campaign, *change) for campaign, change in changes.items()), rates.currency)


@cache
def _minor_unit(currency: str) -> Decimal:
    return Decimal(1).scaleb(-numbers.get_currency_precision(currency))
