"""What an advertiser takes away from the page: dates, files, paper and links."""

import re
from datetime import datetime, timedelta
from decimal import Decimal
from zoneinfo import ZoneInfo

import pytest
from playwright.sync_api import expect

from tests.dashboard.pages import MINUTE, PHONE, QUICK, Dashboard, column, events, minutes_ago, press, save, set_rates

DASH = "\N{EN DASH}"
LABELS_AS_TIME_MOVES = """async () => {
  const [{ Chart }, { timesIn }] = await Promise.all(
    ["advertiser/chart.js", "shared/format.js"].map((path) => import(`/static/${path}`)));
  const parent = Object.assign(document.createElement("div"), { id: "probe" });
  document.body.append(parent);
  parent.style.height = "300px";
  const chart = new Chart(parent, timesIn("UTC"), () => {});
  const pen = parent.querySelector("canvas").getContext("2d");
  const drawn = [];
  for (const first of [0, 0, 3]) {
    const places = {};
    pen.fillText = (text, x) => (places[text] = x);
    const windows = Array.from({ length: 60 }, (_, index) => ({ start: (first + index) * 60e3, kind: "exact" }));
    const measure = { whole: true, tick: String };
    chart.show({ windows, values: windows.map(() => 1), measure, step: "minute", selected: 0 });
    await new Promise((resolve) => requestAnimationFrame(() => requestAnimationFrame(resolve)));
    drawn.push(places);
  }
  return drawn.slice(1);
}"""
CUT_OFF = """[...document.querySelectorAll("td")].filter((cell) => cell.offsetParent).filter((cell) => {
  const { left, right } = cell.getBoundingClientRect();
  return left < 0 || right > innerWidth || cell.scrollWidth > cell.clientWidth + 1;
}).map((cell) => cell.textContent)"""
KEEP_THE_PRINTED = """addEventListener("beforeprint", () => {
  window.printed = [...document.querySelectorAll("#invoice td.name")].map((cell) => cell.textContent);
})"""


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


def issue(cluster, advertiser, start):
    reply = cluster.post("/v1/invoices", {"advertiser": advertiser, "from": start, "to": start + MINUTE})
    assert reply.status == 200
    return reply.json()


def test_the_time_labels_move_with_the_bars(cluster, dashboard):
    before, after = dashboard(cluster, "axis").page.evaluate(LABELS_AS_TIME_MOVES)
    minute = (before["00:30"] - before["00:00"]) / 30
    assert after["00:30"] == pytest.approx(before["00:30"] - 3 * minute, abs=2)


def test_a_credit_is_whole_on_a_phone_on_paper_and_in_csv(cluster, dashboard, tmp_path):
    start, names = minutes_ago(30), ["=1+1", *(f"line {number}" for number in range(39))]
    set_rates(cluster, "credit", cpc="41.492")
    for at in start, start + MINUTE:
        save(cluster, [each for name in names for each in events(1, "credit", name, type="click", time=at)])
    first = issue(cluster, "credit", start)
    set_rates(cluster, "credit", cpc="0.05", **{"from": start})
    second = issue(cluster, "credit", start + MINUTE)
    board = dashboard(cluster, "credit", options=PHONE)
    page = board.page
    assert page.evaluate(CUT_OFF) == []
    page.screenshot(path=tmp_path / "traffic.png", full_page=True)
    press(page, "Invoices")
    expect(page.locator("#invoice-facts")).to_contain_text("a credit to you-$1,655.60")
    expect(page.locator(".subtotal")).to_contain_text(["$2.00", "-$1,657.60"])
    expect(column(page, "invoice-adjustments", 1).first).to_contain_text(first["id"])
    assert page.evaluate(CUT_OFF) == []
    page.screenshot(path=tmp_path / "invoice.png", full_page=True)

    page.evaluate(KEEP_THE_PRINTED)
    page.pdf(path=tmp_path / "invoice.pdf")
    assert sorted(page.evaluate("printed")) == sorted(names * 2)
    expect(column(page, "invoice-lines")).to_have_count(15)

    rows = board.csv("invoice")
    lines, adjustments = rows[:40], rows[41:81]
    assert {row["campaign"] for row in lines} == {"'=1+1", *names[1:]}
    assert {(row["row"], row["cpc"], row["amount"]) for row in lines} == {("line", "0.05", "0.05")}
    assert {(row["corrects_invoice"], row["because_of"]) for row in adjustments} == {(first["id"], "new prices")}
    assert sum(Decimal(row["amount"]) for row in lines + adjustments) == Decimal(second["total"])
    assert [(row["row"], row["amount"]) for row in (rows[40], *rows[81:])] == [
        ("subtotal of lines", "2.00"),
        ("subtotal of adjustments", "-1657.60"),
        ("total (credit)", second["total"]),
    ]


