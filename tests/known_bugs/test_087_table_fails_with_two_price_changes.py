"""The campaign table fails with many campaigns and two price changes."""

import re

from playwright.sync_api import expect

from tests.backup.story import DAY
from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("the page asks for too many minutes")
def test_the_table_ranks_campaigns_across_two_price_changes(start_cluster, dashboard):
    cluster, now = start_cluster(*QUICK), minutes_ago(0)
    set_rates(cluster, "a1", cpc="1")
    for days, cpc in [(20, "2"), (10, "3")]:
        set_rates(cluster, "a1", cpc=cpc, **{"from": now - days * DAY})
    save(cluster, [each for n in range(260) for each in clicks(1, now - 2 * DAY, f"c{n}")])
    body = dashboard(cluster, "a1", range="30d").page.locator("body")
    expect(body).to_contain_text(re.compile("of 260 campaigns|Not up to date"))
    require(within(4, lambda: "of 260 campaigns" in body.inner_text()), "the table says that it is not up to date")
