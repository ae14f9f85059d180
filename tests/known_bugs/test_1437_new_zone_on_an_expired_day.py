"""A daily budget in a new zone counts expired minutes from before its day."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from kestrel.billing.money import Budgets
from kestrel.settings import MINUTE_MS
from tests.billing.test_budgets import USD, Budgeted
from tests.billing.test_ledger import age
from tests.known_bugs.expecting import known_bug, require
from tests.serving.world import START

EXPIRED = pytest.param(True, marks=known_bug("expired minutes are kept by the days of the earlier zone"))


@pytest.mark.parametrize("has_expired", [False, EXPIRED])
def test_yesterdays_clicks_use_nothing_of_todays_budget(tmp_path: Path, has_expired: bool) -> None:
    """`START` is 08:00 in UTC, and midnight in Pitcairn."""
    shop = Budgeted(tmp_path, replace(USD, budgets=Budgets(total="99")), retention=25)
    shop.send(5, START - 1)
    shop.send(1, START)
    if has_expired:
        age(shop, START + 1)
    while (minute := shop.world.timeline.exact_until - 1) <= START:
        shop.world.settle()
    shop.edit({"from": minute * MINUTE_MS, "budgets": {"day": "4"}}, tz="Pacific/Pitcairn")
    shop.send(20, minute)
    require((total := shop.issue(minute, minute + 1).total) == "3.60", f"it bills {total}")
