"""The operators' live chart of the network, and the advertisers' page for agencies and readers."""

import re

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import PHONE, Dashboard, events, fits_the_screen, minutes_ago, press, save, set_rates

ODD = " <b>a&b #1</b>"


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster("--partitions", "3")
    save(cluster, events(3, "acme", time=minutes_ago(20)) + events(5, ODD) + events(2, "other", type="click"))
    return cluster


def issue(cluster, **order):
    return cluster.post("/v1/tokens", order).json()["token"]


def test_an_agency_chooses_among_its_advertisers(cluster, visit):
    token = issue(cluster, kind="agency", advertisers=["acme", ODD])
    page = visit(cluster, options=PHONE, token=token, range="24h")
    choice, dashboard = page.locator("#clients"), Dashboard(page)
    dashboard.expect_tiles(impressions="5")
    assert [each.get_attribute("value") for each in choice.locator("option").all()] == [ODD, "acme"]
    choice.select_option("acme")
    dashboard.expect_tiles(impressions="3")
    expect(page.locator("#who")).to_have_text("acme")
    expect(page.locator("#show-invoices")).to_be_visible()
    assert fits_the_screen(page) and "range=24h" in page.url and "kst1" not in page.url
    choice.select_option(value=ODD)
    dashboard.expect_tiles(impressions="5")

    stranger = visit(cluster, token=token, advertiser="other")
    expect(stranger.locator("#sign-in-error")).to_contain_text("can't read the advertiser other")


def test_a_reader_sees_counts_but_no_prices_or_invoices(cluster, visit):
    set_rates(cluster, "acme", cpm="1000")
    page = visit(cluster, token=issue(cluster, kind="reader"), advertiser="acme")
    Dashboard(page).expect_tiles(impressions="3")
    Dashboard(page).expect_state("live")
    expect(page.locator("#show-invoices")).to_be_hidden()
    expect(page.locator("#clients")).to_be_hidden()


def test_the_chart_follows_all_advertisers_and_says_when_it_cannot(cluster, visit):
    page = visit(cluster, "/admin", options=PHONE, token=cluster.admin_token)
    total, note = page.locator("#live-total"), page.locator("#live-note")
    expect(total).to_have_text("8 impressions in the last hour")
    save(cluster, events(4, "newcomer"))
    expect(total).to_have_text("12 impressions in the last hour")
    page.locator("#chart").press("Home")
    expect(page.locator("#live-detail")).to_contain_text("0 impressions, exact")
    press(page.locator("#live-measures"), "Clicks")
    expect(total).to_have_text("2 clicks in the last hour")
    page.mouse.move(0, 0)
    buttons = page.locator("#live-measures button")
    first, chosen, last = buttons.evaluate_all("all => all.map((each) => getComputedStyle(each).borderColor)")
    assert first == last != chosen
    assert fits_the_screen(page) and page.locator("#chart canvas").bounding_box()["width"] > 250

    cluster.pause(1, 2)
    try:
        expect(note).to_contain_text("Only as of")
        expect(page.locator("#live-figures")).to_have_class("outdated")
        expect(total).to_have_text("2 clicks in the last hour")
    finally:
        cluster.resume(1, 2)
    save(cluster, events(1, "acme", type="click"))
    expect(total).to_have_text("3 clicks in the last hour")
    expect(note).to_have_text(re.compile("^As of"))
