"""The operators' page shows what was just ordered, and its forms and errors fit the state of things."""

import pytest
from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import QUICK, events, minutes_ago, press
from tests.dashboard.test_orders import edit_list, row
from tests.known_bugs.clusters import order


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(*QUICK)


def test_a_new_epoch_comes_into_view_and_the_form_reopens_on_blocking(cluster, visit):
    for number in range(5):
        order(cluster, add={"block_publishers": [f"bot{number}"]})
    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(page.locator("#replays"), "Next")
    edit_list(page, "Unblock", "bot1")
    expect(row(page, 7)).to_be_visible()
    press(page, "Block or unblock")
    expect(page.get_by_role("dialog").get_by_label("Action")).to_have_value("add")

    press(page.get_by_role("dialog"), "Go back")
    page.locator("#replays th button").first.dispatch_event("click", {"detail": 2})
    expect(page.locator("#replays th[aria-sort]")).to_have_count(0)


def test_a_replay_that_is_overtaken_during_the_question_gets_advice_for_the_page(cluster, visit):
    replay = order(cluster, "staged", add={"block_users": ["u1"]}, replay_from=minutes_ago(60), activate=False)
    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(row(page, replay), "Activate")
    order(cluster, add={"block_users": ["u2"]})
    press(page.get_by_role("dialog"), "Activate")
    expect(page.locator("#failure")).to_contain_text("press Activate again")


def test_a_rejection_names_a_token_of_the_wrong_kind(cluster):
    issued = cluster.post("/v1/tokens", {"kind": "advertiser", "advertiser": "a1"}).json()
    assert cluster.post("/v1/events", events(1, "a1"), token=issued["token"]).status == 403

    def named():
        answers = cluster.get("/v1/refusals").json()["answers"]
        return [sample["token"] for answer in answers for sample in answer["samples"]]

    assert wait_until(named, "the sample") == [issued["id"]]
