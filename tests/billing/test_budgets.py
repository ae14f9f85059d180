"""Budgets and credits, case by case, and on a real cluster."""

import http.client
import json
import random
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from decimal import Decimal
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from msgspec.structs import replace

from kestrel.billing import decisions, documents, drafting
from kestrel.billing.books import Invoice, View, invoice_id
from kestrel.billing.budgets import Plan
from kestrel.billing.caps import Balances
from kestrel.billing.credits import NewCredit
from kestrel.billing.money import Budgets, CampaignRates, Rates
from kestrel.billing.stored import encode
from kestrel.errors import Conflict, Expired, Invalid
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.timeline.records import Book
from kestrel.times import format_minute
from tests.billing.test_budget_model import Client, Pacer
from tests.billing.test_dated_rates import FIRST, Shop
from tests.billing.test_ledger import age
from tests.billing.test_spend import zone_at_noon
from tests.cluster import Cluster, event, wait_until
from tests.docs.pages import examples
from tests.known_bugs.clusters import order
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.serving.world import START

USD = Rates("USD", cpc="0.40")


class Budgeted(Shop):
    edit, verdict = Client.edit, Client.verdict

    def limit(self, start: int, **budgets: str | None) -> None:
        self.edit({"from": start * MINUTE_MS, "campaigns": {"c1": {"budgets": budgets}}})

    def bill(self, start: int, end: int) -> tuple[str, list[tuple]]:
        invoice = self.issue(start, end)
        assert self.verdict(invoice)["ok"]
        entries = self.shown(invoice).get("overdelivery", [])
        return invoice.total, [(each["amount"], *each.get("causes", ["own"])) for each in entries]

    def rates(self) -> dict:
        books = View.of(self.world.timeline, "a1")
        return json.loads(b"".join(documents.current_rates(self.world.store, books, self.world.now)))

    def credit(self, name: str, amount: str, notice: str = "") -> None:
        timeline = self.world.timeline
        job = drafting.Pricing(0, View.of(timeline, "a1"), None, timeline.time, True, timeline.floor)
        if record := drafting.book_credit(self.world.store, job, NewCredit(name, amount, notice), False).record:
            assert self.world.propose(record)


@pytest.mark.parametrize("kind", ["day", "total"])
@pytest.mark.parametrize("cpc", ["0.335", "0.334"])
@pytest.mark.parametrize("order", [(0, 1, 2), (2, 1, 0), (1, 2, 0)])
def test_rounded_periods_add_up_to_exactly_the_budget(tmp_path: Path, kind: str, cpc: str, order: tuple) -> None:
    shop = Budgeted(tmp_path, replace(USD, cpc=cpc, budgets=Budgets(**{kind: "1"})))
    for minute, clicks in enumerate((1, 1, 5)):
        shop.send(clicks, FIRST + minute)
    totals = [Decimal(shop.bill(FIRST + minute, FIRST + minute + 1)[0]) for minute in order]
    assert sum(totals) == 1


def test_a_budget_that_is_not_reached_changes_no_amount(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, replace(USD, cpc="0.335", budgets=Budgets("5", "5")))
    shop.send(1, FIRST)
    assert shop.bill(FIRST, FIRST + 1) == ("0.34", [])


def test_a_period_under_a_budget_of_zero_is_not_billed_what_earlier_ones_rounded_off(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, replace(USD, cpc="0.334"))
    shop.limit(FIRST, day="5")
    shop.limit(FIRST + 3, day="0")
    for minute in range(4):
        shop.send(1, FIRST + minute)
    assert [shop.bill(FIRST + n, FIRST + n + 1)[0] for n in range(4)] == ["0.33", "0.33", "0.33", "0.00"]


