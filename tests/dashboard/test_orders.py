"""Changing the rules from the operators' page: it says what will happen, and a press counts once."""

import re

import pytest
from playwright.sync_api import expect

from kestrel import levels
from tests.dashboard.pages import PHONE, events, fits_the_screen, minutes_ago, press, save, set_rates
from tests.known_bugs.clusters import order


@pytest.fixture
def cluster(start_cluster):
    return start_cluster("--partitions", "1")


def epochs(cluster):
    return cluster.get("/v1/epochs").json()["epochs"]


def row(page, number):
    return page.locator("#replays tbody tr").filter(
        has=page.locator("td:first-child", has_text=re.compile(f"^{number}$"))
    )


def edit_list(page, action, values):
    press(page, "Block or unblock")
    dialog = page.get_by_role("dialog")
    dialog.get_by_label("Action").select_option(action)
    dialog.get_by_label("Values").fill(values)
    press(dialog, "Stage the change")


@pytest.mark.parametrize("options", [PHONE, None], ids=["phone", "wide"])
def test_live_traffic_is_blocked_beside_an_unfinished_replay(cluster, visit, options):
    save(cluster, events(5, "a1", type="click", publisher="bot"))
    replay = {"rules": {"block_publishers": ["bot"]}, "replay_from": minutes_ago(60), "activate": False}
    assert cluster.post("/v1/epochs", replay).status == 202
    page = visit(cluster, "/admin", options=options, token=cluster.admin_token)
    dialog = page.get_by_role("dialog")
    press(row(page, 2), "Preview")
    expect(dialog.get_by_role("table", name="Advertisers affected")).to_contain_text("a10-5")
    expect(dialog.get_by_role("status")).to_contain_text("Open windows are counted again.")
    press(dialog, "Close")

    edit_list(page, "Block", "bot # a farm")
    expect(dialog.get_by_role("alert")).to_contain_text("Line 1 has a comment")
    expect(dialog.get_by_label("Replay from")).to_be_disabled()
    assert fits_the_screen(page)
    press(dialog, "Go back")
    edit_list(page, "Block", " bot \n\n")
    edit_list(page, "Unblock", "nobody")
    expect(page.locator("#failure")).to_contain_text("Epoch 4 is staged, but “nobody” is not listed.")
    press(page, "Dismiss")
    press(row(page, 3), "Activate")
    expect(dialog.get_by_role("status")).to_contain_text("would catch 0 impressions and 5 clicks; now they catch 0")
    press(dialog, "Activate")
    expect(page.locator("#in-force")).to_have_text("Epoch 3 is in force")
    assert epochs(cluster)[2]["rules"] == {"block_publishers": ["bot"]}
    expect(row(page, 4)).to_contain_text("It lacks the changes of epoch 3")
    expect(row(page, 4).get_by_role("button", name="Activate")).to_be_disabled()
    assert cluster.post("/v1/epochs/4/activate").status == 409


