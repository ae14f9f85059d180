"""On real nodes: counts whose raw events have expired stay right through replays, undos, lost blocks and backups."""

import re
import shutil
import time
from collections.abc import Callable, Iterator
from fractions import Fraction
from pathlib import Path
from random import Random

import pytest

from kestrel.client import Client
from kestrel.counting.epoch import Epoch, Rules
from kestrel.times import format_minute, parse_minute
from tests.backup.story import refusal
from tests.cluster import Cluster, Reply, wait_until
from tests.measures.model import ADDED, Event, Json, Model, as_lines, counts_of, decimal, draw
from tests.measures.test_cluster import FIELDS, SUMS, VIEWS
from tests.storage.test_lost_files import delete_everywhere

DAY = 1440
FLAGS = "--partitions", "1", "--lateness", "1s", "--ahead", "1s", "--retention", "200d"
RATES = {"cpc": "0.4", "prices": {"conversion": {"each": "5", "of_sum": "0.1"}, "impression": {"of_sum": "0.001"}}}
FIRST = Epoch(2, sums=SUMS, views=VIEWS)
STRICT = Epoch(3, Rules(("p1",), max_clicks_per_user=1), sums=SUMS, views=VIEWS)


class Network:
    """An ad network with a warehouse that follows the feed. Its three busy minutes lie in different blocks."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.client, self.random = cluster, Client(cluster.gateways, cluster.admin_token), Random(1)
        self.oldest, self.old, self.recent = (int(time.time()) // 60 - days * DAY for days in (150, 100, 1))
        self.log: list[Event] = []
        self.epoch_of: Callable[[int], Epoch] = lambda _: FIRST
        self.warehouse: dict[int, Json] = {}
        self._cursor: str | None = None

    @property
    def model(self) -> Model:
        return Model(self.log, self.epoch_of, 5)

    def blocks(self) -> set[str]:
        return {f"0/{path.name}" for path in self.cluster.dir.glob("n*/files/0/*.block")}

    def send(self, minute: int) -> set[str]:
        """Returns the blocks that the events got."""
        events, before = [draw(self.random, minute) for _ in range(80)], self.blocks()

        def send_the_rest() -> bool:
            headers = {"Content-Type": "application/x-ndjson"}
            outcome = self.cluster.post("/v1/events", as_lines(events), headers=headers).json()
            assert not outcome["rejected"]
            if receipt := outcome.get("receipt"):
                wait_until(lambda: self.cluster.get(f"/v1/receipts/{receipt}").json().get("saved"), "the late events")
            again = {*outcome["refused"], *outcome["unconfirmed"]}
            self.log += [each for at, each in enumerate(events) if at not in again]
            events[:] = [events[at] for at in sorted(again)]
            return not events

        wait_until(send_the_rest, "the events to be taken")
        return self.blocks() - before

    def order(self, state: str = "active", **body: object) -> int:
        number: int = self.client.call("POST", "/v1/epochs", body)["epoch"]
        self.wait_for(number, state)
        return number

    def wait_for(self, number: int, state: str) -> None:
        wait_until(lambda: self.client.call("GET", f"/v1/epochs/{number}")["state"] == state, f"a {state} epoch", 150)

    def expire_raw_events(self) -> None:
        run(
            self.cluster, "cluster", "set", "--retention", "10d", "--counts-retention", "400d", "--yes", "--accept-loss"
        )

    def lose(self, names: set[str], minute: int) -> None:
        for name in names:
            delete_everywhere(self.cluster, name)

        def are_named() -> bool:
            self.cluster.get("/v1/counts", span(minute) | {"view": "geo"})
            return all(f"no copy of {name}" in str(self.cluster.status()["problems"]) for name in names)

        wait_until(are_named, "status to name the blocks", 120)

    def follow_feed(self) -> None:
        while True:
            changes = self.client.changes(self._cursor, (self.oldest - DAY) * 60_000)
            own = (each for each in changes["windows"] if each["advertiser"] == "a")
            self.warehouse |= {parse_minute(each["start"]): each for each in own}
            self._cursor = changes["cursor"]
            if not changes["more"]:
                return

    def check(self, *minutes: int) -> None:
        self.follow_feed()
        for minute in minutes:
            assert counts_of(self.warehouse[minute]) == self.model.window("a", minute, minute + 1)
            for view in "", "geo":
                answer = self.client.counts("a", minute * 60_000, (minute + 1) * 60_000, view=view or None)
                assert counts_of(answer["windows"][0]) == self.model.window("a", minute, minute + 1, view)

    def invoice(self, minute: int, **more: object) -> Reply:
        return self.cluster.post("/v1/invoices", span(minute) | {"accept_missing": True} | more)

    def cost(self, minute: int) -> dict[str, Fraction]:
        """By campaign."""
        model, costs = self.model, dict[str, Fraction]()
        for event, is_valid in model.select(minute, minute + 1, advertiser="a"):
            costs[event["campaign"]] = costs.get(event["campaign"], Fraction()) + is_valid * model.cost(event, RATES)
        return costs


def run(cluster: Cluster, *arguments: object) -> None:
    done = cluster.cli(*map(str, arguments))
    assert done.returncode == 0, done.stderr


def span(minute: int) -> Json:
    return {"advertiser": "a", "from": format_minute(minute), "to": format_minute(minute + 1)}


def amounts(lines: list[Json]) -> dict[str, str]:
    return {line["campaign"]: line["amount"] for line in lines}


@pytest.fixture(params=["plain", "spread"])
def network(request: pytest.FixtureRequest, start_cluster: Callable[..., Cluster]) -> Iterator[Network]:
    network = Network(cluster := start_cluster(*FLAGS))
    with network.client:
        run(cluster, "cluster", "set", *(f"--add-type={name}" for name in ADDED))
        if request.param == "spread":
            run(cluster, "cluster", "spread", "a", "--over", "2")
        start = format_minute(network.oldest - 2 * DAY)
        network.order(sums=FIELDS, views=VIEWS, replay_from=start)
        network.client.call("PUT", "/v1/advertisers/a/rates", {"currency": "USD", "from": start} | RATES)
        yield network


def test_a_staged_replay_switches_expired_minutes_and_its_undo_must_say_that_it_leaves_them(network: Network) -> None:
    minutes = network.oldest, network.old, network.recent
    for minute in minutes:
        network.send(minute)
    network.check(*minutes)
    billed = network.cost(network.oldest)
    assert amounts(network.invoice(network.oldest).json()["lines"]) == {c: decimal(v, 2) for c, v in billed.items()}

    rules = {"block_publishers": ["p1"], "max_clicks_per_user": 1}
    number = network.order("staged", rules=rules, replay_from=format_minute(network.oldest), activate=False)
    network.send(network.old)
    network.expire_raw_events()
    network.check(*minutes)
    network.client.call("POST", f"/v1/epochs/{number}/activate")
    network.wait_for(number, "active")
    network.epoch_of = lambda _: STRICT
    network.check(*minutes)

    refused = network.cluster.cli("replay", "rollback", "--yes")
    assert refused.returncode == 1 and "can't be undone in full" in refused.stderr
    network.order(undo=number, replay_from=re.search(r"--from (\S+)\)", refused.stderr)[1])
    network.epoch_of = lambda minute: FIRST if minute == network.recent else STRICT
    network.cluster.kill(network.cluster.leader(0))
    network.check(*minutes)
    invoice = network.invoice(network.old).json()
    assert amounts(invoice["lines"]) == {name: decimal(cost, 2) for name, cost in network.cost(network.old).items()}
    credits = {name: round(cost, 2) - round(billed[name], 2) for name, cost in network.cost(network.oldest).items()}
    assert amounts(invoice["adjustments"]) == {name: decimal(credit, 2) for name, credit in credits.items()}
    assert not invoice["recountable"]


@pytest.mark.parametrize("is_cut", [False, True])
def test_given_up_counts_are_never_taken_for_none_and_stay_in_the_backup(
    network: Network, is_cut: bool, start_cluster: Callable[..., Cluster], tmp_path: Path
) -> None:
    cluster, backup, minute = network.cluster, tmp_path / "backup", network.oldest
    doomed = network.send(minute)
    doomed |= network.send(minute) if len(doomed) < 2 else set()
    put_back = network.send(network.old)
    network.expire_raw_events()
    network.check(minute, network.old)
    run(cluster, "backup", backup)

    network.lose(put_back, network.old)
    assert network.invoice(network.old).status == 503
    for name in put_back:
        shutil.copy(backup / "files" / name, cluster.node_dir(1) / "files" / name)
    network.check(network.old)

    network.lose(doomed, minute)
    run(cluster, "cluster", "accept-loss", doomed.pop())
    days = {"from": format_minute(minute // DAY * DAY), "to": format_minute((minute // DAY + 1) * DAY)}
    if is_cut:
        cluster.post("/v1/settings", {"counts_retention": "120d", "cut": True, "accept_loss": True})
        wait_until(lambda: cluster.get("/v1/settings").json()["counts_retention"] == "120d", "the cut")
    assert network.invoice(minute, **days).status == 503
    assert cluster.cli("backup", str(backup)).returncode
    run(cluster, "cluster", "accept-loss", *doomed)
    invoice = wait_until(lambda: (reply := network.invoice(minute, **days)).status < 500 and reply).json()
    assert (invoice["total"], invoice["incomplete"]) == ("0.00", [{k: span(minute)[k] for k in ("from", "to")}])
    if is_cut:
        wait_until(lambda: cluster.get("/v1/counts", span(minute)).status == 410, "the counts to expire")
    else:
        network.follow_feed()
        assert (network.warehouse[minute]["campaigns"], network.warehouse[minute]["incomplete"]) == ({}, True)
    assert "has given up 0/" in refusal(cluster, "backup", backup)

    cluster.stop()
    restored = Network(start_cluster(*FLAGS, "--retention", "10d", "--restoring"))
    restored.log = network.log
    with restored.client:
        run(restored.cluster, "restore", backup, "--keep-tokens")
        restored.check(minute, network.old)


def test_an_activated_replay_that_loses_its_expired_minutes_reports_where_it_begins(network: Network) -> None:
    network.send(network.oldest)
    served, start = network.blocks(), format_minute(network.oldest)
    number = network.order("staged", add={"block_publishers": ["p1"]}, replay_from=start, activate=False)
    network.expire_raw_events()
    staged = network.blocks() - served
    for action in "pause", "activate":
        network.client.call("POST", f"/v1/epochs/{number}/{action}")
    for name in staged:
        delete_everywhere(network.cluster, name)
    run(network.cluster, "cluster", "accept-loss", min(staged))
    network.client.call("POST", f"/v1/epochs/{number}/resume")
    network.wait_for(number, "active")
    epoch = network.client.call("GET", f"/v1/epochs/{number}")
    assert epoch["replay_from"] == start and parse_minute(epoch["from"]) > network.old
    network.check(network.oldest)
