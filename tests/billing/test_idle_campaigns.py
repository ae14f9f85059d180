"""Campaigns that have only a price must not slow the spend of the others."""

import numpy as np
import pyarrow as pa

from kestrel.archive.series import key_range
from kestrel.billing.money import TypePrice
from kestrel.billing.spend.campaigns import Campaigns, Entries
from kestrel.billing.spend.prices import Account, PricedPart, PriceList
from kestrel.billing.spend.types import TypeLines


def totals(idle):
    """The last campaign has three clicks, which lack the value that their price needs."""
    campaigns = Campaigns()
    numbers = campaigns.numbers([key_range("acme", f"c{n}")[0] for n in range(idle + 1)])
    campaigns.extend()
    prices = pa.array(["1"] * (idle + 2))
    part = PricedPart(0, numbers, prices, prices, None, {"click": [TypePrice(of_sum="1")] * (idle + 2)})
    price_list = PriceList({0: Account(b"", 2, [part], 10, 10)})
    entries = Entries(*(np.array([each]) for each in (idle, 5, 0, 3, 3)))
    return price_list.totals(price_list.lines(entries, campaigns.owner), campaigns)


def test_types_are_written_only_for_campaigns_with_events(monkeypatch):
    written, as_json = [], TypeLines.as_json
    monkeypatch.setattr(TypeLines, "as_json", lambda own, *rest: written.append(len(own.valid)) or as_json(own, *rest))
    *idle, active = totals(1000).others.to_pylist()
    assert set(idle) == {""} and '"missing":3' in active
    assert written == [2]
