"""An adjustment quotes only the replays that changed its campaign."""

from playwright.sync_api import expect

from kestrel.limits import RESTATEMENTS
from tests.cluster import wait_until
from tests.dashboard.pages import MINUTE, QUICK, events, minutes_ago, save, set_rates
from tests.known_bugs.clusters import clicks, order
from tests.serving.reading import ok


def test_each_adjustment_quotes_only_the_replay_that_changed_it(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="1")
    for name in "ABC":
        save(cluster, events(5, "a1", name, type="click", time=start, publisher=name))
    ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))
    for name in "AB":
        order(cluster, add={"block_publishers": [name]}, replay_from=start, notice=f"About {name}.")
    save(cluster, events(7, "a1", "C", type="click", time=start))
    second = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start + MINUTE, "to": start + 2 * MINUTE}))
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])

    def quoted():
        return {row["campaign"]: row["notice"] for row in board.csv("invoice") if row["row"] == "adjustment"}

    expect(board.page.locator("#invoice-adjustments")).to_contain_text("About A.")
    assert quoted() == {"A": "About A.", "B": "About B.", "C": ""}

    board.page.route("**/v1/epoch-notes*", lambda route: route.fulfill(status=422, json={"detail": "unreadable"}))
    board.page.reload()
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("The notices could not be read.")
    assert quoted()["A"] == "The notices could not be read."


def test_each_period_quotes_only_the_replay_that_changed_it(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(5, start, publisher="A") + clicks(5, start + MINUTE, publisher="B"))

    def issue(minute):
        period = {"from": start + minute * MINUTE, "to": start + (minute + 1) * MINUTE}
        return wait_until(lambda: ok(cluster.post("/v1/invoices", {"advertiser": "a1", **period})))["id"]

    first, second = issue(0), issue(1)
    for name in "AB":
        order(cluster, add={"block_publishers": [name]}, replay_from=start, notice=f"About {name}.")
    board = dashboard(cluster, "a1", view="invoices", invoice=issue(2))
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("About A.")
    quoted = {row["corrects_invoice"]: row["notice"] for row in board.csv("invoice") if row["row"] == "adjustment"}
    assert quoted == {first: "About A.", second: "About B."}


def test_a_credit_keeps_its_notice_after_many_replays_for_others(start_cluster, dashboard):
    cluster, start = start_cluster("--partitions", "1", "--lateness", "1s", "--ahead", "1s"), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(5, start, publisher="A"))
    for number in range(RESTATEMENTS):
        save(cluster, clicks(1, start, advertiser="other", publisher=f"p{number}"))
    ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))
    order(cluster, add={"block_publishers": ["A"]}, replay_from=start, notice="About A.")
    for number in range(RESTATEMENTS):
        order(cluster, add={"block_publishers": [f"p{number}"]}, replay_from=start)
    second = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start + MINUTE, "to": start + 2 * MINUTE}))
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("About A. (Perhaps about other")
