"""The estimate and the invoices under dated rates."""

import random
import re
from datetime import UTC, datetime
from decimal import Decimal

import msgspec
import pytest
from playwright.sync_api import expect

from kestrel.billing.money import CampaignRates, Rates, TypePrice
from kestrel.billing.usage import TypeUsage, Usage
from tests.cluster import wait_until
from tests.dashboard.pages import DAY, HOUR, MINUTE, QUICK, column, events, minutes_ago, press, save, set_rates


@pytest.fixture(scope="module")
def cluster(start_shared_cluster):
    return start_shared_cluster(*QUICK)


def test_each_minute_is_estimated_at_its_own_price_also_inside_an_hour_or_a_day(cluster, dashboard):
    old, recent = minutes_ago(0) // DAY * DAY - 2 * DAY + HOUR, minutes_ago(20)
    set_rates(cluster, "dated", cpc="1")
    changes = {old + MINUTE: "10", old + 2 * MINUTE: "100", recent + MINUTE: "1000", recent + DAY: "9"}
    for start, cpc in changes.items():
        set_rates(cluster, "dated", cpc=cpc, **{"from": start})
    times = old, old + MINUTE, old + 2 * MINUTE, recent, recent + MINUTE
    save(cluster, [each for at in times for each in events(1, "dated", type="click", time=at)])
    board = dashboard(cluster, "dated", range="1h")
    board.expect_tiles(clicks="2", spend="$1,100.00")
    for title in "7 days", "30 days":
        press(board.page, title)
        board.expect_tiles(clicks="5", spend="$1,211.00")
        assert [row["estimated_spend"] for row in board.csv("table")] == ["1211"]


def test_an_invoice_shows_prices_and_causes_and_currencies_are_never_added(cluster, dashboard):
    start = minutes_ago(30)
    set_rates(cluster, "mover", cpc="1")
    set_rates(cluster, "mover", cpc="2", **{"from": start + MINUTE})
    set_rates(cluster, "mover", currency="EUR", cpc="5", **{"from": start + 2 * MINUTE})
    save(cluster, [each for n in range(3) for each in events(1, "mover", type="click", time=start + n * MINUTE)])
    order = {"advertiser": "mover", "from": start, "to": start + 2 * MINUTE}
    assert cluster.post("/v1/invoices", order).status == 200
    set_rates(cluster, "mover", cpc="1.50", **{"from": start})
    assert cluster.post("/v1/invoices", order | {"from": order["to"], "to": start + 3 * MINUTE}).status == 200

    board = dashboard(cluster, "mover", range="1h")
    board.expect_tiles(clicks="3", spend="€5.00")
    expect(board.page.locator("#tile-spend")).to_contain_text("and $3.50; estimates")
    expect(column(board.page, "campaigns", 5)).to_have_text("€5.00 + $3.50")
    press(board.page, "Invoices")
    expect(board.page.locator("#invoice-facts")).to_contain_text("Adjustments in USD$0.50")
    press(board.page, "Adjustments only")
    expect(column(board.page, "invoice-adjustments", 5)).to_have_text(["new prices"])
    board.page.locator("#invoice-list tbody button").last.click()
    expect(column(board.page, "invoice-lines", 5)).to_have_text(["$2.00", "$1.00"])


def test_spend_and_an_invoice_include_added_types(cluster, dashboard):
    start = minutes_ago(25)
    assert cluster.post("/v1/settings", {"add_types": ["conversion"]}).status == 200
    set_rates(cluster, "shop", cpc="1", prices={"conversion": {"each": "5"}})
    save(cluster, [each for name in ("click", "conversion") for each in events(2, "shop", type=name, time=start)])
    assert cluster.post("/v1/invoices", {"advertiser": "shop", "from": start, "to": start + MINUTE}).status == 200

    board = dashboard(cluster, "shop", range="1h")
    board.expect_tiles(clicks="2", spend="$12.00")
    press(board.page, "Invoices")
    expect(board.page.locator("#invoice-types tbody td")).to_have_text(
        ["c1", "conversion", "2", "\N{EN DASH}", "\N{EN DASH}", "$5.00", "\N{EN DASH}", "$10.00"]
    )
    line, *_ = board.csv("invoice")
    assert [line[f"conversion_{name}"] for name in ("count", "each", "amount")] == ["2", "5", "10"]


def test_traffic_before_the_first_rates_is_free(cluster, dashboard):
    start = minutes_ago(20)
    set_rates(cluster, "newcomer", cpc="1", **{"from": start + MINUTE})
    save(cluster, [each for at in (start, start + MINUTE) for each in events(1, "newcomer", type="click", time=at)])
    dashboard(cluster, "newcomer", range="1h").expect_tiles(clicks="2", spend="$1.00")


def test_past_days_are_estimated_in_their_own_currency(cluster, dashboard):
    today = minutes_ago(0) // DAY * DAY
    set_rates(cluster, "emigrant", cpc="1")
    set_rates(cluster, "emigrant", currency="EUR", cpc="5", **{"from": today})
    save(cluster, events(57, "emigrant", type="click", time=today - HOUR))
    day = datetime.fromtimestamp((today - HOUR) / 1000, UTC).date().isoformat()
    board = dashboard(cluster, "emigrant", **{"from": day, "to": day})
    board.expect_tiles(clicks="57", spend="$57.00")
    assert [(row["currency"], row["omitted_currencies"]) for row in board.csv("table")] == [("USD", "")]
    press(board.page, "7 days")
    board.expect_tiles(clicks="57", spend="$57.00")
    expect(column(board.page, "campaigns", 5)).to_have_text("$57.00")
    assert [(row["currency"], row["omitted_currencies"]) for row in board.csv("table")] == [("EUR", "USD")]


