"""Added types, sums and views on the advertiser's page, and stripes on the operators'."""

import pytest
from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import (
    DAY,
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

PRICES = {"impression": {"of_sum": "0.001"}, "conversion": {"each": "5"}}


def order(cluster, **body):
    path = f"/v1/epochs/{cluster.post('/v1/epochs', body).json()['epoch']}"
    wait_until(lambda: cluster.get(path).json()["state"] == "active", "the epoch", 150)


def rows(page, table):
    return page.locator(f"#{table} tbody tr")


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    """A replay has given the last two days their sums and views."""
    cluster, at = start_shared_cluster(*QUICK), minutes_ago(20)
    assert cluster.post("/v1/settings", {"add_types": ["conversion"]}).status == 200
    set_rates(cluster, "shop", cpc="1", prices=PRICES)
    batch = events(3, "shop", time=at, price="1000.000001", country="DE", device="phone")
    batch += events(2, "shop", "c2", time=at, country="<b>FR")
    batch += events(1, "shop", type="click", time=at, country="DE", device="phone")
    batch += events(2, "shop", "c2", type="conversion", time=at, revenue="19.99", country="DE", device="phone")
    batch += events(1, "shop", "c2", type="conversion", time=at, publisher="bad", country="<b>FR")
    save(cluster, batch + events(7, "shop", time=at - 3 * DAY))
    sums, views = {"impression": "price", "conversion": "revenue"}, {"geo": ["country", "device"], "own": ["campaign"]}
    order(cluster, rules={"block_publishers": ["bad"]}, sums=sums, views=views, replay_from=at - 2 * DAY)
    return cluster


def test_each_type_has_its_events_its_sum_and_its_spend(cluster, dashboard):
    board = dashboard(cluster, "shop")
    board.expect_tiles(filtered="1", spend="$14.00")
    expect(rows(board.page, "types")).to_have_text(
        ["impression503,000.0000032$3.00", "conversion2139.980$10.00", "click10\N{EN DASH}\N{EN DASH}$1.00"]
    )
    expect(board.page.locator("#replays")).to_contain_text(
        "billable conversion events went from 3 to 2, and the sum of conversion events went from none to 39.98"
    )
    press(board.page, "conversion")
    expect(board.page.locator("#chart-title")).to_have_text("conversion events by minute")
    expect(column(board.page, "campaigns", 6)).to_have_text(["2", "0"])
    press(board.page.locator("#campaigns"), "c1")
    expect(column(board.page, "types")).to_have_text(["impression", "click"])
    saved = {row["campaign"]: (row["impression_sum"], row["conversion_count"]) for row in board.csv("table")}
    assert saved == {"c1": ("3000.000003", "0"), "c2": ("0.000000", "2")}


def test_a_view_has_a_table_and_a_chart_and_says_which_minutes_it_covers(cluster, dashboard):
    page = (board := dashboard(cluster, "shop", range="7d")).page
    board.expect_tiles(impressions="12")
    expect(rows(page, "view-keys")).to_have_text(
        ["DEphone3133.33%0239.983,000.000003", "<b>FRnot given200.00%100.000.00"]
    )
    expect(page.locator("#view-coverage")).to_contain_text("This view covers only")
    press(page, "1 hour")
    chart = page.get_by_role("slider", name="Window of the view")
    expect(page.locator("#view-legend")).to_contain_text("DE · phone 0")
    while "DE · phone 3" not in chart.get_attribute("aria-valuetext"):
        assert chart.get_attribute("aria-valuenow") != "1"
        chart.press("ArrowLeft")
    assert [(row["key_country"], row["other"], row["impressions"]) for row in board.csv("view")] == [
        ("<b>FR", "false", "2"),
        ("DE", "false", "3"),
        ("", "true", "0"),
    ]
    page.get_by_label("Search the view").fill("fr")
    expect(column(page, "view-keys")).to_have_text(["<b>FR"])
    page.get_by_label("Search the view").fill("phone")
    expect(column(page, "view-keys")).to_have_text(["DE"])
    page.get_by_label("Search the view").fill("Not given")
    expect(column(page, "view-keys")).to_have_text(["<b>FR"])
    with page.expect_download() as download:
        press(page, "Save the view as CSV")
    assert download.value.suggested_filename.startswith("kestrel_shop_geo_")
    press(page, "own")
    press(page.locator("#campaigns"), "c2")
    expect(column(page, "view-keys")).to_have_text(["c2"])


def test_a_view_is_live_also_on_a_phone(cluster, dashboard):
    save(cluster, events(1, "live", country="US"))
    page = dashboard(cluster, "live", options=PHONE).page
    expect(column(page, "view-keys", 2)).to_have_text(["1"])
    save(cluster, events(2, "live", country="US"))
    expect(column(page, "view-keys", 2)).to_have_text(["3"])
    assert fits_the_screen(page)


def test_a_view_whose_minutes_all_overflowed_does_not_deny_its_events(cluster, dashboard):
    batch = events(10_001, "crowded", time=minutes_ago(20))
    save(cluster, [each | {"country": str(number)} for number, each in enumerate(batch)])
    page = dashboard(cluster, "crowded").page
    expect(page.locator("#view-coverage")).to_contain_text("Some minutes had too many keys")
    expect(page.locator("#view-keys .empty")).to_have_text("This view lists no keys in this range.")
    expect(column(page, "view-keys")).to_have_text(["All other keys"])
    expect(column(page, "view-keys", 2)).to_have_text(["10,001"])


def test_a_search_looks_at_the_values_of_a_key_and_not_at_its_json(cluster):
    save(cluster, events(1, "screens", country='55" wall', device="a") + events(1, "screens", country="kiosk"))
    query = {"advertiser": "screens", "view": "geo", "from": minutes_ago(2), "to": minutes_ago(-1), "step": "total"}

    def found(search):
        (window,) = cluster.get("/v1/counts", query | {"top": 9, "search": search}).json()["windows"]
        return [row["key"][0] for row in window["rows"]]

    assert [found(each) for each in ('55"', '"', ",", "[", "null")] == [['55" wall'], ['55" wall'], [], [], ["kiosk"]]


def test_operators_see_which_sums_and_views_an_epoch_added(cluster, visit):
    epochs = visit(cluster, "/admin", token=cluster.admin_token).locator("#replays")
    expect(epochs).to_contain_text("sum of conversion: none → revenue")
    expect(epochs).to_contain_text("view geo: none → country, device")


def test_operators_and_metrics_show_the_stripes_of_a_spread_partition(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    expect(column(page, "partitions", 10)).to_have_text(["1"])
    expect(page.locator("#spread")).to_be_hidden()
    assert cluster.cli("cluster", "spread", "shop", "--over", "2").returncode == 0
    expect(column(page, "partitions", 10)).to_have_text(["2"])
    expect(column(page, "stripes", 2)).to_have_text(["healthy", "healthy"])
    text = "".join(cluster.get("/metrics", node=node).body.decode() for node in range(3))
    assert 'kestrel_partition_logs{partition="0"} 2.0' in text
    for stripe in column(page, "stripes").all_inner_texts():
        assert f'kestrel_replica_leading{{partition="0",stripe="{stripe}"}} 1.0' in text