def test_a_second_press_neither_stages_another_epoch_nor_resumes(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    dialog = page.get_by_role("dialog")
    press(page, "New replay")
    dialog.get_by_label("Replay from").fill("2199-01-01T00:00")
    press(dialog, "Stage the replay")
    expect(dialog.get_by_role("alert")).to_contain_text("in the future")
    dialog.get_by_label("Replay from").fill("")
    dialog.locator("form").evaluate("form => (form.requestSubmit(), form.requestSubmit())")
    expect(dialog).to_be_hidden()
    press(page, "New replay")
    dialog.get_by_label("Replay from").fill("")
    dialog.get_by_role("button", name="Stage the change").dblclick(delay=20)
    expect(row(page, 3)).to_contain_text("staged")

    press(row(page, 3), "Pause")
    expect(resume := row(page, 3).get_by_role("button", name="Resume")).to_be_enabled()
    resume.dispatch_event("click", {"detail": 2})  # A double click's second half, slow enough to meet the next button.
    page.wait_for_timeout(500)
    assert [each["state"] for each in epochs(cluster)] == ["active", "staged", "paused"]


def test_an_order_that_a_proxy_delivers_late_undoes_no_later_one(cluster, visit):
    assert cluster.post("/v1/epochs", {"rules": {"block_users": ["bot"]}, "activate": False}).status == 202
    page, held = visit(cluster, "/admin", token=cluster.admin_token), []

    def hold(route):
        version = route.request.headers.get("if-version")
        if version == "?":
            return route.continue_()
        held.append({"If-Version": version} if version else {})
        return route.abort()

    page.route("**/v1/epochs/2/pause", hold)
    press(row(page, 2), "Pause")
    expect(page.locator("#failure")).to_contain_text("No answer came")
    for action in "pause", "resume":
        assert cluster.post(f"/v1/epochs/2/{action}").status < 300
    (headers,) = held
    assert cluster.post("/v1/epochs/2/pause", headers=headers).status == 412
    assert epochs(cluster)[1]["state"] == "staged"


def test_an_order_that_the_browser_sends_twice_undoes_no_later_one(cluster, visit):
    assert cluster.post("/v1/epochs", {"rules": {"block_users": ["bot"]}, "activate": False}).status == 202
    page, copies = visit(cluster, "/admin", token=cluster.admin_token), []

    def send_twice(route):
        if (version := route.request.headers["if-version"]).isdecimal() and not copies:
            copies.append(cluster.post("/v1/epochs/2/pause", headers={"If-Version": version}).status)
            copies.append(cluster.post("/v1/epochs/2/resume").status)
        route.continue_()

    page.route("**/v1/epochs/2/pause", send_twice)
    press(row(page, 2), "Pause")
    expect(page.locator("#failure")).to_contain_text("Another request has changed epoch 2")
    assert copies == [200, 200] and epochs(cluster)[1]["state"] == "staged"


@pytest.mark.parametrize("sent_twice", [False, True])
def test_another_order_at_the_same_moment_neither_fails_nor_doubles_a_press(shared_cluster, visit, sent_twice):
    cluster, others = shared_cluster, []
    page, before = visit(cluster, "/admin", token=cluster.admin_token), len(epochs(cluster))
    expect(page.locator("#level")).to_have_text(f"The cluster is at level {levels.NEWEST}.")

    def overtake(route):
        headers = {name: route.request.headers.get(name, "") for name in ("if-version", "idempotency-key")}
        if headers["if-version"].isdecimal() and not others:
            if sent_twice:
                cluster.post("/v1/epochs", route.request.post_data_buffer, headers=headers)
            others.append(cluster.post("/v1/epochs", {"add": {"block_users": ["feed"]}}).status)
        route.continue_()

    page.route("**/v1/epochs", overtake)
    edit_list(page, "Block", "p7")
    expect(page.get_by_role("dialog")).to_be_hidden()
    staged = [each["epoch"] - before for each in epochs(cluster)[before:] if not each["activated"]]
    assert others == [202] and staged == [1 if sent_twice else 2]


def test_the_form_names_mistakes_in_its_own_words(shared_cluster, visit):
    page = visit(shared_cluster, "/admin", token=shared_cluster.admin_token)
    dialog = page.get_by_role("dialog")
    edit_list(page, "Block", "fine.example\na.example, b.example")
    expect(dialog.get_by_role("alert")).to_contain_text("Line 2 has a comma")
    press(dialog, "Go back")
    press(page, "New replay")
    for rules, complaint in {
        '{"block_user_agents": [" "]}': "The value ' ' of block_user_agents is blank",
        '{"block_ips": ["nowhere"]}': re.compile("^block_ips: "),
        '{"block_ips": "10.0.0.1"}': "block_ips must be a list.",
        '{"block_sites": []}': "There is no rule called “block_sites”.",
    }.items():
        dialog.locator("[name=rules]").fill(rules)
        press(dialog, "Stage the replay")
        expect(dialog.get_by_role("alert")).to_contain_text(complaint)


def test_the_question_before_activating_gains_its_money(cluster, visit):
    set_rates(cluster, "a1", cpc="2")
    save(cluster, events(5, "a1", type="click", publisher="bot", time=minutes_ago(60)))
    order(cluster, "staged", add={"block_publishers": ["bot"]}, replay_from=minutes_ago(70), activate=False)
    first, second = epochs(cluster)
    page = visit(cluster, "/admin", token=cluster.admin_token)
    page.route("**/v1/epochs?", lambda route: route.fulfill(json={"epochs": [first, second | {"state": "replaying"}]}))
    page.route("**/preview*", lambda route: route.fulfill(status=409, json={"detail": "epoch 2 is replaying"}))
    expect(row(page, 2)).to_contain_text("replaying")
    press(row(page, 2), "Activate")
    expect(page.locator("#question-stakes")).to_contain_text("until the recount has finished")
    page.unroute_all()
    expect(page.locator("#question-stakes")).to_contain_text("-$10.00 for 1 advertiser")
