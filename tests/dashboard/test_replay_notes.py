"""An advertiser who comes after a replay is told what it changed, and no other advertiser is."""

from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import (
    CLOSING_MS,
    MINUTE,
    PHONE,
    QUICK,
    column,
    events,
    fits_the_screen,
    minutes_ago,
    press,
    save,
    set_rates,
)


def test_a_later_visitor_sees_the_counts_before_and_after(start_cluster, dashboard):
    cluster, old = start_cluster(*QUICK), minutes_ago(3000)
    hit = events(4, "hit", type="click", time=old) + events(6, "hit", "c2", type="click", time=old, publisher="bot")
    save(cluster, hit + events(3, "hit", time=old) + events(5, "spared", type="click", time=old))
    assert cluster.post("/v1/epochs", {"rules": {"block_publishers": ["bot"]}, "replay_from": old}).status == 202
    wait_until(lambda: cluster.get("/v1/epochs/2").json()["state"] == "active", "the replay", CLOSING_MS / 1000)
    save(cluster, events(2, "hit", type="click", time=old))
    cluster.stop()
    cluster.start()

    page = dashboard(cluster, "hit", options=PHONE).page
    expect(page.locator("#replays")).to_contain_text(", billable clicks went from 10 to 4. A change to what")
    assert fits_the_screen(page)
    spared = cluster.get("/v1/epoch-notes", token=cluster.token("advertiser", "spared"))
    assert spared.json() == {"notes": {}, "replays": {}}
    expect(dashboard(cluster, "spared").page.locator("#replays")).to_be_hidden()


def test_a_note_has_each_campaigns_part_comes_back_and_explains_the_right_credit(start_cluster, dashboard):
    cluster, old = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "shop", cpc="1.00", tz="Asia/Kathmandu")
    for count, campaign, publisher in (4, "c1", "good"), (3, "c2", "good"), (2, "c2", "bot"), (1, "c2", "farm"):
        save(cluster, events(count, "shop", campaign, type="click", time=old, publisher=publisher))

    def invoice(number):
        period = {"advertiser": "shop", "from": old + number * MINUTE, "to": old + (number + 1) * MINUTE}
        return cluster.post("/v1/invoices", period).json()["id"]

    invoice(0)
    credits = []
    for number, publisher in enumerate(["bot", "farm"], 2):
        order = {"add": {"block_publishers": [publisher]}, "replay_from": old, "notice": f"<b>{publisher}</b> is out"}
        assert cluster.post("/v1/epochs", order).status == 202
        path = f"/v1/epochs/{number}"
        wait_until(lambda path=path: cluster.get(path).json()["state"] == "active", "the replay", CLOSING_MS / 1000)
        credits.append(invoice(number - 1))

    board = dashboard(cluster, "shop", options=PHONE, range="7d")
    page, notes = board.page, board.page.locator("#replays p")
    page.route("**/rates/history*", lambda route: (page.wait_for_timeout(1500), route.continue_()))
    page.reload()
    assert "(Asia/Kathmandu), billable clicks went from 8 to 7" in notes.first.inner_text()
    press(page, "c2")
    expect(notes).to_contain_text([f"In c2, billable clicks went from {change}." for change in ("4 to 3", "6 to 4")])
    press(page, "c1")
    expect(notes.first).to_contain_text("In c1, nothing changed.")
    press(notes.last, "Dismiss")
    expect(notes).to_have_count(1)
    press(page, "Show 1 earlier note")
    expect(notes).to_contain_text(["(epoch 3)", "(epoch 2)"])
    assert fits_the_screen(page)

    for name, publisher in zip(credits, ["bot", "farm"], strict=True):
        board = dashboard(cluster, "shop", view="invoices", invoice=name)
        expect(column(board.page, "invoice-adjustments", 5)).to_have_text(f"new rules“<b>{publisher}</b> is out”")
        assert f"<b>{publisher}</b> is out" in [row["notice"] for row in board.csv("invoice")]
