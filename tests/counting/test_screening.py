"""Custom rules that hang, crash or run out of memory, in real processes."""

import json
import os
import time
from pathlib import Path

import msgspec
import numpy as np
import pytest

from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch, Exemption, Rules
from kestrel.counting.screening import Finding, check_rules, screen
from kestrel.errors import Invalid
from kestrel.partition.screen import Screen
from kestrel.settings import END_OF_TIME
from tests import cluster as clusters
from tests.cluster import wait_until
from tests.counting import hostile_rules
from tests.counting.hostile_rules import BACKTRACKS, FATAL
from tests.counting.traffic import MINUTE, columns_of, counts_of, event
from tests.slowpath.world import World

RULES = {"custom": {"hostile": {}}}
EPOCH = Epoch(2, Rules(**RULES))


@pytest.mark.parametrize("agent", FATAL)
def test_screening_finds_just_the_events_at_fault(agent):
    agents = ["bot", "human", None] * 500
    agents[7] = agents[1300] = agent
    events = columns_of([event(user_agent=each) for each in agents])
    [finding] = screen(EPOCH, events, 0, END_OF_TIME, 10)
    assert (finding.rule, finding.records) == ("hostile", [7, 1300]) and finding.failed_calls <= 3
    assert screen(EPOCH, events, 0, END_OF_TIME, 0) == [("hostile", [7, 1300], 0)], "it is remembered"
    assert screen(EPOCH, events, MINUTE + 1, END_OF_TIME, 0) == []


def test_a_rule_that_fails_on_many_different_events_is_given_up():
    events = columns_of([event(user_agent=f"segfaults {number}") for number in range(100)])
    assert screen(EPOCH, events, 0, END_OF_TIME, 5) == [("hostile", None, 6)]


def test_a_leader_bears_forty_failed_calls_in_a_minute_however_the_events_come(tmp_path):
    leader, timeline = Screen(), World(tmp_path).timeline
    for second in 0, 10, 20:
        leader.decide(timeline, [], [(2, Finding("hostile", [], 12))], second)
    assert [leader.job(timeline, [], [], second).patience for second in (20, 60, 61, 81)] == [4, 4, 16, 40]


def test_a_rule_that_hangs_on_a_bare_event_is_refused():
    with pytest.raises(Invalid, match="took too long on an event without optional fields"):
        check_rules(Epoch(2, Rules(custom={"hostile": {"default": BACKTRACKS}})))


def test_an_exemption_spares_only_its_records_and_its_rule():
    events = [event(user_agent="bot", publisher=publisher) for publisher in ("p1", "p1", "bad", "p1", "p1")]
    table = columns_of(events).to_arrow().append_column("position", [[10, 11, 12, 13, 14]])
    exempt = [("hostile", 10, 10, MINUTE, MINUTE + 1), ("hostile", 12, 13, 0, END_OF_TIME), ("other", 0, 99, 0, 2**30)]
    epoch = Epoch(2, Rules(("bad",), **RULES), exempt=tuple(Exemption(*each) for each in exempt))
    counter = Counter()
    counter.add(Columns.from_arrow(table), [(0, msgspec.convert(msgspec.to_builtins(epoch), Epoch))])
    assert counts_of(counter.table()) == {("a", "c", MINUTE): (2, 0, 3, 0)}


def test_a_rule_is_shown_no_record_that_is_not_being_counted(monkeypatch):
    shown = []
    monkeypatch.setattr(hostile_rules, "_is_bot", lambda agent: shown.append(agent) or agent == "bot")
    events = columns_of([event(user_agent=agent) for agent in ("bot", "segfaults", "human")])
    counter = Counter()
    counter.add(events, [(0, EPOCH)], np.array([True, False, True]))
    counter.add(events, [(0, EPOCH)], np.zeros(3, np.bool_))
    assert "segfaults" not in shown and counts_of(counter.table()) == {("a", "c", MINUTE): (1, 0, 1, 0)}