def test_invoices_recover_by_themselves_and_errors_are_in_plain_words(cluster, dashboard):
    set_rates(cluster, "patient", cpc="1")
    page = dashboard(cluster, "patient").page
    reads = re.compile("/v1/(invoices|counts)")
    page.route(reads, lambda route: route.fulfill(status=503, json={"detail": "partition 0 is behind the cursor"}))
    press(page, "24 hours")
    expect(page.locator("#banner")).to_contain_text("The service is unavailable")
    press(page, "Invoices")
    expect(page.locator("#invoice-error")).to_contain_text("the service is unavailable")
    page.unroute(reads)
    expect(page.locator("#invoice-list")).to_contain_text("No invoice has been issued yet")
    expect(page.locator("#invoice-error")).to_be_empty()
    older = issue(cluster, "patient", minutes_ago(30))
    issue(cluster, "patient", minutes_ago(20))
    expect(column(page, "invoice-list")).to_have_count(2)
    page.locator("#invoice-list tbody button").last.click()
    page.reload()
    expect(page.locator("#invoice-title")).to_contain_text(older["id"])


def test_one_slow_answer_does_not_put_off_the_next_read(cluster, dashboard):
    set_rates(cluster, "slow", cpc="1")
    page = dashboard(cluster, "slow").page
    pauses = page.evaluate("""async () => {
      const { follow } = await import("/static/advertiser/feed.js");
      const [stop, due, delays] = [new AbortController(), [], [0, 0, 2000]];
      const answer = { as_of: "2027-01-04T00:00:00Z", floor: "2026-10-01T00:00:00Z", windows: [] };
      const get = () => new Promise((resolve) => setTimeout(resolve, delays.shift(), answer));
      const account = { api: { get }, cursor: { advance: () => true }, times: { zone: "UTC" } };
      const onAnswer = (_, { dueMs }) => due.push(dueMs) > 1 && stop.abort();
      await follow(account, { step: "day", windows: 30 }, null, stop.signal, { onAnswer });
      return due;
    }""")
    assert pauses[1] == pytest.approx(pauses[0], abs=1000)


def test_a_mistyped_advertiser_is_not_live_but_a_quiet_one_is(cluster, visit):
    save(cluster, events(1, "quiet", time=minutes_ago(5000)))
    typo = Dashboard(visit(cluster, token=cluster.admin_token, advertiser="Quiet"))
    quiet = Dashboard(visit(cluster, token=cluster.admin_token, advertiser="quiet"))
    expect(typo.banner).to_contain_text("Unknown advertiser")
    typo.expect_tiles(impressions=DASH)
    quiet.page.wait_for_timeout(1500)
    expect(quiet.banner).to_be_hidden()
    quiet.expect_tiles(impressions="0")
    expect(quiet.page).to_have_url(re.compile("#advertiser=quiet$"))
    save(cluster, events(2, "Quiet"))
    typo.expect_tiles(impressions="2")
    typo.expect_state("live")


def test_a_mistyped_campaign_or_a_token_for_a_mistyped_name_is_not_live(cluster, visit, dashboard):
    save(cluster, events(3, "shop", "spring") + events(1, "shop", "winter", time=minutes_ago(5000)))
    typo = Dashboard(visit(cluster, token=cluster.token("advertiser", "shop"), campaign="Spring"))
    ended = dashboard(cluster, "shop", campaign="winter")
    expect(typo.banner).to_contain_text("Unknown campaign")
    typo.expect_tiles(impressions=DASH)
    ended.expect_tiles(impressions="0")
    ended.expect_state("live")
    press(typo.page, "spring")
    typo.expect_tiles(impressions="3")
    typo.expect_state("live")

    new = dashboard(cluster, "Shop")
    expect(new.page.locator("#pulse-state")).to_have_text("No traffic yet")
    expect(new.page.locator("#no-traffic")).to_contain_text("check the spelling")
    save(cluster, events(2, "Shop"))
    new.expect_tiles(impressions="2")
    expect(new.page.locator("#pulse-state")).to_have_text("Live")


