"""The pages count added types, round as invoices do, and show the money that is at stake."""

import csv
import re

import pytest
from playwright.sync_api import expect

from kestrel.times import format_time
from tests.cluster import wait_until
from tests.dashboard.pages import DAY, MINUTE, QUICK, column, events, minutes_ago, press, save, set_rates
from tests.dashboard.test_orders import edit_list, row
from tests.known_bugs.clusters import order
from tests.serving.reading import ok


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    cluster = start_shared_cluster("--partitions", "1", "--lateness", "5m")
    assert cluster.post("/v1/settings", {"add_types": ["conversion"]}).status == 200
    return cluster


def test_traffic_and_a_saved_breakdown_have_added_types(cluster, visit):
    at = minutes_ago(20)
    save(cluster, [events(1, "shop", type="conversion", time=at, publisher=f"p{n}")[0] for n in range(103)])
    page = visit(cluster, "/admin", token=cluster.admin_token, minutes=60, search="shop")
    expect(column(page, "traffic", 1)).to_have_text(["103"])
    press(page.locator("#traffic"), "Break down")
    expect(page.locator("#breakdown-other")).to_contain_text("All others have 3 events")
    page.locator("#breakdown-form [name=advertiser]").fill("shop ")
    page.locator("#breakdown-form .primary").click()
    expect(page.locator("#breakdown-result")).to_be_visible()
    with page.expect_download() as download:
        page.locator("#save-breakdown").click()
    with open(download.value.path(), encoding="utf-8-sig", newline="") as file:
        assert [each["conversion_count"] for each in csv.DictReader(file)] == ["1"] * 100 + ["3"]


def test_a_block_without_a_replay_shows_its_money(cluster, visit):
    set_rates(cluster, "open", cpc="2")
    save(cluster, events(3, "open", type="click", publisher="bad"))
    number = order(cluster, "staged", add={"block_publishers": ["bad"]}, activate=False)
    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(row(page, number), "Preview")
    expect(page.locator("#preview-total")).to_contain_text("-$6.00")
    press(page.get_by_role("dialog"), "Close")
    press(row(page, number), "Activate")
    expect(page.locator("#question-stakes")).to_contain_text("-$6.00")


@pytest.mark.parametrize(
    ("cpc", "shown"), [("0.125", "$0.12"), ("0.125000000001", "$0.13"), ("100000000.025", "$100,000,000.02")]
)
def test_half_a_cent_is_rounded_to_even(cluster, dashboard, cpc, shown):
    set_rates(cluster, name := f"half-{cpc}", cpc=cpc)
    save(cluster, events(1, name, type="click"))
    dashboard(cluster, name).expect_tiles(spend=shown)


def test_rates_that_begin_later_are_not_denied(cluster, dashboard):
    set_rates(cluster, "soon", cpc="1", **{"from": format_time(minutes_ago(0) + 30 * DAY)})
    save(cluster, events(1, "soon"))
    expect(dashboard(cluster, "soon").page.locator("#tile-spend")).to_contain_text("rates begin on")


def test_rates_that_begin_later_bring_their_zone(cluster, dashboard):
    day = format_time(minutes_ago(0) + 30 * DAY)[:10]
    set_rates(cluster, "tokyo", cpc="1", tz="Asia/Tokyo", **{"from": f"{day}T00:00:00+09:00"})
    save(cluster, events(1, "tokyo"))
    expect(dashboard(cluster, "tokyo").page.locator("#tile-spend")).to_contain_text(re.compile("rates begin on.*00:00"))


def issue(cluster, advertiser, start):
    return ok(cluster.post("/v1/invoices", {"advertiser": advertiser, "from": start, "to": start + MINUTE}))["id"]


@pytest.fixture
def quick(start_cluster):
    cluster = start_cluster(*QUICK)
    ok(cluster.post("/v1/settings", {"add_types": ["conversion"]}))
    return cluster


def test_blocked_conversions_show_in_the_preview_the_note_and_the_filtered_events(quick, visit, dashboard):
    start = minutes_ago(20)
    save(quick, events(76, "shop", type="conversion", time=start, publisher="bad"))
    number = order(quick, "staged", add={"block_publishers": ["bad"]}, replay_from=start, activate=False)
    page = visit(quick, "/admin", token=quick.admin_token)
    press(row(page, number), "Activate")
    expect(page.locator("#question-stakes")).to_contain_text("conversion -76")
    press(page.get_by_role("dialog"), "Activate")
    board = dashboard(quick, "shop")
    board.expect_tiles(filtered="76")
    expect(board.page.locator("#replays")).to_contain_text("billable conversion events went from 76 to 0")


