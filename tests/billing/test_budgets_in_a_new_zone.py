"""A daily budget in a new zone never counts expired minutes from before its day (bug 1437)."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing.money import Budgets
from kestrel.errors import Expired
from kestrel.settings import MINUTE_MS
from tests.billing.test_budgets import USD, Budgeted
from tests.billing.test_ledger import age
from tests.serving.world import START

ZONE = "Pacific/Pitcairn"
"""`START` is 08:00 in UTC, and midnight there."""


def after_midnight(folder: Path, has_expired: bool, zone: str = "UTC") -> tuple[Budgeted, int]:
    shop = Budgeted(folder, replace(USD, budgets=Budgets(total="99"), tz=zone), retention=25)
    shop.send(5, START - 1)
    shop.send(1, START)
    if has_expired:
        age(shop, START + 1)
    while (minute := shop.world.timeline.exact_until - 1) <= START:
        shop.world.settle()
    return shop, minute


@pytest.mark.parametrize(("has_expired", "zone"), [(False, "UTC"), (True, ZONE)])
def test_yesterdays_clicks_use_nothing_of_todays_budget(tmp_path: Path, has_expired: bool, zone: str) -> None:
    shop, minute = after_midnight(tmp_path, has_expired, zone)
    shop.edit({"from": minute * MINUTE_MS, "budgets": {"day": "4"}}, tz=ZONE)
    shop.send(20, minute)
    assert shop.issue(minute, minute + 1).total == "3.60"


@pytest.mark.parametrize("zone_comes_first", [False, True])
def test_it_is_refused_if_its_midnight_expired_in_another_zone(tmp_path: Path, zone_comes_first: bool) -> None:
    shop, minute = after_midnight(tmp_path, has_expired=True)
    if zone_comes_first:
        shop.edit(tz=ZONE)
    with pytest.raises(Expired, match="date it from"):
        shop.edit({"from": minute * MINUTE_MS, "budgets": {"day": "4"}}, tz=ZONE)
    shop.edit({"from": (START + 24 * 60) * MINUTE_MS, "budgets": {"day": "4"}}, tz=ZONE)
