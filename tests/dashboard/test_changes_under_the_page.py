"""An open page stays right through a replay, a change of currency and an accepted loss."""

from playwright.sync_api import expect

from kestrel.times import format_minute
from tests.backup import story
from tests.backup.story import DAY, HOUR
from tests.cluster import wait_until
from tests.dashboard.pages import MINUTE, QUICK, save, set_rates
from tests.known_bugs.clusters import clicks, give_up_all_files, order
from tests.serving.reading import ok, this_minute

WATCH_SPEND = """() => {
  window.seen = new Set();
  const note = () => seen.add(document.querySelector("#tile-spend strong").innerText);
  new MutationObserver(note).observe(document.getElementById("tiles"), { subtree: true, childList: true });
}"""


def test_a_replay_between_a_window_and_its_parts_shows_no_third_amount(start_cluster, dashboard):
    cluster, day = start_cluster(*QUICK), story.days_ago(3) // DAY * DAY
    set_rates(cluster, "a1", cpc="1")
    edit = {"from": format_minute((day + 12 * HOUR) // MINUTE), "cpc": "5"}
    ok(cluster.request("PATCH", "/v1/advertisers/a1/rates", {"edits": [edit]}))
    save(cluster, clicks(100, day + HOUR, publisher="bad") + clicks(10, day + 13 * HOUR))
    board = dashboard(cluster, "a1", range="30d")
    board.expect_tiles(spend="$150.00")
    board.page.evaluate(WATCH_SPEND)
    replayed = []

    def replay_first(route):
        if not replayed and "step=total" in route.request.url and f"from={day}" in route.request.url:
            replayed.append(order(cluster, add={"block_publishers": ["bad"]}, replay_from=day))
        route.continue_()

    board.page.route("**/v1/counts?*", replay_first)
    board.expect_tiles(120_000, spend="$50.00")
    assert set(board.page.evaluate("[...seen]")) <= {"$150.00", "$50.00"}


def test_an_open_page_takes_the_new_currency_when_it_begins(start_cluster, dashboard):
    cluster = start_cluster(*QUICK)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(3, this_minute()))
    board = dashboard(cluster, "a1")
    board.expect_tiles(spend="$3.00")
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "EUR", "cpc": "2"}))
    start = this_minute() + MINUTE
    wait_until(lambda: this_minute() >= start, "the next minute", 90)
    save(cluster, clicks(100, start))
    board.expect_tiles(spend="€200.00")


def test_counts_that_may_be_too_low_say_so_wherever_they_are_shown(start_cluster, dashboard):
    cluster, lost = start_cluster(*QUICK), story.days_ago(2)
    set_rates(cluster, "a1", cpc="1")
    save(cluster, clicks(100, lost))
    give_up_all_files(cluster, lost)
    save(cluster, clicks(7, lost + DAY))
    board = dashboard(cluster, "a1", range="30d")
    expect(board.page.locator("#coverage")).to_contain_text("may be too low")
    assert {row["incomplete"] for row in board.csv("chart")} == {"true", "false"}
    assert {row["incomplete"] for row in board.csv("table")} == {"true"}
    period = "--from", str(lost), "--to", str(lost + DAY + MINUTE)
    assert "INCOMPLETE" in cluster.cli("counts", "a1", *period).stdout
    assert "INCOMPLETE" in cluster.cli("invoice", "issue", "--all", *period).stdout
    (invoice,) = ok(cluster.get("/v1/invoices", {"advertiser": "a1"}))["invoices"]
    board = dashboard(cluster, "a1", view="invoices", invoice=invoice["id"])
    expect(board.page.locator("#invoices")).to_contain_text("May be too low")
    assert "incomplete: records were lost" in {row["row"] for row in board.csv("invoice")}