def test_a_replay_that_switches_while_the_page_opens_has_its_note(quick, dashboard):
    start, counts = minutes_ago(20), re.compile("/v1/counts")
    save(quick, events(7, "shop", type="click", time=start, publisher="bad"))
    board = dashboard(quick, "shop")
    board.page.route(counts, lambda route: route.abort())
    with board.page.expect_response("**/v1/epoch-notes?*"):
        board.page.reload()
    order(quick, add={"block_publishers": ["bad"]}, replay_from=start)
    board.page.unroute(counts)
    board.expect_tiles(filtered="7")
    # After a minute, the page would ask for the notes anyway.
    expect(board.page.locator("#replays")).to_contain_text("billable clicks went from 7 to 0", timeout=30_000)


def test_a_sum_for_one_advertiser_tells_the_others_nothing_false(quick, dashboard):
    start = minutes_ago(20)
    set_rates(quick, "flat", cpm="1000", prices={"conversion": {"each": "2"}})
    set_rates(quick, "share", prices={"conversion": {"of_sum": "1"}})
    for at in start, minutes_ago(0):
        save(quick, events(15, "flat", type="conversion", time=at) + events(3, "flat", time=at))
    save(quick, events(2, "share", type="conversion", time=start, revenue=20_000))
    share = dashboard(quick, "share")
    expect(share.page.locator("#tile-spend")).to_contain_text("2 events without a value")
    assert share.csv("table")[0]["priced_without_a_value"] == "2"

    sums = {"conversion": "revenue", "impression": "price"}
    number = order(quick, "staged", sums=sums, replay_from=start, notice="Revenue is summed.", activate=False)
    assert [each["advertiser"] for each in ok(quick.get(f"/v1/epochs/{number}/preview"))["advertisers"]] == ["share"]
    ok(quick.post(f"/v1/epochs/{number}/activate"))
    expect(share.page.locator("#replays")).to_contain_text("changed some of your past sums")
    assert ok(quick.get("/v1/epoch-notes?advertiser=flat")) == {"notes": {}, "replays": {}}
    flat = dashboard(quick, "flat", view="invoices", invoice=issue(quick, "flat", start))
    expect(flat.page.locator("#invoice-types tbody tr").filter(has_text="conversion")).to_contain_text("15")
    expect(column(flat.page, "invoice-types", 7).first).to_have_text("$30.00")


def test_money_has_the_decimals_of_invoices_where_the_browser_knows_others(quick, visit, dashboard):
    set_rates(quick, "dinar", currency="RSD", cpc="0.4")
    save(quick, events(3, "dinar", type="click", time=(start := minutes_ago(20)), publisher="bad"))
    expect(dashboard(quick, "dinar").page.locator("#tile-spend")).to_contain_text("1.20")
    number = order(quick, "staged", add={"block_publishers": ["bad"]}, replay_from=start, activate=False)
    page = visit(quick, "/admin", token=quick.admin_token)
    press(row(page, number), "Activate")
    expect(page.locator("#question-stakes")).to_contain_text("1.20")


def test_a_sum_explains_an_adjustment_only_where_it_has_a_price(quick, dashboard):
    start = minutes_ago(20)
    set_rates(quick, "flat", cpc="1")
    set_rates(quick, "share", cpc="1", prices={"click": {"of_sum": "1"}})
    order(quick, sums={"click": "estimate"}, replay_from=start)
    for name in "flat", "share":
        alike = {"type": "click", "time": start, "estimate": 1, "revenue": 4}
        save(quick, events(10, name, **alike) + events(2, name, **alike, publisher="bad"))
        issue(quick, name, start)
    order(quick, sums={"click": "revenue"}, replay_from=start, notice="Revenue is summed.")
    order(quick, add={"block_publishers": ["bad"]}, replay_from=start, notice="A bot is blocked.")
    for name, mentions in ("flat", 0), ("share", 1):
        board = dashboard(quick, name, view="invoices", invoice=issue(quick, name, start + MINUTE))
        expect(table := board.page.locator("#invoice-adjustments")).to_contain_text("A bot is blocked.")
        assert [table.inner_text().count(each) for each in ("Revenue is summed.", "sum 28.0")] == [mentions] * 2


def test_an_adjustment_names_a_backdated_price_of_a_type(cluster, dashboard):
    start = minutes_ago(600)
    set_rates(cluster, "dated", prices={"conversion": {"each": "5"}})
    save(cluster, events(2, "dated", type="conversion", time=start))
    issue(cluster, "dated", start)
    set_rates(cluster, "dated", prices={"conversion": {"each": "7"}}, **{"from": start})
    board = dashboard(cluster, "dated", view="invoices", invoice=issue(cluster, "dated", start + MINUTE))
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("conversion costs 7 each")


def test_an_adjustment_names_a_backdated_price_of_a_click(cluster, dashboard):
    start, others = minutes_ago(600), {"conversion": {"each": "5"}}
    set_rates(cluster, "clicked", cpc="1", prices=others)
    save(cluster, events(2, "clicked", type="click", time=start))
    issue(cluster, "clicked", start)
    set_rates(cluster, "clicked", cpc="1.5", prices=others, **{"from": start})
    board = dashboard(cluster, "clicked", view="invoices", invoice=issue(cluster, "clicked", start + MINUTE))
    expect(column(board.page, "invoice-adjustments", 6)).to_have_text(["a click costs 1.5"])
    assert [each["prices_now"] for each in board.csv("invoice") if each["row"] == "adjustment"] == ["a click costs 1.5"]


