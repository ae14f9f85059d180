"""Budgets on the advertiser's page, and overdelivery and credits on an invoice, in its CSV and in print."""

from decimal import Decimal

from playwright.sync_api import expect

from tests.dashboard.pages import MINUTE, QUICK, events, minutes_ago, save, set_rates
from tests.serving.reading import ok

NOTICE = "=<b>Wrong</b> creative"


def test_the_page_shows_what_is_left_and_an_invoice_explains_its_total(start_cluster, dashboard):
    cluster, start = start_cluster(*QUICK), minutes_ago(3000)
    set_rates(cluster, "a1", cpc="0.40", budgets={"total": "500"}, campaigns={"<i>": {"budgets": {"total": "100"}}})
    for minute in range(4):
        save(cluster, events(70, "a1", "<i>", type="click", time=start + minute * MINUTE))

    def issue(first, end):
        return ok(
            cluster.post(
                "/v1/invoices", {"advertiser": "a1", "from": start + first * MINUTE, "to": start + end * MINUTE}
            )
        )

    board = dashboard(cluster, "a1")
    expect(board.page.locator("#tile-spend")).to_contain_text("before budgets")
    rows = board.page.locator("#budgets tbody tr")
    expect(rows.filter(has_text="All campaigns together")).to_contain_text("$500.00$400.00$0.00Open")
    expect(rows.filter(has_text="<i>")).to_contain_text("$100.00$0.00$0.00Ran out")
    expect(rows.filter(has_text="<i>")).to_contain_text(f":{(start // MINUTE + 3) % 60:02}")

    first = issue(3, 4)
    save(cluster, events(5, "a1", "<i>", type="click", time=start))
    ok(cluster.post("/v1/advertisers/a1/credits", {"id": "ticket-812", "amount": "35", "notice": NOTICE}))
    second = issue(0, 3)
    board = dashboard(cluster, "a1", view="invoices", invoice=second["id"])
    board.page.emulate_media(media="print")
    expect(board.page.locator("#invoice-overdelivery")).to_be_visible()
    expect(board.page.locator("#invoice-overdelivery")).to_contain_text("-$2.00late events")
    expect(board.page.locator("#invoice-credits")).to_be_visible()
    expect(board.page.locator("#invoice-credits")).to_contain_text(f"ticket-812-$35.00{NOTICE}")
    expect(board.page.locator("#invoice-total")).to_have_text("$49.00")
    board.page.emulate_media(media="screen")
    table = {row["row"]: row for row in board.csv("invoice")}
    assert (table["overdelivery"]["corrects_invoice"], table["overdelivery"]["because_of"]) == (
        first["id"],
        "late events",
    )
    assert (table["credit"]["credit_id"], table["credit"]["notice"]) == ("ticket-812", f"'{NOTICE}")
    subtotals = [Decimal(row["amount"]) for name, row in table.items() if name.startswith("subtotal")]
    assert sum(subtotals) == Decimal(table["total"]["amount"]) == 49
