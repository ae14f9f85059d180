"""The operators' page."""

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import (
    CLOSING_MS,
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


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


@pytest.fixture
def page(cluster, visit):
    return visit(cluster, "/admin", token=cluster.admin_token)


def test_a_replay_is_staged_previewed_paused_cancelled_and_activated(cluster, page):
    set_rates(cluster, "a1", cpc="0.50")
    save(cluster, events(6, "a1", type="click", time=minutes_ago(30), publisher="bot"))
    newest, dialog = page.locator("#replays tbody tr").first, page.get_by_role("dialog")

    def stage(rules):
        dialog.get_by_label("Rules").fill(rules)
        press(dialog, "Stage the replay")

    def epoch(number):
        return cluster.get(f"/v1/epochs/{number}").json()

    press(page, "New replay")
    dialog.get_by_label("Note").fill("<b>first</b> try")
    stage("{")
    expect(dialog.get_by_role("alert")).to_contain_text("not JSON")
    stage('{"block_ips": ["nonsense"]}')
    expect(dialog.get_by_role("alert")).to_contain_text("nonsense")
    stage('{"block_publishers": ["bot"]}')
    expect(newest.locator("td")).to_contain_text(["2", "staged", "<b>first</b> try", "6 of 6 events"])
    expect(page.locator("#new-replay")).to_have_text("New rules")

    press(newest, "Preview")
    expect(dialog.locator("#preview-advertisers tbody td")).to_have_text(["a1", "0", "-6", "-$3.00"])
    expect(column(page, "preview-rules", 0)).to_contain_text(["block_publishers"] * 3)
    expect(column(page, "preview-rules", 2)).to_have_text(["6", "0", "0"])
    expect(page.locator("#preview-rules")).to_contain_text("catches of whole rules, with the entries that they had")
    size = page.viewport_size
    page.set_viewport_size(PHONE["viewport"])
    expect(dialog.locator("#preview-advertisers tbody td").last).to_be_in_viewport(ratio=1)
    assert dialog.locator(".scroller").evaluate_all("all => all.every(each => each.scrollWidth <= each.clientWidth)")
    page.set_viewport_size(size)
    page.keyboard.press("Escape")
    newest.get_by_role("button", name="Pause").press("Enter")
    expect(newest.get_by_role("button", name="Resume")).to_be_focused()
    assert epoch(2)["state"] == "paused"
    expect(newest).to_contain_text("Nothing more is recounted until you resume.")
    press(newest, "Preview")
    expect(dialog.locator("#preview-advertisers tbody td")).to_have_text(["a1", "0", "-6", "-$3.00"])
    page.keyboard.press("Escape")
    press(newest, "Activate")
    expect(dialog).to_contain_text("While it is paused, that waits.")
    expect(dialog).to_contain_text("-$3.00 for 1 advertiser")
    press(dialog, "Go back")
    press(newest, "Resume")
    expect(newest).to_contain_text("staged")
    press(newest, "Activate")
    expect(dialog).to_contain_text("Past minutes switch")
    expect(dialog).not_to_contain_text("paused")
    press(dialog, "Go back")
    press(newest, "Cancel")
    press(dialog, "Cancel the epoch")
    expect(newest).to_contain_text("cancelled")
    assert not epoch(2)["activated"]

    press(page, "New replay")
    stage('{"block_publishers": ["bot"]}')
    press(newest, "Activate")
    press(dialog, "Activate")
    expect(newest.get_by_role("button", name="Cancel")).to_have_count(0)
    assert epoch(3)["activated"]


def test_an_epoch_shows_its_difference_asks_with_the_money_and_is_undone_whole(start_cluster, visit):
    cluster = start_cluster(*QUICK)
    set_rates(cluster, "a1", cpc="0.50")
    start = minutes_ago(3 * 24 * 60)
    save(cluster, events(6, "a1", type="click", time=start, publisher="<i>bot</i>"))
    rules = {"block_publishers": ["<i>bot</i>"], "max_clicks_per_user": 9}
    assert (
        cluster.request("POST", "/v1/epochs", {"rules": rules, "replay_from": start, "activate": False}).status == 202
    )
    page = visit(cluster, "/admin", token=cluster.admin_token)
    newest, dialog = page.locator("#replays tbody tr").first, page.get_by_role("dialog")

    def activate(number, stakes):
        expect(newest.locator("td")).to_contain_text([str(number), "staged"])
        expect(page.locator("#in-force")).to_have_text(f"Epoch {number - 1} is in force")
        press(newest, "Activate")
        expect(dialog.get_by_role("status")).to_contain_text(stakes)
        press(dialog, "Activate")
        expect(newest.locator(".badge")).to_have_text(["active", "in force"], timeout=CLOSING_MS)

    changes = newest.locator("td:nth-child(4) p")
    expect(changes).to_have_text(["block_publishers: + <i>bot</i>", "max_clicks_per_user: none → 9"])
    expect(newest.get_by_role("button", name="Preview")).to_be_visible()
    assert page.locator("#replays .scroller").evaluate("table => table.scrollWidth <= table.clientWidth")
    activate(2, "-$3.00 for 1 advertiser: impressions 0, clicks -6.")
    press(newest, "Undo")
    press(dialog, "Stage the undo")
    expect(changes).to_contain_text(["Undoes epoch 2", "block_publishers: \N{MINUS SIGN} <i>bot</i>"])
    expect(page.get_by_role("button", name="Undo", exact=True)).to_be_disabled()
    expect(newest).to_contain_text("staged")
    press(newest, "Activate")
    expect(dialog.get_by_role("status")).to_contain_text("+$3.00 for 1 advertiser: impressions 0, clicks +6.")
    press(dialog, "Go back")

    users = [f"user-{number}" for number in range(1000)]
    newest = page.locator("#replays tbody tr").nth(1)  # The staged undo stays above it.
    for number, edit in (4, {"add": {"block_users": users}}), (5, {"remove": {"block_users": ["user-7"]}}):
        assert cluster.request("POST", "/v1/epochs", edit).status == 202
        expect(newest.locator("td")).to_contain_text([str(number), "active"])
    expect(newest.locator("td:nth-child(4) p").first).to_have_text("block_users: 1,000 → 999")
    press(newest, "Rules")
    expect(dialog.locator("p").first).to_have_text("block_users: \N{MINUS SIGN} user-7")
    expect(dialog).to_contain_text("and 799 more")
    press(dialog, "Close")

    overtaken = page.locator("#replays tr", has_text="Undo of epoch 2")
    press(overtaken, "Activate")
    expect(dialog).to_contain_text("Epoch 5 is newer and stays in force")
    press(dialog, "Activate")
    expect(overtaken.get_by_role("button", name="Cancel")).to_have_count(0)
    assert cluster.get("/v1/epochs/3").json()["history_only"]


def test_a_paused_epoch_promises_no_switch(cluster, page):
    """The epoch is a real one, with its state replaced."""
    epoch = cluster.get("/v1/epochs/1").json()
    epoch |= {"state": "replaying", "replay_from": "2027-01-04T12:00:00Z", "switch_after": "2027-01-04T12:10:00Z"}
    page.route("**/v1/epochs*", lambda route: route.fulfill(json={"epochs": [epoch]}))
    progress = column(page, "replays", 5)
    expect(progress).to_have_text(["Switches after 12:10:00 UTC."])
    epoch["state"] = "paused"
    expect(progress).to_have_text(["History does not switch until you resume."])


def test_a_staged_replay_stays_on_the_first_page_behind_newer_epochs(cluster, page):
    """The epoch is a real one, multiplied."""
    first = cluster.get("/v1/epochs/1").json()
    epochs = [first | {"epoch": number} for number in range(1, 8)]
    epochs[1] |= {"state": "staged", "activated": False}
    page.route("**/v1/epochs*", lambda route: route.fulfill(json={"epochs": epochs}))
    expect(column(page, "replays")).to_have_text(["2", "7", "6", "5"])


def test_rejections_are_added_up_over_the_gateways(cluster, page):
    for node in 1, 2:
        assert cluster.send(events(4, "a1", type="hover"), node=node).status == 422
    cells = page.locator("#refusals tr", has_text="rejected").locator("td")
    expect(cells.nth(3)).to_have_text("8")
    expect(cells.nth(4)).to_have_text("2")
    expect(page.locator("#refusals-note")).to_contain_text("3 of 3 gateways")


@pytest.mark.parametrize("options", [PHONE, None], ids=["phone", "wide"])
def test_many_rejections_raise_an_alarm_that_leaves_the_health_in_view(start_cluster, visit, options):
    cluster = start_cluster()
    page = visit(cluster, "/admin", options=options, token=cluster.admin_token)
    expect(page.locator("#rejections")).to_contain_text("Nothing has been rejected")
    token = cluster.post("/v1/tokens", {"kind": "ingest", "name": "<i>Paris</i> servers"}).json()["token"]
    bad = events(12, "<b>a1</b>", type="hover")
    cluster.post("/v1/events", bad, headers={"X-Forwarded-For": "192.0.2.7"}, token=token)
    cluster.send(events(1, "a1"), token="wrong")
    expect(page.locator("#rejections-alarm")).to_contain_text("12 of 12 events were rejected")
    expect(page.locator("#rejections-alarm")).to_be_in_viewport()
    expect(page.locator("#summary")).to_be_in_viewport(ratio=1)
    press(page, "See who sent them")
    sample = page.locator("#rejections tr", has_text="192.0.2.7")
    expect(sample).to_be_in_viewport()
    expect(sample).to_contain_text('"advertiser": "<b>a1</b>"')
    expect(sample).to_contain_text("token “<i>Paris</i> servers”")
    expect(page.locator("#rejections tbody tr").first).to_contain_text("All")
    assert fits_the_screen(page)


def test_a_cause_and_its_advice_are_on_the_first_screen_and_symptoms_are_folded(start_cluster, visit):
    cluster = start_cluster("--partitions", "12")
    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    cluster.kill(1, 2)
    lines = page.locator("#problems li")
    expect(lines).to_contain_text(["2 nodes: not answering", "12 partitions, each: has no working leader"])
    expect(lines.first.get_by_text("Start them again")).to_be_in_viewport(ratio=1)
    expect(page.get_by_text("partition 11", exact=True)).to_be_hidden()
    page.locator("#problems summary", has_text="no working leader").click()
    expect(page.locator("#problems code", has_text="trust-disks 11 --accept-loss --dir")).to_be_visible()
    assert fits_the_screen(page)


def test_a_problem_of_many_partitions_that_has_no_other_cause_is_spelt_out_once(cluster, visit):
    """The status is a real one, with the problems of a larger cluster."""
    status = cluster.status()
    problem = {"severity": "warning", "what": "answers are old", "action": "Check the clocks.", "kind": "old"}
    status["problems"] = [problem | {"subject": f"partition {number}", "symptom": False} for number in range(100)]
    status["summary"]["problems"] = 257
    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    page.route("**/v1/status*", lambda route: route.fulfill(json=status))
    expect(page.locator("#problems li")).to_contain_text(["Likewise 99 partitions", "And 157 more."])
    expect(page.get_by_text("Check the clocks.").filter(visible=True)).to_be_in_viewport(ratio=1)


def test_a_dead_stripe_sets_its_partition_apart_from_those_that_only_lack_a_copy(cluster, visit):
    status = cluster.status()
    degraded = status["partitions"][0] | {"state": "degraded"}
    stripe = {"stripe": 1025, "state": "unavailable", "leader": None, "term": 1, "replicas": [], "events_per_s": 0}
    status["partitions"] = [degraded | {"partition": 0}, degraded | {"partition": 1, "stripes": [stripe]}]
    status["nodes"][0]["state"] = "starting"
    page = visit(cluster, "/admin", token=cluster.admin_token)
    page.route("**/v1/status*", lambda route: route.fulfill(json=status))
    expect(column(page, "partitions", 1)).to_have_text(["stripe down", "degraded"])
    expect(column(page, "nodes", 1).first).to_have_text("not ready")


def test_thousands_of_nodes_fit_on_a_phone(cluster, visit):
    """The status is a real one, multiplied."""
    status = cluster.status()
    node, partition = status["nodes"][0], status["partitions"][0]
    nodes = [node | {"name": f"n{number}", "state": "up" if number != 77 else "down"} for number in range(5000)]
    status["summary"] |= {"nodes": 5000, "nodes_up": 4999, "partitions": 1024, "partitions_available": 1024}
    status["partitions"] = [partition | {"partition": number, "state": "healthy"} for number in range(1024)]
    status["partitions"][900]["state"] = "degraded"

    def answer(route):
        route.fulfill(json=status | {"nodes": nodes if "nodes=all" in route.request.url else nodes[:100]})

    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    page.route("**/v1/status*", answer)
    expect(page.locator("#nodes-note")).to_have_text("The 100 that most need attention, of 5,000")
    expect(column(page, "nodes").first).to_have_text("n77")
    expect(column(page, "partitions").first).to_have_text("900")
    page.get_by_label("Search nodes").fill("n4321")
    expect(column(page, "nodes")).to_have_text(["n4321"])
    assert page.locator("tr").count() < 40
    for table in "nodes", "partitions":
        assert page.locator(f"#{table} .scroller").evaluate("box => box.scrollWidth <= box.clientWidth")
    assert fits_the_screen(page)


def test_the_page_reports_its_own_gateways_death_and_still_takes_orders(cluster, page):
    expect(page.locator("#summary")).to_contain_text("3 / 3")
    cluster.kill(0)
    expect(page.locator("#nodes tbody tr").first.locator("td")).to_contain_text(["n0", "down"])
    expect(page.locator("#problems")).to_contain_text("n0")
    expect(page.locator("#problems li").first).to_contain_text("node n0: not answeringStart it again.")
    expect(page.locator("#summary strong").last).not_to_have_text("0")
    down = page.locator("#nodes tr", has_text="n0")
    press(down, "Drain")
    press(page.get_by_role("dialog"), "Drain")
    expect(page.locator("#problems")).to_contain_text("there are 2 that are staying")
    expect(down.locator(".badge")).to_contain_text(["down", "draining"])
    press(down, "Undrain")
    expect(page.locator("#nodes-done")).to_have_text("Took the drain off n0.")
    expect(page.locator("#problems")).not_to_contain_text("that are staying")

    row = page.locator("#nodes tr", has_text="n2")
    press(row, "Drain")
    expect(page.get_by_role("dialog")).to_contain_text("This drain can't finish as things stand: three copies need")
    press(page.get_by_role("dialog"), "Drain")
    press(row, "Undrain")
    expect(row.locator(".badge")).to_have_text("up")

    cluster.kill(1, 2)
    expect(page.locator("#banner")).to_contain_text("Connection lost")
    press(row, "Drain")
    press(page.get_by_role("dialog"), "Drain")
    expect(page.locator("#failure")).to_contain_text("the order was not sent")
    cluster.restart(0, 1, 2)
    expect(page.locator("#banner")).to_be_hidden()
    cluster.wait_healthy()