def test_epochs_name_their_sums_and_views_and_what_happens_to_older_minutes(quick, visit):
    start, page = minutes_ago(600), visit(quick, "/admin", token=quick.admin_token)
    older = order(quick, add={"block_users": [f"user-{n}" for n in range(1000)]})
    summing = order(quick, sums={"conversion": "revenue"}, views={"geo": ["country"]}, replay_from=start + MINUTE)
    expect(row(page, summing)).to_contain_text("sum of conversion: none → revenueview geo: none → country")
    undo = order(quick, "staged", undo=older, activate=False)
    expect(row(page, undo)).to_contain_text("sum of conversion: revenue → none")
    press(row(page, undo), "Preview")
    expect(page.locator("#preview-measures")).to_contain_text("It ends or changes the sum of conversion, the view geo")
    page.locator("#close-preview").click()
    ok(quick.post(f"/v1/epochs/{undo}/cancel"))
    whole = order(quick, "staged", rules={"block_users": ["u"]}, replay_from=start, activate=False)
    expect(row(page, whole)).to_contain_text("block_users")
    expect(row(page, whole)).not_to_contain_text("keeps its own rules")


def test_the_whole_set_form_asks_before_it_takes_several_names_as_one(cluster, visit):
    page = visit(cluster, "/admin", token=cluster.admin_token)
    page.locator("#new-replay").click()
    page.locator("#draft [name=from]").fill("")
    page.locator("#draft [name=rules]").fill('{"block_publishers": ["p1, p2"]}')
    page.locator("#stage").click()
    expect(page.locator("#draft-error")).to_contain_text("“p1, p2” would be one value")
    page.locator("#stage").click()
    expect(page.locator("#replays")).to_contain_text("block_publishers: + p1, p2")


def test_notices_end_with_the_staged_epoch_and_the_drain(quick, visit):
    page = visit(quick, "/admin", token=quick.admin_token)
    edit_list(page, "Unblock", "nobody")
    expect(page.locator("#failure")).to_contain_text("Epoch 2 is staged, but")
    ok(quick.post("/v1/epochs/2/cancel"))
    expect(page.locator("#failure")).to_be_hidden()
    press(node := page.locator("#nodes tr", has_text="n2"), "Drain")
    press(page.get_by_role("dialog"), "Drain")
    expect(page.locator("#nodes-done")).to_have_text("Marked n2 as draining.")
    expect(node).to_contain_text("Undrain")
    assert quick.post("/v1/nodes/n2/undrain").status < 300
    expect(page.locator("#nodes-done")).to_be_empty()


def test_a_dead_stripe_shows_in_the_summary_and_in_its_partitions_row(start_cluster, visit):
    cluster = start_cluster(*QUICK, nodes=9)
    assert cluster.post("/v1/spread", {"advertiser": "a", "over": 2}).status < 300

    def holders_of_stripes_alone():
        (home,) = cluster.status()["partitions"]
        own, *stripes = ({each["node"] for each in log["replicas"]} for log in (home, *home.get("stripes", ())))
        pairs = [sorted(nodes - own)[:2] for nodes in stripes]
        return [*map(len, pairs)] == [2, 2] and {*pairs[0], *pairs[1]}

    dead = wait_until(holders_of_stripes_alone, "the stripes to open on idle nodes")
    cluster.wait_healthy()
    leader = cluster.index(cluster.leader(0))
    cluster.kill(*dead)

    def lagging():
        (home,) = (status := cluster.status(leader))["partitions"]
        return home["lag_ms"] > 5000 and {each["state"] for each in home["stripes"]} == {"unavailable"} and status

    status = wait_until(lagging, "the partition to lag")
    for figure in "lag_ms", "exact_until":
        assert status["summary"][figure] == status["partitions"][0][figure]
    number = cluster.post("/v1/epochs", {"add": {"block_users": ["u"]}}, node=leader).json()["epoch"]
    page = visit(cluster, "/admin", node=leader, token=cluster.admin_token)
    expect(page.locator("#summary")).to_contain_text(re.compile(r"Highest lag\d+ (s|min)exact before"))
    expect(page.locator("#partitions")).to_contain_text("stripe 1024 unavailable")
    expect(page.locator("#problems")).to_contain_text("2 stripes, each: has no working leader")
    expect(page.locator("#traffic-note")).to_contain_text("one of its stripes")
    expect(page.locator("#live-note")).to_contain_text("Only as of")
    expect(page.locator("#live-figures.outdated #chart canvas")).to_be_visible()
    expect(page.locator("main")).not_to_contain_text(re.compile("after=|cursor", re.IGNORECASE))
    expect(row(page, number)).to_contain_text("stripes")
    wait_until(lambda: "Likewise partition 0, stripe 2048." in cluster.cli("status").stdout, "the stripe's name")
