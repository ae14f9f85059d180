"""An invoice quotes notices on adjustments that they didn't cause."""

from playwright.sync_api import expect

from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save


@known_bug("notices are matched by span, not by campaign")
def test_each_adjustment_quotes_only_the_replay_that_changed_it(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(5, start, "A", publisher="A") + clicks(5, start, "B", publisher="B"))
    ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))
    for name in "AB":
        order(cluster, add={"block_publishers": [name]}, replay_from=start, notice=f"About {name}.")
    second = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start + MINUTE, "to": start + 2 * MINUTE}))
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("About A.")
    quoted = {row["campaign"]: row["notice"] for row in board.csv("invoice") if row["row"] == "adjustment"}
    require(quoted == {"A": "About A.", "B": "About B."}, quoted)
