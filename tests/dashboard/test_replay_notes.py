"""An advertiser who comes after a replay is told what it changed, and no other advertiser is."""

import re

from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import (
    CLOSING_MS,
    DAY,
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
from tests.known_bugs.clusters import order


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
        order(cluster, add={"block_publishers": [publisher]}, replay_from=old, notice=f"<b>{publisher}</b> is out")
        credits.append(invoice(number - 1))

    board = dashboard(cluster, "shop", options=PHONE, range="7d")
    page, notes = board.page, board.page.locator("#replays p")
    page.route("**/rates/history*", lambda route: (page.wait_for_timeout(1500), route.continue_()))
    page.reload()
    assert "(Asia/Kathmandu), billable clicks went from 8 to 7" in notes.first.inner_text()
    press(page, "c2")
    expect(notes).to_contain_text([f"In c2, billable clicks went from {change}." for change in ("4 to 3", "6 to 4")])
    press(page, "c1")
    expect(notes.first).to_contain_text(
        re.compile(r"In c1, billable impressions and clicks between .* add up as before")
    )
    press(notes.last, "Dismiss")
    expect(notes).to_have_count(1)
    press(page, "Show 1 earlier note")
    expect(notes).to_contain_text(["(epoch 3)", "(epoch 2)"])
    assert fits_the_screen(page)

    for name, publisher in zip(credits, ["bot", "farm"], strict=True):
        board = dashboard(cluster, "shop", view="invoices", invoice=name)
        expect(column(board.page, "invoice-adjustments", 5)).to_have_text(f"new rules“<b>{publisher}</b> is out”")
        assert f"<b>{publisher}</b> is out" in [row["notice"] for row in board.csv("invoice")]


def test_each_replay_speaks_only_for_what_it_is_known_to_have_changed(start_cluster, dashboard):
    cluster, old = start_cluster("--partitions", "1"), minutes_ago(3000)
    for campaign, publisher, time in ("c1", "bot", old), ("c2", "farm", old), ("open", "bot", minutes_ago(0)):
        save(cluster, events(7, "shop", campaign, type="click", time=time, publisher=publisher))
        save(cluster, events(1, "shop", campaign, time=time))
    board = dashboard(cluster, "shop", range="30d", campaign="open")
    board.expect_tiles(clicks="7")
    for publisher in "bot", "farm":
        order(cluster, add={"block_publishers": [publisher]}, replay_from=old - DAY, notice=f"No {publisher}.")

    board.expect_tiles(clicks="0")
    note = board.page.locator("#replays p", has_text="No bot.")
    expect(note).to_contain_text("In open, billable impressions and clicks between")
    expect(note).to_contain_text("were still open and may have changed too")

    notices = board.detail.locator("dd", has_text="changed by epoch")
    press(board.page, "c1")
    board.select_last_window_with_traffic()
    expect(board.detail).to_contain_text("epoch 3, which left these impressions and clicks as they were")
    expect(notices).to_have_text(["These counts were changed by epoch 2: No bot."])
    press(board.page, "Show all campaigns")
    expect(notices).to_contain_text(["were changed by epoch 3: No farm.", "were changed by epoch 2: No bot."])
    board.page.get_by_role("slider").press("ArrowRight")
    expect(notices).to_have_count(0)
