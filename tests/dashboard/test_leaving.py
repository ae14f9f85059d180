"""Changing the advertiser, and signing out, also when the gateway that served the page is down."""

import re

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import Dashboard, events, press, save


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster("--partitions", "1")
    save(cluster, events(1, "a") + events(2, "b") + events(3, "c"))
    return cluster


def agency(cluster):
    return cluster.post("/v1/tokens", {"kind": "agency", "advertisers": ["a", "b", "c"]}).json()["token"]


def cut(page, *gateways):
    for gateway in gateways:
        page.context.route(f"{gateway}/**", lambda route: route.abort())


def test_another_advertiser_keeps_the_range_but_no_invoice_or_search(cluster, visit):
    page = visit(cluster, token=agency(cluster), range="24h", search="of a", invoice="of-a", campaign="c1", by="site")
    Dashboard(page).expect_tiles(impressions="1")
    page.locator("#clients").select_option("b")
    Dashboard(page).expect_tiles(impressions="2")
    expect(Dashboard(page).names).to_have_text(["c1"])
    assert sorted(page.url.partition("#")[2].split("&")) == ["advertiser=b", "range=24h"]


def test_keys_move_through_the_advertisers_without_loading_each(cluster, visit):
    page, loaded = visit(cluster, token=agency(cluster)), []
    Dashboard(page).expect_tiles(impressions="1")
    page.on("load", lambda _: loaded.append(page.url))
    choice = page.locator("#clients")
    choice.press("ArrowDown")
    expect(page.get_by_role("button", name="Show", exact=True)).to_be_visible()
    choice.press("c")
    choice.press("Enter")
    Dashboard(page).expect_tiles(impressions="3")
    assert len(loaded) == 1


def test_another_advertiser_opens_at_a_gateway_that_answers(cluster, visit):
    page = visit(cluster, token=agency(cluster), range="24h")
    Dashboard(page).expect_tiles(impressions="1")
    cut(page, cluster.gateways[0])
    with page.expect_popup() as opened:
        page.locator("#clients").select_option("b")
    Dashboard(opened.value).expect_tiles(impressions="2")
    assert "range=24h" in opened.value.url and "kst1" not in opened.value.url
    expect(page.locator("#clients")).to_have_value("a")


def test_signing_out_hides_all_at_once_and_ends_at_a_gateway_that_answers(cluster, visit):
    page = visit(cluster, node=1, token=agency(cluster))
    Dashboard(page).expect_tiles(impressions="1")
    page.goto(f"{cluster.gateways[0]}/#token={agency(cluster)}")
    Dashboard(page).expect_tiles(impressions="1")
    cut(page, *cluster.gateways)
    press(page, "Sign out")
    expect(page.get_by_text("Signed out.")).to_be_visible()
    expect(page.locator("main")).to_be_hidden()
    assert "kst1" not in page.evaluate("JSON.stringify(sessionStorage)")

    page.context.unroute(f"{cluster.gateways[1]}/**")
    expect(page).to_have_url(f"{cluster.gateways[1]}/")
    expect(page.locator("#sign-in")).to_be_visible()
    assert "kst1" not in page.evaluate("JSON.stringify(sessionStorage)")


def test_a_token_that_is_revoked_after_a_failover_ends_at_the_form(cluster, visit):
    issued = cluster.post("/v1/tokens", {"kind": "advertiser", "advertiser": "a"}).json()
    page = visit(cluster, token=issued["token"], range="24h")
    Dashboard(page).expect_tiles(impressions="1")
    cut(page, cluster.gateways[0])
    assert cluster.cli("token", "revoke", issued["id"]).returncode == 0
    expect(page.locator("#sign-in-error")).to_have_text(re.compile("no longer accepted"))
