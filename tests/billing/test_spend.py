"""Today's spend: the worker's sheet beside a naive count, and the endpoint on a real cluster."""

import itertools
import json
import threading
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime
from fractions import Fraction
from pathlib import Path
from zoneinfo import ZoneInfo

import pytest

from kestrel.billing.books import View
from kestrel.billing.money import CampaignRates, Rates
from kestrel.billing.spend import sheet
from kestrel.billing.spend.looks import copy_live, snapshot_of
from kestrel.billing.spend.messages import FRESHNESS, Place, ReadSpend
from kestrel.billing.tariff import read_tariff
from kestrel.counting.decode import partition_of
from kestrel.settings import END_OF_TIME, MINUTE_MS
from tests.billing.accountant import Accountant
from tests.billing.test_dated_rates import FIRST, Shop
from tests.cluster import event, wait_until
from tests.serving.reading import MINUTE, ok, save, this_minute
from tests.serving.world import ADVERTISERS, HISTORY, START, World

ZONES = "UTC", "America/Los_Angeles", "America/Anchorage", "Pacific/Marquesas"
"""Apart from UTC's, their days begin at `START`, an hour later and 90 minutes later."""
ZERO = 0, 0, 0


class Poller:
    """Plays the leader, and a client that merges each answer into one table."""

    def __init__(self, world: World) -> None:
        self.world, self.table = world, {}
        self._version, self._position, self._place = None, 0, None

    def lose_the_sheet(self) -> None:
        self._version, self._position = None, 0

    def poll(self) -> tuple[dict, dict]:
        """The whole answer, and the changes."""
        timeline, fold = self.world.timeline, self.world.fold
        changed = self.world.state.feed.folded(self._position, timeline, fold, END_OF_TIME, None)
        live = list(copy_live(fold, changed if self._version else None))
        snapshot = snapshot_of(timeline, timeline.time // MINUTE_MS, live, self._version, self._position)
        whole = sheet.write_spend(self.world.store, ReadSpend(0, None, None), snapshot)
        changes = sheet.write_spend(self.world.store, ReadSpend(0, None, self._place), whole.version)
        self._version, self._position, self._place = whole.version, timeline.position, Place(*whole.version, 0, 0)
        self.table |= figures(changes)
        return figures(whole), figures(changes)


def figures(written: sheet.Written) -> dict:
    text = b"".join(written.advertisers).replace(FRESHNESS, b'"stale":false')
    return {
        (each["advertiser"], name): (
            own["impressions"],
            own["clicks"],
            Fraction(own["amount"]),
            *((currency, Fraction(amount)) for currency, amount in own.get("other_currencies", {}).items()),
        )
        for each in json.loads(b"[%b]" % text)
        for name, own in each["campaigns"].items()
    }


def nonzero(table: dict) -> dict:
    return {key: value for key, value in table.items() if value != ZERO}


def expected(world: World) -> dict:
    """Minute by minute, in fractions."""
    now, found = world.timeline.time // MINUTE_MS, {}
    for advertiser in world.timeline.books:
        tariff = read_tariff(world.store, View.of(world.timeline, advertiser))
        current, sums, others = tariff.at(now), defaultdict(lambda: ZERO), defaultdict(Counter)
        days = {
            minute: datetime.fromtimestamp(minute * 60, ZoneInfo(tariff.tz)).date()
            for minute in range(START - HISTORY, now + 3)
        }
        for minute in (minute for minute, day in days.items() if day == days[now]):
            for campaign, counts in world.expected(advertiser, minute, minute + 1).items():
                price, amount = tariff.price(minute, campaign), Fraction()
                if price and (counts["impressions"] or counts["clicks"]):
                    amount = counts["impressions"] * Fraction(price.cpm) / 1000 + counts["clicks"] * Fraction(price.cpc)
                    if (currency := tariff.at(minute).rates.currency) != current.rates.currency:
                        others[campaign][currency, tariff.at(minute).digits] += amount
                        amount = Fraction()
                before = sums[campaign]
                sums[campaign] = before[0] + counts["impressions"], before[1] + counts["clicks"], before[2] + amount
        for name, own in sums.items():
            more = ((currency, round(amount, digits)) for (currency, digits), amount in sorted(others[name].items()))
            found[advertiser, name] = *own[:2], round(own[2], current.digits), *more
    return nonzero(found)


def random_rates(world: World) -> Rates:
    draw = world.random
    cpm, cpc, own = (draw.choice(("0", "2.5", "0.005", "999999999999999.999999999999", "15")) for _ in range(3))
    campaigns = {name: CampaignRates(cpc=own) for name in draw.sample(("c1", "=c3", 'id"le'), draw.randrange(3))}
    return Rates(draw.choice(("USD", "USD", "JPY", "KWD")), draw.choice(ZONES), cpm, cpc, campaigns)


@pytest.mark.parametrize("seed", range(6))
def test_spend_equals_a_naive_count_through_midnights_rates_replays_and_lost_sheets(tmp_path: Path, seed: int) -> None:
    world = World(tmp_path, seed)
    draw, poller, clerks, zeroed = world.random, Poller(world), {}, 0
    for turn in range(120):
        for _ in range(4):
            draw.choice((world.send, world.send, world.tick, world.step, world.step, world.compact))()
        if turn % 20 == 19:
            world.replay()
            world.settle()
        if draw.random() < 0.2:
            name, start = (
                draw.choice(ADVERTISERS),
                draw.choice((None, draw.randint(START - 9, world.now // MINUTE_MS + 9))),
            )
            if name in clerks:
                clerks[name].set_rates(random_rates(world), start)
                clerks[name].file()
            else:
                clerks[name] = Accountant(world, name, random_rates(world), start)
        if draw.random() < 0.05:
            poller.lose_the_sheet()
        before = nonzero(poller.table)
        whole, changes = poller.poll()
        assert nonzero(whole) == nonzero(poller.table) == expected(world)
        zeroed += sum(changes.get(key) == ZERO for key in before)
        assert poller.poll() == (whole, {})
    assert zeroed


def test_what_was_spent_before_a_change_of_currency_keeps_that_currency(tmp_path: Path) -> None:
    shop = Shop(tmp_path, Rates("USD", cpc="1"))
    shop.set_rates(Rates("JPY", cpc="150"), FIRST + 1)
    shop.send(100, FIRST)
    shop.send(2, FIRST + 1)
    assert Poller(shop.world).poll()[0] == {("a1", "c1"): (0, 102, 300, ("USD", 100))}


def test_an_advertiser_whose_day_has_partly_expired_is_unknown(tmp_path: Path) -> None:
    world = World(tmp_path, 0, retention_minutes=40)
    (
        Accountant(world, "a1"),
        Accountant(world, "a10", Rates("USD", "America/Los_Angeles", campaigns={"c": CampaignRates()})),
    )
    snapshot = snapshot_of(world.timeline, START, [], None, 0)
    written = sheet.write_spend(world.store, ReadSpend(0, None, None), snapshot)
    assert (written.unknown, figures(written)) == (["a1"], {("a10", "c"): ZERO})


def zone_at_noon() -> str:
    return f"Etc/GMT{this_minute() // (60 * MINUTE) % 24 - 12:+}"


def by_advertiser(answer: dict) -> dict:
    return {each["advertiser"]: each["campaigns"] for each in answer["advertisers"]}


def test_a_pacing_token_follows_spend_through_a_takeover_and_an_outage(start_cluster) -> None:
    cluster = start_cluster("--partitions", "2")
    token = cluster.cli("token", "pacing").stdout.strip()
    names = [next(f"a{n}" for n in range(99) if partition_of(f"a{n}", 2) == number) for number in range(2)]
    zone = zone_at_noon()
    for name in names:
        rates = {"currency": "USD", "tz": zone, "cpm": "2.50", "cpc": "0.40", "campaigns": {"idle": {"cpc": "1"}}}
        ok(cluster.request("PUT", f"/v1/advertisers/{name}/rates", rates))
        ages = enumerate((0, 60 * MINUTE, 24 * 60 * MINUTE))
        save(cluster, [event(f"k{n}", name, type="click", time=this_minute() - age) for n, age in ages])
    save(cluster, [event("k", "unrated")])

    def spend(**query: str) -> dict:
        return ok(cluster.get("/v1/spend", query, token=token))

    def clicks(count: int, amount: str) -> dict:
        return {"impressions": 0, "clicks": count, "amount": amount}

    first = spend()
    assert by_advertiser(first) == {name: {"c1": clicks(2, "0.80"), "idle": clicks(0, "0.00")} for name in names}
    assert {(each["tz"], each["currency"], each["as_of"] >= first["as_of"]) for each in first["advertisers"]} == {
        (zone, "USD", True)
    }
    assert list(by_advertiser(spend(advertiser=names[1]))) == names[1:]
    save(cluster, [event("more", names[0], type="click")])
    second = spend(after=first["cursor"])
    assert by_advertiser(second) == {names[0]: {"c1": clicks(3, "1.20")}}
    assert by_advertiser(spend(after=second["cursor"])) == {}

    refused = {"advertiser": "unrated"}, {"after": "x"}, {"after": first["cursor"], "advertiser": names[0]}
    assert [cluster.get("/v1/spend", query).status for query in refused] == [404, 422, 422]
    for path in (
        "counts",
        "advertisers",
        f"advertisers/{names[0]}/rates",
        "invoices",
        "status",
        "changes",
        "epoch-notes",
    ):
        assert cluster.get(f"/v1/{path}", token=token).status == 403
    kinds = ("analyst",), ("finance",), ("ingest",), ("advertiser", names[0])
    assert [cluster.get("/v1/spend", token=cluster.token(*kind)).status for kind in kinds] == [200, 200, 403, 403]

    cluster.kill(cluster.leader(0))
    third = wait_until(lambda: not (answer := spend(after=second["cursor"]))["unknown"] and answer)
    assert by_advertiser(third)[names[0]]["c1"] == clicks(3, "1.20")
    cluster.kill(next(filter(cluster.running, range(3))))
    cut_off = wait_until(lambda: len((answer := spend(after=third["cursor"]))["unknown"]) == 2 and answer)
    assert (cut_off["unknown"], cut_off["unavailable_partitions"]) == (sorted(names), [0, 1])
    assert (cut_off["advertisers"], cut_off["cursor"], cut_off["stale"]) == ([], third["cursor"], True)


def test_a_table_kept_from_the_cursor_is_never_behind_what_was_saved_while_nodes_fail(start_cluster) -> None:
    cluster, names, done = (
        start_cluster("--partitions", "3", "--lateness", "2s"),
        ("a", "b", "c", "d"),
        threading.Event(),
    )
    for name in names:
        ok(
            cluster.request(
                "PUT", f"/v1/advertisers/{name}/rates", {"currency": "USD", "tz": zone_at_noon(), "cpc": "0.25"}
            )
        )
    sent = saved = checked = 0

    def send() -> None:
        """Every advertiser gets the same clicks. A third of them are late."""
        nonlocal sent, saved
        for turn in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            at, sent = int(time.time() * 1000) - (turn % 3 == 0) * 5 * MINUTE, sent + 50
            clicks = [
                event(f"{turn}-{n}", name, f"c{n % 5}", type="click", time=at) for name in names for n in range(50)
            ]
            wait_until(lambda clicks=clicks: save(cluster, clicks) or True, "the clicks to be saved", 180)
            saved = sent

    def follow() -> None:
        nonlocal checked
        table, query = defaultdict(dict), {}
        while not done.is_set():
            least = saved
            answer = wait_until(lambda query=query: ok(cluster.get("/v1/spend", query, timeout=10)))
            most, query = sent, {"after": answer["cursor"]}
            for name, campaigns in by_advertiser(answer).items():
                table[name] |= campaigns
            for name in set(names).difference(answer["unknown"]):
                assert least <= sum(each["clicks"] for each in table[name].values()) <= most, answer
                assert all(Fraction(each["amount"]) * 4 == each["clicks"] for each in table[name].values())
                checked += 1

    def go_on() -> None:
        before = saved, checked
        wait_until(
            lambda: any(each.done() for each in work) or (saved > before[0] + 100 and checked > before[1] + 8),
            timeout=180,
        )

    with ThreadPoolExecutor(2) as pool:
        work = [pool.submit(send), pool.submit(follow)]
        try:
            for partition, (fail, recover) in enumerate(
                [(cluster.kill, cluster.restart), (cluster.pause, cluster.resume)] * 2
            ):
                go_on()
                fail(leader := cluster.leader(partition % 3))
                go_on()
                recover(leader)
                cluster.wait_healthy()
            go_on()
        finally:
            done.set()
        for each in work:
            each.result()