def test_a_cluster_counts_through_a_hostile_rule_and_the_runbook_lifts_it(start_cluster, monkeypatch, tmp_path):
    monkeypatch.setenv("KESTREL_PLUGINS", "tests.counting.hostile_rules")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    cluster = start_cluster("--lateness", "1s", "--ahead", "1s", "--partitions", "2")

    def send(name, minute, agents):
        events = [clusters.event(f"{name}{n}", time=minute * 60_000, user_agent=each) for n, each in enumerate(agents)]
        wait_until(lambda: cluster.send(events).status in (200, 202), "the events to be taken")

    def counted(minute):
        query = {"advertiser": "a1", "from": minute * 60_000, "to": (minute + 1) * 60_000}
        [window] = cluster.get("/v1/counts", query).json().get("windows", [{"campaigns": {}}])
        counts = window["campaigns"].get("c1", {})
        return counts.get("impressions"), counts.get("invalid_impressions")

    def succeed(*arguments):
        done = cluster.cli(*arguments, timeout=240)
        assert done.returncode == 0, done.stdout + done.stderr
        return done

    old = int(time.time() // 60) - 30
    send("archived", old, ["bot", "human", *FATAL])
    refused = cluster.post("/v1/epochs", {"rules": {"custom": {"hostile": {"default": "exits"}}}})
    assert refused.status == 422 and b"ended its process" in refused.body
    assert cluster.post("/v1/epochs", {"rules": RULES, "replay_from": old * 60_000}).status == 202
    wait_until(lambda: cluster.get("/v1/epochs/2").json()["state"] == "active", "the switch", timeout=240)
    assert counted(old) == (7, 1)
    cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpm": "1000"})

    def invoice(minute):
        period = {"advertiser": "a1", "from": minute * 60_000, "to": (minute + 1) * 60_000}
        assert cluster.post("/v1/invoices", period).status == 409
        succeed("replay", "accept", "2")
        return cluster.post("/v1/invoices", period).json()["id"]

    invoice(old)
    pids, live = [cluster.pid(node) for node in range(3)], int(time.time() // 60)
    send("live", live, ["bot", "human", *FATAL])
    send("late", old + 1, ["bot", BACKTRACKS])
    wait_until(lambda: (counted(live), counted(old + 1)) == ((7, 1), (1, 1)), "the counts")
    assert all(map(cluster.running, range(3))) and pids == [cluster.pid(node) for node in range(3)]
    cluster.restart(0, 1, 2)
    wait_until(lambda: counted(live) == (7, 1), "the same counts after a restart")
    succeed("invoice", "verify", invoice(old + 1))
    succeed("audit", "a1")

    wait_until(lambda: "custom rule 'hostile' of epoch 2 hung" in json.dumps(cluster.status()), "the alarm")
    exempt = {each["first"] for each in cluster.get("/v1/epochs/2/exemptions").json()["exemptions"]}
    log = cluster.get("/v1/log", {"advertiser": "a1", "from": old * 60_000, "to": (live + 1) * 60_000}).body
    records = [json.loads(line) for line in log.splitlines()]
    assert exempt == {record["position"] for record in records if record["event"]["user_agent"] in FATAL}

    send("flood", old + 2, [f"segfaults {number}" for number in range(100)])
    wait_until(lambda: "it was suspended" in json.dumps(cluster.status()), "the suspension")
    wait_until(lambda: counted(old + 2) == (100, 0), "the flood to be counted")

    (tmp_path / "rules.json").write_text('{"block_user_agents": ["bot"]}')
    lifted = succeed("replay", str(tmp_path / "rules.json"), "--from", "1h", "--yes", "--no-wait")
    assert "Lifted from custom of epoch 2: 'hostile'" in lifted.stderr
    wait_until(lambda: "hostile" not in json.dumps(cluster.status()), "the alarm to end")
    assert "differed" not in json.dumps(cluster.status())