@pytest.mark.parametrize("kind", ["day", "total"])
def test_what_was_rounded_off_before_a_budget_began_does_not_raise_it(tmp_path: Path, kind: str) -> None:
    shop = Budgeted(tmp_path, replace(USD, cpc="0.334", campaigns={"tiny": CampaignRates(cpc="0.0001")}))
    midnight = FIRST // DAY_MINUTES * DAY_MINUTES
    shop.edit({"from": midnight * MINUTE_MS, "budgets": {kind: "1"}})
    for campaign in "c1", "c2", "c3":
        shop.send(1, midnight - 1, campaign=campaign)
    shop.send(1, midnight, campaign="tiny")
    shop.send(10, midnight + 1)
    assert [shop.bill(midnight + a, midnight + b)[0] for a, b in ((-1, 1), (1, 2))] == ["0.99", "1.00"]


def test_many_changes_and_many_budgets_take_linear_work(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    shop, calls = Budgeted(tmp_path, USD), Counter[str]()

    def count(owner: type, name: str) -> None:
        method = getattr(owner, name)
        monkeypatch.setattr(owner, name, lambda *arguments: calls.update([name]) or method(*arguments))

    count(Plan, "_apply")
    count(Balances, "left")
    shop.edit(*({"from": (START + 99 + n) * MINUTE_MS, "budgets": {"day": str(n)}} for n in range(200)))
    shop.edit({"from": FIRST * MINUTE_MS, "campaigns": {f"c{n}": {"budgets": {"total": "1"}} for n in range(200)}})
    assert calls["_apply"] < 1000
    shop.send(3, FIRST + 7)
    assert Pacer(shop.world).report("a1")["c1"]["budgets"]["total"]["spent_at"] == format_minute(FIRST + 7)
    assert calls["left"] < 2000


def test_an_end_that_is_set_before_the_first_budget_ends_it(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, USD)
    shop.limit(FIRST + 1, total=None)
    shop.limit(FIRST, total="1")
    for minute in FIRST, FIRST + 1:
        shop.send(10, minute)
    assert shop.bill(FIRST, FIRST + 2)[0] == "5.00"


def test_what_is_billed_today_is_in_the_present_currency(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, Rates("JPY", cpc="100", budgets=Budgets(day="900")))
    shop.set_rates(replace(USD, budgets=Budgets(day="9")), FIRST + 1)
    for minute in FIRST, FIRST + 1:
        shop.send(5, minute)
    (pacer := Pacer(shop.world)).look()
    assert pacer.spend()["a1", ""]["billed"] == pacer.report("a1")[""]["billed"] == "2.00"


def test_each_change_adjusts_later_periods_under_its_own_cause(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, USD)
    shop.limit(FIRST, total="4")
    shop.send(15, FIRST + 5)
    assert shop.bill(FIRST + 5, FIRST + 6) == ("4.00", [("-2.00", "own")])
    shop.send(5, FIRST, publisher="farm")  # In a minute without an invoice.
    assert shop.bill(FIRST + 6, FIRST + 7) == ("-2.00", [("-2.00", "amendment")])
    shop.block("farm")
    assert shop.bill(FIRST + 7, FIRST + 8) == ("2.00", [("2.00", "epoch")])
    shop.limit(FIRST + 6, total="50")
    assert shop.bill(FIRST + 8, FIRST + 9) == ("0.00", [])
    shop.limit(FIRST + 5, total="5")
    assert shop.bill(FIRST + 9, FIRST + 10) == ("1.00", [("1.00", "rates")])


def test_verifying_finds_overdelivery_that_the_pinned_balances_do_not_give(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, replace(USD, budgets=Budgets(day="4")))
    shop.send(15, FIRST)
    invoice, _ = shop.draft((FIRST, FIRST + 1))
    forged = replace(invoice, total="6.00", charge=replace(invoice.charge, overdelivery=()))
    books = View.of(shop.world.timeline, "a1")
    assert shop.world.propose(Book("a1", books.version, invoice_id(0, "a1", forged), encode(forged)))
    verdict = shop.verdict(forged)
    assert not verdict["ok"] and verdict["differences"][0]["recounted"] == {"overdelivery": "-2.00"}


def test_a_put_keeps_budgets_and_only_null_ends_one(tmp_path: Path) -> None:
    own = {"c1": CampaignRates(budgets=Budgets("1", "2.50"))}
    shop = Budgeted(tmp_path, replace(USD, budgets=Budgets(total="9"), campaigns=own))
    shop.set_rates(replace(USD, cpc="1"))
    assert (shop.rates()["budgets"], shop.rates()["campaigns"]) == (
        {"total": "9"},
        {"c1": {"budgets": {"day": "1", "total": "2.50"}}},
    )
    shop.edit({"budgets": None, "campaigns": {"c1": {"budgets": {"day": None}}}})
    assert "budgets" not in shop.rates() and shop.rates()["campaigns"] == {"c1": {"budgets": {"total": "2.50"}}}
    for bad in "0.001", "-1", "1e3", "":
        with pytest.raises(Invalid, match="the daily budget of"):
            shop.limit(FIRST, day=bad)


def test_a_new_currency_needs_every_budget_again_and_restarts_its_sum(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, replace(USD, budgets=Budgets("4", "4")))
    euros = Rates("EUR", cpc="1")
    with pytest.raises(Invalid, match="the total budget would have no limit in EUR"):
        shop.set_rates(replace(euros, budgets=Budgets(day="3")), FIRST + 1)
    shop.set_rates(replace(euros, budgets=Budgets("3", "3")), FIRST + 1)
    shop.limit(FIRST + 5, day="1")
    with pytest.raises(Invalid, match="is in EUR, and that minute would be priced in GBP"):
        shop.set_rates(replace(USD, currency="GBP", budgets=None), FIRST + 2)
    for minute in FIRST, FIRST + 1:
        shop.send(20, minute)
    assert [shop.bill(minute, minute + 1)[0] for minute in (FIRST, FIRST + 1)] == ["4.00", "3.00"]


def test_a_first_daily_budget_is_not_dated_into_a_day_whose_cost_is_gone(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, USD, retention=3 * DAY_MINUTES)
    shop.send(5, START)
    shop.world.now += 3 * DAY_MINUTES * MINUTE_MS
    age(shop, START + 1)
    with pytest.raises(Expired, match="date it from 2027-01-16T00:00:00Z"):
        shop.limit(shop.world.timeline.floor + 1, day="1")


def test_a_credit_is_listed_once_in_its_own_currency(tmp_path: Path) -> None:
    shop = Budgeted(tmp_path, replace(USD, budgets=Budgets(total="2")))
    shop.send(10, FIRST)
    for amount in "35", "35.00":
        shop.credit("t1", amount, "Wrong creative")
    with pytest.raises(Conflict, match="never changes"):
        shop.credit("t1", "35", "Another reason")
    with pytest.raises(Invalid, match="2 digits"):
        shop.credit("t2", "0.001")
    shop.credit("t2", "-5")
    assert shop.bill(FIRST, FIRST + 1)[0] == "-28.00"
    assert shop.bill(FIRST + 1, FIRST + 2)[0] == "0.00"
    shop.credit("dollars", "7")
    shop.set_rates(Rates("JPY", budgets=None), FIRST + 4)
    shop.credit("yen", "700")
    assert shop.bill(FIRST + 4, FIRST + 5)[0] == "-700"
    assert [(each.currency, each.total, each.only_adjusts) for each in shop.issued[2:]] == [
        ("USD", "-7.00", True),
        ("JPY", "-700", False),
    ]
    assert all(shop.verdict(each)["ok"] for each in shop.issued)


def test_the_journal_has_all_that_no_recount_gives_again(tmp_path: Path) -> None:
    for name in "old", "new":
        (tmp_path / name).mkdir()
    old, new = Budgeted(tmp_path / "old", USD), Budgeted(tmp_path / "new", USD)
    old.limit(FIRST, day="2")
    old.credit("t1", "0.50")
    digests = decisions.read_digests(old.world.store, recorded := View.of(old.world.timeline, "a1"))
    values = decisions.read_values(old.world.store, recorded, {*digests.values()})
    books = View.of(new.world.timeline, "a1")
    lacking = {key: values[digest] for key, digest in decisions.lacking(new.world.store, books, digests).items()}
    assert new.world.propose(decisions.book(new.world.store, 0, new.world.timeline, books, lacking))
    issued: list[Invoice] = []
    for shop in old, new:
        shop.send(10, FIRST)
        issued.append(shop.issue(FIRST, FIRST + 1))
    assert [each.total for each in issued] == ["1.50", "1.50"]
    renamed = replace(issued[0], credits=(replace(issued[0].credits[0], id="t2"),))
    assert invoice_id(0, "a1", issued[0]) == invoice_id(0, "a1", issued[1]) != invoice_id(0, "a1", renamed)


def messages(cluster: Cluster, node: int, token: str, query: str = "") -> Iterator[dict]:
    connection = http.client.HTTPConnection(urlsplit(cluster.gateways[node]).netloc, timeout=30)
    connection.request("GET", f"/v1/spend/stream{query}", headers={"Authorization": f"Bearer {token}"})
    with connection.getresponse() as response:
        assert response.status == 200, response.read()
        yield from (json.loads(line[6:]) for line in response if line.startswith(b"data: "))


def next_states(stream: Iterator[dict]) -> list[tuple]:
    states = next(each["states"] for each, _ in zip(stream, range(90), strict=False) if each["states"])
    return [tuple(each.values()) for each in states]


def test_shuffled_events_sent_twice_across_a_leaders_death_bill_exactly_the_budget(start_cluster, tmp_path) -> None:
    cluster, now = start_cluster("--partitions", "1", "--lateness", "2s"), this_minute()
    pacing, finance = cluster.token("pacing"), cluster.token("finance")
    rates = {
        "currency": "USD",
        "tz": zone_at_noon(),
        "cpc": "0.40",
        "campaigns": {"spring": {"budgets": {"day": "100"}}},
    }
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", rates, token=finance))
    doomed = cluster.index(cluster.leader(0))
    stream = messages(cluster, survivor := (doomed + 1) % 3, pacing)
    assert next(stream)["states"] == []
    (script := tmp_path / "pace.py").write_text(*examples("docs/budgets.md", "python"))
    command = sys.executable, script, cluster.gateways[survivor], pacing
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env={"no_proxy": "*"}) as pacer:
        try:
            clicks = [event(f"k{n}", "a1", "spring", type="click", time=now - n % 9 * MINUTE) for n in range(280)] * 2
            random.Random(0).shuffle(clicks)
            save(cluster, clicks[:200])
            cluster.kill(doomed)
            wait_until(lambda: cluster.send(clicks[150:]).status in (200, 202))
            assert next_states(stream) == [("a1", "spring", "spent")]
            assert pacer.stdout.readline() == "a1 spring spent\n"
        finally:
            pacer.kill()
    save(cluster, clicks)
    assert next(messages(cluster, survivor, finance, "?advertiser=other"))["states"] == []
    assert len(next(messages(cluster, survivor, finance, "?advertiser=a1"))["states"]) == 1
    (spend,) = ok(cluster.get("/v1/spend", token=finance))["advertisers"]
    assert spend["campaigns"]["spring"] == {
        "impressions": 0,
        "clicks": 280,
        "amount": "112.00",
        "billed": "100.00",
        "state": "spent",
        "budgets": {"day": {"limit": "100.00", "left": "0.00"}},
    }

    period = {"advertiser": "a1", "from": now - 10 * MINUTE, "to": now + MINUTE}
    invoice = wait_until(
        lambda: (reply := cluster.post("/v1/invoices", period)).status == 200 and reply.json(), timeout=150
    )
    assert (invoice["total"], invoice["overdelivery"]) == ("100.00", [{"campaign": "spring", "amount": "-12.00"}])
    assert ok(cluster.post(f"/v1/invoices/{invoice['id']}/verify"))["ok"]
    assert (
        cluster.cli(
            "invoice", "rates", "a1", "--campaign", "spring", "--daily-budget", "none", "--from", "1h"
        ).returncode
        == 0
    )
    assert next_states(stream) == [("a1", "spring", "open")]


