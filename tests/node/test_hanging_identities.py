"""An event on which a plugin's `identity` fails is a duplicate if the built-in definition says so."""

import json

import pytest

from kestrel.client import Client
from tests.backup import story
from tests.cluster import event, wait_until
from tests.cores import AT_ORDINARY_PRIORITY
from tests.known_bugs.clusters import QUICK, order, polls, with_startup_code
from tests.serving.reading import MINUTE, ok, this_minute

PLUGIN = """
import os, time
import pyarrow.compute as pc
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

@version(2)
class Frail(AsLogged):
    @staticmethod
    def identity(events):
        failures = events.text("server").to_arrow().to_pylist()
        if "hangs" in failures:
            time.sleep(600)
        if "raises" in failures:
            raise ValueError
        if "crashes" in failures:
            os._exit(1)
        return None if "returns nothing" in failures else pc.ascii_lower(events.text("id").to_arrow())

    def blocked(self, events):
        assert "blocked raises" not in events.text("server").to_arrow().to_pylist()
        return super().blocked(events)
"""
FAILURES = "hangs", "raises", "crashes", "returns nothing"
IMPATIENT = """
from kestrel.partition import screen

screen.FAILED_CALLS = 0
"""
"""Startup code. Slow leaders get a body in pieces, and none of them may meet the usual 40 failures in one minute."""


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "frail.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", with_startup_code(tmp_path, AT_ORDINARY_PRIORITY)["PYTHONPATH"])
    monkeypatch.setenv("KESTREL_PLUGINS", "frail")
    return start_cluster


def send(cluster, minute, servers):
    """By id."""
    with Client(cluster.gateways, cluster.admin_token, timeout=180) as client:
        client.wait_saved(client.send(event(id_, type="click", time=minute, server=each) for id_, each in servers))


def clicks(cluster, minute):
    return wait_until(lambda: ok(polls(cluster, minute)))["windows"][0]["campaigns"]["c1"]["clicks"]


def check_recounts(cluster, minute, expected):
    period = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
    records = map(json.loads, story.read(cluster, "/v1/log", period).body.splitlines())
    assert sum(each["verdict"] == "valid" for each in records) == clicks(cluster, minute) == expected
    assert wait_until(lambda: ok(cluster.post("/v1/audit", period)))["differences"] == []


@pytest.mark.parametrize("when", ["live", "late", "before"])
def test_each_event_counts_once_beside_those_on_which_an_identity_fails(start, when):
    cluster, old = start(*QUICK), story.days_ago(2)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
    events = [("e", "sound"), ("E", "sound"), *((each, each) for each in FAILURES * 2), ("e", "raises")]
    if when == "before":
        send(cluster, old, events)
    number = order(cluster, definition=2, replay_from=old)
    minute = this_minute() if when == "live" else old
    if when != "before":
        send(cluster, minute, events)
    assert clicks(cluster, minute) == 1 + len(FAILURES)
    wait_until(lambda: ok(polls(cluster, minute))["windows"][0]["kind"] == "exact", "the minute to be exact", 120)
    check_recounts(cluster, minute, 1 + len(FAILURES))
    period = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}
    assert "'definition 2 (identity)'" in cluster.post("/v1/invoices", period).json()["detail"]
    ok(cluster.post(f"/v1/epochs/{number}/accept"))
    invoice = ok(cluster.post("/v1/invoices", period))
    assert invoice["total"] == "5.00" and cluster.cli("invoice", "verify", invoice["id"]).returncode == 0


@pytest.mark.parametrize("replays", [False, True])
def test_events_of_the_minutes_before_its_own_are_tried_too(start, replays):
    cluster = start("--partitions", "1", "--lateness", "10m", "--dedup-window", "30m")
    near, far, minute = this_minute() - 25 * MINUTE, story.days_ago(2), this_minute()
    own = near + 5 * MINUTE if replays else minute
    send(cluster, near, [("earlier", "hangs"), ("e", "sound")])
    order(cluster, definition=2, **({"replay_from": own} if replays else {}))
    send(cluster, near, [("later", "crashes")])
    send(cluster, far, [("far", "hangs")])
    send(cluster, own, [("E", "sound"), ("earlier", "sound"), ("new", "sound"), ("odd", "hangs")])
    check_recounts(cluster, own, 2)
    cluster.restart(0, 1, 2)
    check_recounts(cluster, own, 2)
    send(cluster, own, [("NEW", "sound"), ("odd", "hangs"), ("last", "sound")])
    check_recounts(cluster, own, 3)
    assert (clicks(cluster, near), clicks(cluster, far)) == (3, 1)


@pytest.mark.parametrize("age", [0, 60])
def test_a_resend_counts_once_after_a_suspension(start, tmp_path, age):
    with_startup_code(tmp_path, AT_ORDINARY_PRIORITY + IMPATIENT)
    cluster, minute = start("--partitions", "1"), this_minute() - age * MINUTE
    number = order(cluster, definition=2, replay_from=minute - MINUTE)

    def suspended():
        exemptions = ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]
        return {each["rule"] for each in exemptions if each["last"] is None}

    send(cluster, minute, [("Sent", "sound"), *((f"b{n}", "blocked raises") for n in range(100))])
    assert suspended() == {"definition 2"}
    send(cluster, minute, [(f"i{n}", "raises") for n in range(100)])
    assert suspended() == {"definition 2", "definition 2 (identity)"}
    send(cluster, minute, [("Sent", "sound"), ("new", "hangs")])
    check_recounts(cluster, minute, 202)


def test_a_resend_counts_once_after_the_identity_was_given_up(start):
    cluster, old = start(*QUICK), story.days_ago(2)
    sound = [(f"E{number}", "sound") for number in range(5)]
    send(cluster, old, sound + [(f"bad{number}", "raises") for number in range(200)])
    order(cluster, definition=2, replay_from=old)
    send(cluster, old, sound)
    check_recounts(cluster, old, 205)


def test_an_identity_that_a_replay_gave_up_is_still_tried_in_other_minutes(start):
    cluster, old = start(*QUICK), story.days_ago(2)
    send(cluster, old, [(f"bad{number}", "raises") for number in range(200)])
    number = order(cluster, definition=2, replay_from=old)
    send(cluster, minute := this_minute(), [("e", "sound"), ("E", "sound"), ("odd", "raises"), ("slow", "hangs")])
    send(cluster, old, [("late", "hangs")])
    check_recounts(cluster, minute, 3)
    check_recounts(cluster, old, 201)
    exemptions = ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]
    assert sum(each["last"] is None for each in exemptions) == 1 and all(map(cluster.running, range(3)))
