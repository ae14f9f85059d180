"""The network's traffic and its breakdowns, on the operators' page."""

import csv
import json
from urllib.parse import parse_qsl

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import PHONE, Dashboard, column, events, fits_the_screen, minutes_ago, press, save

ODD = "<b>a&b #1</b>"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster, late = start_shared_cluster("--partitions", "2"), minutes_ago(20)
    farm = events(2, ODD, type="click", publisher="=farm()", ip="203.0.113.9", time=late)
    save(cluster, events(3, "small", time=late) + events(5, ODD, publisher="news", time=late) + farm)
    save(cluster, events(20, "earlier", time=minutes_ago(180)))
    return cluster


def test_traffic_is_added_up_and_leads_to_each_dashboard(cluster, visit):
    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    expect(page.locator("#traffic-total dd")).to_have_text(["8", "2", "0", "2"])
    press(page, "24 hours")
    expect(page.locator("#traffic-total dd")).to_have_text(["28", "2", "0", "3"])
    expect(column(page, "traffic")).to_have_text(["earlier", ODD, "small"])
    assert fits_the_screen(page)

    lost = {"status": 503, "json": {"detail": "partition 1 has no leader"}}
    page.route("**/v1/breakdown?*", lambda route: route.fulfill(**lost))
    press(page, "1 hour")
    expect(page.locator("#traffic-note")).to_have_text("Not counted: partition 1 has no leader.")
    expect(page.locator("#traffic-total")).to_be_hidden()
    page.unroute_all()
    expect(page.locator("#traffic-total dd")).to_have_text(["8", "2", "0", "2"])

    link = page.get_by_role("link", name=ODD)
    assert "kst1" not in link.get_attribute("href")
    link.click()
    Dashboard(page).expect_tiles(impressions="5", clicks="2")
    page.go_back()
    press(page, "Sign out")
    expect(page.get_by_label("Admin token")).to_be_visible()
    assert "kst1" not in page.evaluate("JSON.stringify(sessionStorage)")


def test_a_small_advertiser_is_found_by_name_and_an_outage_leaves_the_last_figures(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    page.route("**/v1/breakdown?*", lambda route: route.continue_(url=route.request.url.replace("top=1000", "top=1")))
    press(page, "24 hours")
    expect(column(page, "traffic")).to_have_text(["earlier"])
    page.get_by_label("Search advertisers").fill("sma")
    expect(page.locator("#traffic .empty")).to_contain_text("type its whole name")
    page.get_by_label("Search advertisers").fill("small")
    expect(column(page, "traffic")).to_have_text(["small"])

    page.route("**/v1/breakdown?*", lambda route: route.fulfill(status=503, json={"detail": "a stripe is down"}))
    page.get_by_label("Search advertisers").fill("")
    expect(page.locator("#traffic-note")).to_contain_text("Not up to date: a stripe is down.")
    expect(page.locator("#traffic-total dd").first).to_have_text("28")
    page.unroute_all(behavior="ignoreErrors")


def test_an_advertiser_is_broken_down_and_saved(cluster, visit):
    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    press(page.locator("#traffic tr", has_text=ODD), "Break down")
    expect(column(page, "breakdown")).to_have_text(["news", "=farm()"], timeout=180_000)
    expect(page.locator("#breakdown-note")).to_contain_text(f"{ODD} since")

    form = page.locator("#breakdown-form")
    form.get_by_label("Advertiser", exact=True).fill("")
    form.locator("[name=and]").select_option("Address")
    press(form, "Count")
    expect(column(page, "breakdown", 1)).to_have_text(["(none)", "(none)", "203.0.113.9"], timeout=180_000)
    expect(column(page, "breakdown", 2)).to_have_text(["5", "3", "2"])
    assert fits_the_screen(page)
    with page.expect_download() as download:
        press(page, "Save as CSV")
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        rows = [(row["publisher"], row["clicks"], row["rank"]) for row in csv.DictReader(file)]
    assert rows == [("news", "0", "1"), ("", "0", "2"), ("'=farm()", "2", "3"), ("", "0", "other")]


def test_a_breakdown_that_fails_or_is_stopped_shows_no_rows(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    lines = [{"progress": {"pass": 1, "done": 1, "total": 4}}, {"problem": {"status": 422, "detail": "too many"}}]
    body = "".join(json.dumps(line) + "\n" for line in lines)
    page.route("**/v1/breakdown?*progress*", lambda route: route.fulfill(body=body))
    press(page, "Count")
    expect(page.locator("#breakdown-note")).to_have_text("Not counted: too many.")
    expect(page.locator("#breakdown-result")).to_be_hidden()

    page.unroute_all()
    # Stop is pressed in the same turn of the page's loop, so no answer can come first.
    page.evaluate("document.forms['breakdown-form'].requestSubmit(), document.getElementById('stop-breakdown').click()")
    expect(page.locator("#breakdown-note")).to_have_text("Stopped.")
    expect(page.locator("#breakdown-running")).to_be_hidden()
    expect(page.locator("#breakdown-result")).to_be_hidden()


def test_an_analyst_sees_traffic_and_rules_but_no_nodes_or_invoices(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.token("analyst"))
    statuses = set()
    page.on("response", lambda response: statuses.add(response.status))
    expect(page.locator("#in-force")).to_have_text("Epoch 1 is in force")
    expect(page.locator("#nodes-card")).to_be_hidden()
    expect(page.locator("#refusals-card")).to_be_hidden()
    page.get_by_role("link", name="small").click()
    Dashboard(page).expect_tiles(impressions="3")
    expect(page.locator("#show-invoices")).to_be_hidden()
    assert 200 in statuses and 403 not in statuses


def test_an_advertiser_opens_in_a_new_tab_and_going_back_keeps_the_view(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(page, "24 hours")
    page.get_by_label("Search advertisers").fill("earl")
    link = page.get_by_role("link", name="earlier")
    with page.context.expect_page() as opened:
        link.click(button="middle")
    expect(opened.value.locator("#who")).to_have_text("earlier")
    elsewhere = visit(cluster, **dict(parse_qsl(link.get_attribute("href").partition("#")[2])))
    expect(elsewhere.get_by_label("Token", exact=True)).to_be_visible()

    link.click()
    expect(page.locator("#who")).to_have_text("earlier")
    page.go_back()
    expect(page.get_by_role("button", name="24 hours")).to_have_attribute("aria-pressed", "true")
    expect(column(page, "traffic")).to_have_text(["earlier"])


def test_senders_with_ended_tokens_are_named_and_an_import_hides_no_alarm(start_cluster, visit):
    cluster = start_cluster("--partitions", "1")
    for name in "Paris", "Lyon":
        issued = cluster.post("/v1/tokens", {"kind": "ingest", "name": name}).json()
        assert cluster.request("DELETE", f"/v1/tokens/{issued['id']}").status == 200
        assert cluster.send(events(1, "a1"), token=issued["token"]).status == 401
    save(cluster, events(5000, "a1"))
    cluster.send(events(12, "a1", type="hover"))
    page = visit(cluster, "/admin", token=cluster.admin_token)
    for name in "Paris", "Lyon":
        expect(page.locator("#rejections tr", has_text=f"token “{name}”")).to_contain_text("was revoked")
    expect(page.locator("#rejections-lost")).to_contain_text("12 of 5,012 events were rejected")


def test_each_node_shows_its_release(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    expect(page.locator("#nodes td[data-title=Release]")).to_have_text([cluster.status()["nodes"][0]["release"]] * 3)
