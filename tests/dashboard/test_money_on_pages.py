"""The amounts and states on the pages agree with what is billed, and an invoice says where they come from."""

import pytest
from playwright.sync_api import expect

from kestrel.times import format_time
from tests.dashboard.pages import MINUTE, QUICK, column, events, minutes_ago, press, save, set_rates
from tests.dashboard.test_orders import row
from tests.known_bugs.clusters import order
from tests.serving.reading import ok

A4_WITHIN_MARGINS = {"width": 680, "height": 1000}


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


def issue(cluster, advertiser, start, end):
    return ok(cluster.post("/v1/invoices", {"advertiser": advertiser, "from": start, "to": end}))["id"]


def edit_rates(cluster, advertiser, start, **edit):
    ok(cluster.request("PATCH", f"/v1/advertisers/{advertiser}/rates", {"edits": [{"from": start, **edit}]}))


def test_a_type_has_what_its_events_were_billed_by_the_thousand_or_the_click(cluster, dashboard):
    """Bug 2100."""
    start = minutes_ago(300)
    set_rates(cluster, "typed", cpm="2.50", cpc="0.40", prices={"click": {"of_sum": "0.1"}})
    save(cluster, events(400, "typed", time=start, price=1) + events(3, "typed", type="click", time=start, value=5))
    order(cluster, sums={"impression": "price", "click": "value"}, replay_from=start)
    board = dashboard(cluster, "typed", view="invoices", invoice=issue(cluster, "typed", start, start + MINUTE))
    expect(board.page.locator("#invoice-total")).to_have_text("$3.70")
    expect(column(board.page, "invoice-types", 7)).to_have_text(["$2.70", "$1.00"])
    line, *_ = board.csv("invoice")
    assert (line["click_amount"], line["impression_amount"]) == ("2.7", "1")


def test_a_preview_and_its_question_say_what_changes_in_the_bills(cluster, visit):
    """Bug 2101."""
    start = minutes_ago(200)
    set_rates(cluster, "capped", cpc="1", budgets={"total": "10"})
    set_rates(cluster, "free", cpc="1")
    good, bad = ({"type": "click", "time": start, "publisher": name} for name in ("good", "farm"))
    save(cluster, events(10, "capped", **good) + events(90, "capped", **bad) + events(2, "free", **bad))
    number = order(cluster, "staged", add={"block_publishers": ["farm"]}, replay_from=start, activate=False)
    shown = [line.split() for line in cluster.cli("replay", "show", str(number)).stdout.splitlines()]
    assert ["capped", "0", "-90", "-90.00", "USD", "0.00", "USD"] in [[each.lstrip("+") for each in x] for x in shown]

    page = visit(cluster, "/admin", token=cluster.admin_token)
    press(row(page, number), "Preview")
    rows = page.locator("#preview-advertisers tbody tr")
    expect(rows).to_have_text(["free0-2-$2.00-$2.00", "capped0-90-$90.00$0.00"])
    page.locator("#close-preview").click()
    press(row(page, number), "Activate")
    expect(page.locator("#question-stakes")).to_contain_text("-$2.00 billed after budgets (-$92.00 at cost)")
    ok(cluster.post(f"/v1/epochs/{number}/cancel"))


def test_the_card_follows_the_budgets_as_closely_as_a_live_page_must(cluster, dashboard):
    """Bug 2102. No timer fires that is longer than the five seconds for which a live figure may be old."""
    set_rates(cluster, "paced", cpc="1", budgets={"total": "5"}, campaigns={"c1": {"budgets": {"total": "50"}}})
    page = dashboard(cluster, "paced").page
    page.add_init_script("""
        const later = setTimeout;
        window.setTimeout = (work, ms) => (ms > 5000 ? 0 : later(work, ms));
    """)
    page.reload()
    expect(states := column(page, "budgets", 5)).to_have_text(["Open", "Open"])
    save(cluster, events(5, "paced", type="click"))
    expect(states).to_contain_text(["Ran out", "Stopped by the budget of all campaigns"])


def test_an_invoice_names_its_budgets_and_dates_its_prices(cluster, dashboard):
    """Bug 2107."""
    start = minutes_ago(100)
    first, second, end = (format_time(start + n * MINUTE)[:19].replace("T", " ") for n in range(3))
    set_rates(cluster, "dated", cpc="1", campaigns={"c1": {"budgets": {"total": "4"}}})
    edit_rates(cluster, "dated", start + MINUTE, cpc="2", campaigns={"c1": {"budgets": {"total": "6"}}})
    save(cluster, [each for n in range(2) for each in events(5, "dated", type="click", time=start + n * MINUTE)])
    invoice = issue(cluster, "dated", start, start + 2 * MINUTE)
    edit_rates(cluster, "dated", start, cpc="3")
    assert "dates" not in str(ok(cluster.get(f"/v1/invoices/{invoice}")))

    board = dashboard(cluster, "dated", view="invoices", invoice=invoice)
    expect(column(board.page, "invoice-lines", 6)).to_contain_text([end[11:16], first[11:16]])
    expect(board.page.locator("#invoice-overdelivery")).to_contain_text("Total budget of $4.00")
    rows, early, late = board.csv("invoice"), f"{first} \N{EN DASH} {second}", f"{second} \N{EN DASH} {end}"
    assert {each["cpc"]: each["at_these_prices"] for each in rows if each["row"] == "line"} == {"1": early, "2": late}
    budgets = [each["budget"] for each in rows if each["row"] == "overdelivery"]
    assert budgets == [f"Total budget of 4.00 ({early}); Total budget of 6.00 ({late})"]

    adjusting = issue(cluster, "dated", start + 2 * MINUTE, start + 3 * MINUTE)
    board = dashboard(cluster, "dated", view="invoices", invoice=adjusting)
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("a click costs 3 (")
    prices = [each["prices_now"] for each in board.csv("invoice") if each["row"] == "adjustment"]
    assert prices == [f"a click costs 3 ({early}); a click costs 2 ({late})"]

    board.page.route("**/v1/invoices/*details*", lambda route: route.fulfill(status=422, json={"detail": "unknown"}))
    board.page.reload()
    expect(board.page.locator("#invoice-adjustments")).to_contain_text("a click costs 3; a click costs 2")


def test_a_long_link_in_a_notice_fits_the_paper(cluster, dashboard):
    start = minutes_ago(100)
    set_rates(cluster, "linked", cpc="1")
    credit = {"id": "t1", "amount": "5", "notice": "See https://support.example/" + "0123456789" * 30}
    ok(cluster.post("/v1/advertisers/linked/credits", credit))
    invoice = issue(cluster, "linked", start, start + MINUTE)
    page = dashboard(cluster, "linked", view="invoices", invoice=invoice, options={"viewport": A4_WITHIN_MARGINS}).page
    page.emulate_media(media="print")
    expect(notice := page.locator("#invoice-credits bdi").last).to_have_text(credit["notice"])
    box = notice.bounding_box()
    assert box["x"] + box["width"] <= A4_WITHIN_MARGINS["width"]


def test_a_reader_is_not_told_that_there_are_no_rates(cluster, visit):
    set_rates(cluster, "read", cpc="1")
    save(cluster, events(1, "read", type="click"))
    page = visit(cluster, token=cluster.token("reader"), advertiser="read")
    expect(page.locator("#tile-spend")).to_contain_text("this token can't read prices")
