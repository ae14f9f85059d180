"""The pages deny nothing that they can't know, and show a note only to those it is for."""

from playwright.sync_api import expect

from tests.backup import story
from tests.cluster import event, wait_until
from tests.dashboard.pages import minutes_ago, set_rates
from tests.known_bugs.clusters import QUICK, clicks, order
from tests.serving.reading import MINUTE, ok, save


def test_an_invoice_with_adjustments_in_an_old_currency_does_not_deny_them(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(120)
    set_rates(cluster, "a1", cpc="1")
    first = {"advertiser": "a1", "from": start, "to": start + MINUTE}
    wait_until(lambda: cluster.post("/v1/invoices", first).status == 200, "the first invoice")
    set_rates(cluster, "a1", currency="EUR", cpc="1", **{"from": start + MINUTE})
    save(cluster, clicks(7, start))
    second = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start + MINUTE, "to": start + 2 * MINUTE}))
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])
    expect(board.page.locator("#invoice-facts")).to_contain_text("Adjustments in USD$7.00")
    assert "No earlier period had changed" not in board.page.locator("#invoice-adjustments").inner_text()
    others = [(row["invoice"], row["amount"]) for row in board.csv("invoice") if row["currency"] == "USD"]
    assert others == [(second["other_currencies"][0]["id"], "7.00")]


def test_an_analyst_gets_no_note(start_cluster):
    cluster = start_cluster(*QUICK)
    number = order(cluster, add={"block_users": ["u7"]}, note="a private matter")
    for path in "/v1/epochs", f"/v1/epochs/{number}":
        assert b"a private matter" in story.read(cluster, path).body
        reply = cluster.get(path, token=cluster.token("analyst"))
        assert (reply.status, b"a private matter" in reply.body) == (200, False)


def test_rejections_get_no_all_clear_without_their_gateway_and_return_with_it(start_cluster, visit):
    cluster = start_cluster(*QUICK)
    assert cluster.send([event(f"e{n}", type="hover") for n in range(3000)], node=2).status == 422
    page = visit(cluster, "/admin", token=cluster.admin_token)
    expect(page.locator("#rejections-alarm")).to_be_visible()
    wait_until((cluster.node_dir(2) / "rejections.json").exists, "the sample is saved")
    cluster.kill(2)
    expect(page.locator("#refusals-note")).to_contain_text("2 of")
    expect(page.locator("#rejections")).to_contain_text("Unknown for 1 gateway")
    cluster.restart(2)
    expect(page.locator("#rejections-lost")).to_contain_text("3,000 of 3,000")
