"""Old prices are shown as live."""

from tests.backup.story import HOUR
from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("rates are read once a minute", strict=False)
def test_a_backdated_price_shows_within_seconds(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(3, start))
    board = dashboard(cluster, "a1", range="24h")
    board.expect_tiles(spend="$3.00")
    set_rates(cluster, "a1", cpc="5", **{"from": start - HOUR})
    body = board.page.locator("body")
    is_right = within(6, lambda: board.tile("spend").inner_text() == "$15.00")
    require(is_right or body.get_attribute("data-freshness") != "live", "the old spend is shown as live 6 s later")
