from decimal import Decimal

import pytest

from kestrel.billing.money import CampaignRates, Rates, add_up, installed_digits
from kestrel.billing.usage import Usage
from kestrel.errors import Invalid


@pytest.mark.parametrize(
    ("rates", "impressions", "clicks", "amount"),
    [
        (Rates("USD", cpm="2.50", cpc="0.40"), 1000, 3, "3.70"),
        (Rates("USD", cpm="2.50"), 2, 0, "0.00"),
        (Rates("USD", cpm="2.50"), 6, 0, "0.02"),
        (Rates("USD", cpm="2.50"), 10, 0, "0.02"),
        (Rates("USD", cpm="2.50"), -6, 0, "-0.02"),
        (Rates("USD", cpm="2.50"), -1, 0, "0.00"),
        (Rates("USD", cpm="4", cpc="0.004"), 1, 1, "0.01"),
        (Rates("JPY", cpc="0.5"), 0, 5, "2"),
        (Rates("KWD", cpc="0.0015"), 0, 1, "0.002"),
        (Rates("USD", cpc="999999999999999.000000000001"), 0, 10**18, "999999999999999000000000001000000.00"),
        (Rates("USD", cpm="1", cpc="9", campaigns={"c1": CampaignRates(cpc="0")}), 1000, 1, "1.00"),
    ],
)
def test_a_line_is_rounded_once_half_to_even(rates: Rates, impressions: int, clicks: int, amount: str) -> None:
    assert format(rates.price("c1").amount(Usage(impressions, clicks), installed_digits(rates.currency)), "f") == amount


def test_sums_are_exact_and_keep_the_minor_unit() -> None:
    assert str(add_up([], 2)) == "0.00"
    assert str(add_up([Decimal("1e40"), Decimal("0.01")])) == "1" + "0" * 40 + ".01"


@pytest.mark.parametrize(
    "rates",
    [
        Rates("usd"),
        Rates("USD", tz="Nowhere"),
        *(Rates("USD", cpm=price) for price in ("", "-1", "NaN", "1e3", "2,50", "1\n", "0.0000000000001")),
        Rates("USD", campaigns={"c1": CampaignRates(cpc="Infinity")}),
    ],
)
def test_bad_rates_are_refused(rates: Rates) -> None:
    with pytest.raises(Invalid):
        rates.check()