def test_signing_out_leaves_nothing_of_the_view_for_the_next_reader(cluster, visit):
    save(cluster, events(1, "first", "secret plan") + events(2, "second"))
    page = visit(cluster, token=cluster.admin_token, advertiser="first", campaign="secret plan", search="secret")
    Dashboard(page).expect_tiles(impressions="1")
    press(page, "Sign out")
    page.get_by_label("Token", exact=True).fill(cluster.token("advertiser", "second"))
    assert page.url == f"{cluster.gateways[0]}/"
    press(page, "Sign in")
    Dashboard(page).expect_tiles(impressions="2")
    expect(page.locator("body")).not_to_contain_text("secret")


def test_no_label_of_the_chart_is_cut_off_on_a_phone(cluster, dashboard):
    """Whichever day the range ends on, since the labels fall on every second, seventh or fourteenth."""
    save(cluster, events(1, "narrow"))
    page = dashboard(cluster, "narrow", options=PHONE).page
    page.evaluate("""() => {
      const { prototype } = CanvasRenderingContext2D;
      const { fillText } = prototype;
      window.labels = [];
      prototype.fillText = function (text, x, y) {
        const right = x + this.measureText(text).width / 2;
        if (this.textAlign === "center") labels.push({ text, spare: this.canvas.width - right });
        fillText.call(this, text, x, y);
      };
    }""")
    for ago in range(1, 15):
        last = datetime.now(ZoneInfo("UTC")) - timedelta(days=ago)
        page.get_by_label("First day").fill(f"{last - timedelta(days=30):%F}")
        page.get_by_label("Last day").fill(f"{last:%F}")
        press(page, "Show dates")
        expect(page.get_by_role("slider")).to_have_attribute("aria-valuetext", re.compile(f"{last:%b} {last.day}\\b"))
    spare = page.evaluate("Math.min(...labels.map(({ spare }) => spare))")
    assert 0 <= spare < 20


def test_calendar_ranges_are_local_and_the_address_holds_the_view(cluster, dashboard, tmp_path):
    now = datetime.now(ZoneInfo("Europe/Berlin"))
    zone = ZoneInfo("Asia/Tokyo") if now.hour in (23, 0) else now.tzinfo
    today = now.astimezone(zone).replace(hour=0, minute=0, second=0, microsecond=0)
    yesterday, month = today - timedelta(days=1), today.replace(day=1)
    last_month = (month - timedelta(days=1)).replace(day=1)
    set_rates(cluster, "local", tz=zone.key, currency="EUR", cpm="1000")
    edges = yesterday, today, month, last_month
    times = [edge - timedelta(seconds=early) for edge in edges for early in (0, 1)]
    for power, at in enumerate(times):
        save(cluster, events(2**power, "local", "spring", time=round(at.timestamp() * 1000)))
    save(cluster, events(1000, "local", "other", time=round(yesterday.timestamp() * 1000)))

    def expect_between(start, end):
        board.expect_tiles(impressions=str(sum(2**power for power, at in enumerate(times) if start <= at < end)))

    board = dashboard(cluster, "local", range="yesterday", options={"timezone_id": "America/Los_Angeles"})
    page = board.page
    press(page, "spring")
    expect_between(yesterday, today)
    with page.expect_download() as download:
        first = board.csv("chart")[0]
    assert download.value.suggested_filename == f"kestrel_local_spring_by-hour_{yesterday:%F}.csv"
    assert (first["local_start"], first["time_zone"]) == (f"{yesterday:%F} 00:00:00", zone.key)
    press(page, "This month")
    expect_between(month, now)
    press(page, "Last month")
    expect_between(last_month, month)

    page.get_by_label("First day").fill(f"{last_month:%F}")
    page.get_by_label("Last day").fill(f"{yesterday:%F}")
    press(page, "Show dates")
    page.get_by_role("searchbox").fill("spr")
    page.reload()
    expect_between(last_month, today)
    expect(page.locator("#tile-clicks")).to_contain_text("spring")
    expect(board.names).to_have_text(["spring"])
    page.screenshot(path=tmp_path / "dates.png", full_page=True)
    for day, complaint in ("2001-01-01", "no longer kept"), ("2150-01-01", "have not begun"):
        page.get_by_label("First day").fill(day)
        page.get_by_label("Last day").fill(day)
        press(page, "Show dates")
        expect(board.banner).to_contain_text(complaint)


def test_a_poll_that_sat_out_an_outage_is_soon_repeated(cluster, visit):
    page = visit(cluster)
    rest = page.evaluate("""async () => {
      const { repeat } = await import("/static/shared/pace.js");
      let now = 0;
      performance.now = () => now;
      return new Promise((resolve) => {
        window.setTimeout = (_, ms) => resolve(ms);
        repeat(() => 2000, async () => (now += 40_000), resolve);
      });
    }""")
    assert rest == 5000
