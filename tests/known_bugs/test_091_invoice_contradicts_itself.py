"""An invoice contradicts itself after a change of currency."""

from playwright.sync_api import expect

from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks
from tests.known_bugs.expecting import known_bug, require
from tests.serving.reading import MINUTE, ok, save


@known_bug("the section and the CSV ignore other currencies")
def test_an_invoice_with_adjustments_in_an_old_currency_does_not_deny_them(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    set_rates(cluster, "a1", cpc="1")
    ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))
    set_rates(cluster, "a1", currency="EUR", cpc="1", **{"from": start + MINUTE})
    save(cluster, clicks(7, start))
    second = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start + MINUTE, "to": start + 2 * MINUTE}))
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])
    expect(board.page.locator("#invoice-facts")).to_contain_text("Adjustments in USD$7.00")
    section = board.page.locator("#invoice-adjustments").inner_text()
    require("No earlier period had changed" not in section, "the page names $7.00 of adjustments, and denies any")
    require("USD" in [row["currency"] for row in board.csv("invoice")], "the CSV omits them")