def test_budgets_cap_the_prices_of_types_and_sums(start_cluster) -> None:
    cluster, start = start_cluster("--partitions", "1"), this_minute() - 60 * MINUTE
    ok(cluster.post("/v1/settings", {"add_types": ["conversion"]}))
    order(cluster, sums={"conversion": "revenue"}, replay_from=start, new_fields=True)
    prices = {"conversion": {"each": "1", "of_sum": "0.1"}}
    ok(
        cluster.request(
            "PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "prices": prices, "budgets": {"total": "10"}}
        )
    )
    stream = messages(cluster, 0, cluster.admin_token)
    save(cluster, [event("late", type="conversion", time=start, revenue="50.000000001")])
    assert next(stream)["states"] == []
    assert ok(cluster.get("/v1/advertisers/a1/budgets"))["budgets"][0]["budgets"]["total"]["left"] == "4.00"
    save(cluster, [event("live", type="conversion", revenue="30")])
    assert next_states(stream) == [("a1", None, "spent")]
    save(cluster, [event("later", type="conversion", time=start, revenue="70")])
    invoice = ok(cluster.post("/v1/invoices", {"advertiser": "a1", "from": start, "to": start + MINUTE}))
    assert (invoice["total"], invoice["overdelivery"]) == ("10.00", [{"campaign": None, "amount": "-4.00"}])
    assert ok(cluster.post(f"/v1/invoices/{invoice['id']}/verify"))["ok"]