def test_prices_are_current_or_the_page_is_not_live(cluster, dashboard):
    start = minutes_ago(120)
    set_rates(cluster, "repriced", cpc="1")
    save(cluster, events(3, "repriced", type="click", time=start))
    board = dashboard(cluster, "repriced", range="24h")
    board.expect_tiles(spend="$3.00")
    set_rates(cluster, "repriced", cpc="5", **{"from": start - HOUR})
    board.expect_tiles(spend="$15.00", timeout=15_000)
    board.page.route("**/rates/history*", lambda route: route.fulfill(status=422, json={"detail": "unreadable"}))
    expect(board.banner).to_contain_text("the last prices that could be read")
    assert [row["stale"] for row in board.csv("table")] == ["true"]


def test_a_new_invoice_replaces_only_the_one_shown_by_default(cluster, dashboard):
    start = minutes_ago(30)
    set_rates(cluster, "monthly", cpc="1")

    def issue(number):
        period = {"advertiser": "monthly", "from": start + number * MINUTE, "to": start + (number + 1) * MINUTE}
        return f"Invoice {wait_until(lambda: cluster.post('/v1/invoices', period).json().get('id'))}"

    first = issue(0)
    page, chosen = (dashboard(cluster, "monthly", view="invoices").page for _ in range(2))
    chosen.locator("#invoice-list tbody button").click()
    expect(page.locator("#invoice-title")).to_have_text(first)
    expect(page.locator("#invoice-title")).to_have_text(issue(1))
    expect(column(chosen, "invoice-list")).to_have_count(2)
    expect(chosen.locator("#invoice-title")).to_have_text(first)


def test_the_estimate_has_the_prices_of_types_and_sums(cluster, dashboard):
    """The answers are given their types and prices on the way, since only the page's arithmetic is tested."""
    set_rates(cluster, "seller", cpc="1")
    save(cluster, [events(1, "seller", name, type="click", time=minutes_ago(90))[0] for name in ("c1", "c2")])
    board, types = (
        dashboard(cluster, "seller", range="24h"),
        {"sale": {"count": 3, "invalid": 0, "sum": "250", "missing": 1}},
    )

    def amend(route):
        answer = route.fetch().json()
        for entry in answer.get("history", ()):
            entry["rates"] |= {"prices": {"sale": {"each": "5", "of_sum": "0.1"}}}
            entry["rates"]["campaigns"] = {"c2": {"prices": {"sale": {"each": "2"}}}}
        for window in answer.get("windows", ()):
            for name, counts in window["campaigns"].items():
                counts |= {"types": types, "clicks": int(name == "c1")}
        route.fulfill(json=answer)

    board.page.route(re.compile("/v1/counts|/rates/history"), amend)
    expect(column(board.page, "campaigns", 5)).to_have_text(["$41.00 (1 event without a value)", "$6.00"])
    board.expect_tiles(spend="$47.00")
    board.page.unroute_all(behavior="ignoreErrors")


PRICE_ON_THE_PAGE = """async (cases) => {
  const [{ Account }, { textOf }] = await Promise.all(
    ["account", "amounts"].map((name) => import(new URL(`static/advertiser/${name}.js`, document.baseURI))),
  );
  const priced = async ([rates, campaign, counts]) => {
    const api = { get: async () => ({ history: [{ from: null, rates, minor_unit: 2 }] }) };
    const account = new Account(api, "a", { id: "t", kind: "advertiser" });
    await account.readRates();
    return textOf(account.pricesAt(0, "USD")(campaign, counts).spend);
  };
  return Promise.all(cases.map(priced));
}"""


def test_the_page_prices_any_counts_exactly_as_the_cluster_does(cluster, dashboard):
    draw, types = random.Random(0), ("impression", "click", "sale", "constructor")

    def number(whole, places):
        return f"{Decimal(draw.randrange(10 ** draw.randint(0, whole + places))).scaleb(-places):f}"

    def price():
        return number(15, draw.choice((0, 2, 12)))

    def prices():
        some = draw.sample(types, draw.randint(0, 3))
        return {name: TypePrice(draw.choice((None, price())), draw.choice((None, price()))) for name in some}

    def case():
        own = CampaignRates(draw.choice((None, price())), draw.choice((None, price())), prices())
        rates = Rates("USD", "UTC", price(), price(), {"own": own}, prices())
        counts = {name: int(number(15, 0)) for name in types}
        sums = {name: TypeUsage(counts[name], number(15, 9), 0) for name in draw.sample(types, draw.randint(0, 4))}
        return rates, draw.choice(("own", "plain")), Usage(counts["impression"], counts["click"], sums)

    cases = [case() for _ in range(300)]
    given = msgspec.to_builtins([(rates, name, msgspec.structs.asdict(usage)) for rates, name, usage in cases])
    shown = dashboard(cluster, "anyone").page.evaluate(PRICE_ON_THE_PAGE, given)
    assert list(map(Decimal, shown)) == [rates.price(name).cost(usage) for rates, name, usage in cases]
