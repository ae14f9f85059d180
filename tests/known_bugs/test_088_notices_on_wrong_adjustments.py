"""An invoice quotes a notice on a period in which its replay left the campaign alone."""

from playwright.sync_api import expect

from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks, order
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save


@known_bug("a replay records which campaigns it changed, but not in which minutes")
def test_each_period_quotes_only_the_replay_that_changed_it(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(5, start, publisher="A") + clicks(5, start + MINUTE, publisher="B"))

    def issue(minute):
        period = {"from": start + minute * MINUTE, "to": start + (minute + 1) * MINUTE}
        return ok(cluster.post("/v1/invoices", {"advertiser": "a1", **period}))["id"]

    first, second = issue(0), issue(1)
    for name in "AB":
        order(cluster, add={"block_publishers": [name]}, replay_from=start, notice=f"About {name}.")
    board = dashboard(cluster, "a1", view="invoices", invoice=issue(2))
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("About A.")
    quoted = {row["corrects_invoice"]: row["notice"] for row in board.csv("invoice") if row["row"] == "adjustment"}
    require(quoted == {first: "About A.", second: "About B."}, quoted)
