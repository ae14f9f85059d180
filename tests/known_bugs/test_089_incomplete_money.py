"""The page's money is incomplete, and its CSV files don't say so."""

from playwright.sync_api import expect

from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks
from tests.known_bugs.expecting import known_bug, require, within
from tests.serving.reading import save


@known_bug("campaigns beyond the 200 busiest get the default price")
def test_the_charts_csv_adds_up_to_what_is_owed(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    set_rates(cluster, "a1", cpc="1", campaigns={f"small{n}": {"cpc": "10"} for n in range(60)})
    large = [each for n in range(200) for each in clicks(3, start, f"large{n}")]
    save(cluster, large + [each for n in range(60) for each in clicks(1, start, f"small{n}")])
    board = dashboard(cluster, "a1", range="24h")
    expect(board.tile("spend")).to_contain_text("$")
    within(3, lambda: board.tile("spend").inner_text() == "$1,200.00")
    total = sum(float(row["estimated_spend"] or 0) for row in board.csv("chart"))
    require(total == 1200, f"it adds up to {total}, where 1200 is owed")