def test_the_commands_the_rates_file_and_who_may_credit(start_cluster, tmp_path) -> None:
    cluster, path, file = start_cluster(), "/v1/advertisers/a1/credits", tmp_path / "rates.csv"
    credit = {"id": "t1", "amount": "35"}
    assert cluster.post(path, credit).status == 409
    header = "Advertiser,Campaign,Currency,CPC,Daily budget,Total budget\n"
    for bad, named in ("1OO", "line 3: the daily_budget is '1OO'"), ("0.001", "budget of campaign 'c1' is '0.001'"):
        file.write_text(f"{header}a0,,USD,1,5,\na1,c1,USD,1,{bad},\n")
        result = cluster.cli("invoice", "rates", "--file", str(file))
        assert result.returncode and named in result.stderr + result.stdout
        assert cluster.get("/v1/advertisers/a0/rates").status == 404
    file.write_text(f"{header}a1,,USD,0.40,,20000\na1,c1,,,100,2500.50\n")
    assert cluster.cli("invoice", "rates", "--file", str(file)).returncode == 0
    assert "daily budget 100; total budget 2500.50" in cluster.cli("invoice", "rates", "a1").stdout
    file.write_text(f"{header}a1,c1,,,None,\n")
    assert cluster.cli("invoice", "rates", "--file", str(file)).returncode == 0
    rates = ok(cluster.get("/v1/advertisers/a1/rates"))
    assert (rates["budgets"], rates["campaigns"]) == ({"total": "20000"}, {"c1": {"budgets": {"total": "2500.50"}}})

    kinds = ("finance",), ("analyst",), ("pacing",), ("advertiser", "a1")
    for method, body in ("POST", credit), ("GET", None):
        assert [cluster.request(method, path, body, token=cluster.token(*k)).status for k in kinds] == [
            200,
            403,
            403,
            403,
        ]
    assert [cluster.post(path, credit | {"amount": each}).status for each in ("36", "0", "x", 35)] == [
        409,
        422,
        422,
        422,
    ]
    assert "charged 2.50 USD" in cluster.cli("invoice", "credit", "a1", "-2.5", "--id", "fee").stdout
    shown = cluster.cli("invoice", "issue", "a1", "--from", "3h", "--to", "2h").stdout
    assert "-32.50" in shown and "charge fee" in shown
    assert all(each["invoice"] for each in ok(cluster.get(path))["credits"])
    assert cluster.get("/v1/advertisers/a1/budgets", token=cluster.token("advertiser", "a0")).status == 403
