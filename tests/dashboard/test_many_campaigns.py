"""With more campaigns than the page holds, and prices that change in the range, each row equals a dry-run invoice."""

import random
from collections import Counter
from decimal import Decimal

import pytest
from playwright.sync_api import expect

from tests.cluster import wait_until
from tests.dashboard.pages import DAY, HOUR, QUICK, events, minutes_ago, press, save, set_rates


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


@pytest.mark.parametrize("changes", [{3: "5"}, {20: "2", 9: "7"}], ids=["one change", "two far apart"])
def test_every_row_has_its_invoices_amount(cluster, dashboard, changes):
    name, today, chance = f"wide{len(changes)}", minutes_ago(0) // DAY * DAY, random.Random(1)
    set_rates(cluster, name, cpc="1")
    for days, cpc in changes.items():
        set_rates(cluster, name, cpc=cpc, campaigns={"c7": {"cpc": "100"}}, **{"from": today - days * DAY + 12 * HOUR})
    times = [today - days * DAY + hour * HOUR for days in changes for hour in (10, 14)]
    save(
        cluster,
        [
            each
            for n in range(300)
            for at in times
            for each in events(chance.randrange(1, 7), name, f"c{n}", type="click", time=at)
        ],
    )
    period = {"advertiser": name, "from": today - 25 * DAY, "to": today - DAY, "dry_run": True}
    billed = Counter()
    for line in wait_until(lambda: cluster.post("/v1/invoices", period).json().get("lines"), "the invoice"):
        billed[line["campaign"]] += Decimal(line["amount"])

    board, shown = dashboard(cluster, name, range="30d"), {}
    for ranks in "1–200", "201–300":  # noqa: RUF001
        expect(board.page.locator("body")).to_contain_text(f"{ranks} of 300 campaigns")
        assert {row["campaign"]: Decimal(row["estimated_spend"]) for row in board.csv("table")} == billed
        for _ in range(14):
            rows = board.page.locator("#campaigns tbody tr").all_inner_texts()
            shown |= {row.split()[0]: Decimal(row.split()[-1].strip("$").replace(",", "")) for row in rows}
            board.page.locator("#campaigns").get_by_role("button", name="Next").dispatch_event("click")
        if len(shown) < 300:
            press(board.page, "Quieter campaigns")
            for _ in range(14):
                board.page.locator("#campaigns button", has_text="Previous").dispatch_event("click")
    assert shown == billed
    board.expect_tiles(spend=f"${billed.total():,.2f}")


@pytest.mark.parametrize("span", ["1h", "24h"])
def test_small_campaigns_count_at_their_own_prices(cluster, dashboard, span):
    name, start = f"small{span}", minutes_ago(20)
    set_rates(cluster, name, cpc="1", campaigns={f"small{n}": {"cpc": "10"} for n in range(60)})
    sizes = {f"large{n}": 3 for n in range(200)} | {f"small{n}": 1 for n in range(60)}
    save(cluster, [each for key, size in sizes.items() for each in events(size, name, key, type="click", time=start)])
    board = dashboard(cluster, name, range=span)
    board.expect_tiles(spend="$1,200.00")
    for what in "chart", "table":
        assert sum(float(row["estimated_spend"]) for row in board.csv(what)) == 1200
    for time, spend in (start, "$1,210.00"), (minutes_ago(0), "$1,220.00"), (minutes_ago(0), "$1,230.00"):
        save(cluster, events(1, name, "small7", type="click", time=time))
        board.expect_tiles(spend=spend)


@pytest.mark.parametrize("others", [3, 250], ids=["searched by the page", "searched by the server"])
def test_a_search_finds_any_case_and_denies_no_traffic(cluster, dashboard, others):
    name, campaigns = f"searched{others}", ["Straße", *(f"c{n}" for n in range(others))]
    save(cluster, [each for campaign in campaigns for each in events(1, name, campaign)])
    board = dashboard(cluster, name, search="STRASSE")
    expect(board.names).to_have_text(["Straße"])
    assert [row["campaign"] for row in board.csv("table")] == ["Straße"]
    board.page.fill("#search", "absent")
    expect(board.page.locator("#campaigns .empty")).to_have_text("Nothing matches the search.")


def test_a_failed_save_is_forgotten_after_the_outage(cluster, dashboard):
    save(cluster, [each for n in range(201) for each in events(1, "unsaved", f"c{n}")])
    page = dashboard(cluster, "unsaved").page
    expect(page.locator("#campaign-count")).to_contain_text("of 201 campaigns")
    page.route("**/v1/counts?*", lambda route: route.fulfill(status=503, json={"detail": "away"}))
    press(page, "Save the table as CSV")
    expect(page.locator("#campaign-count")).to_contain_text("Not saved")
    page.unroute_all()
    expect(page.locator("#campaign-count")).to_contain_text("of 201 campaigns")
