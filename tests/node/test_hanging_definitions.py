"""An event on which a plugin's definition fails is judged by the built-in one, and holds up only its invoice."""

import json

import pytest

from kestrel.client import Client
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, order
from tests.serving.reading import MINUTE, ok, this_minute

PLUGIN = """
import os, time
import numpy as np
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

def fail(events, method):
    for each in events.text("server").to_arrow().to_pylist():
        if each == f"{method} hangs":
            time.sleep(600)
        if each == f"{method} raises":
            raise ValueError(each)
        if each == f"{method} crashes":
            os._exit(1)

@version(2)
class Frail(AsLogged):
    def __init__(self, rules):
        super().__init__(rules)
        self.listed = len(rules.block_publishers)

    def blocked(self, events):
        if 1 // self.listed == 0:  # It needs a list, and fails only under a long one.
            fail(events, "blocked")
        users = events.text("user").to_arrow().to_pylist()
        return super().blocked(events) | np.array([each == "bot" for each in users])

    def clicker(self, clicks):
        fail(clicks, "clicker")
        assert "sound" not in clicks.text("server").to_arrow().to_pylist()  # That click is blocked.
        return super().clicker(clicks)
"""
FAILURES = "blocked hangs", "blocked raises", "blocked crashes", "clicker hangs", "clicker raises"
RULES = {"block_publishers": ["bad", *(f"other-{n}" for n in range(2000))], "max_clicks_per_user": 100}


@pytest.mark.parametrize("when", ["live", "late", "before"])
def test_all_events_count_beside_those_on_which_a_definition_fails(start_cluster, tmp_path, monkeypatch, when):
    (tmp_path / "frail.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "frail")
    cluster, old = start_cluster(*QUICK), story.days_ago(2)
    ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))

    def send(minute):
        fields = [{"server": each, "user": "u" if "clicker" in each else "bot"} for each in ("sound", *FAILURES)]
        fields += [{"server": FAILURES[1], "publisher": "bad"}, {"user": "u"}]
        with Client(cluster.gateways, cluster.admin_token, timeout=180) as client:
            client.wait_saved(
                client.send(event(f"e{n}", type="click", time=minute, **each) for n, each in enumerate(fields))
            )
        return minute

    minute = send(old) if when == "before" else None
    number = order(cluster, definition=2, rules=RULES, replay_from=old)
    minute = minute or send(old if when == "late" else this_minute())
    period = {"advertiser": "a1", "from": minute, "to": minute + MINUTE}

    def exact():
        (window,) = ok(cluster.get("/v1/counts", period))["windows"]
        return window["kind"] == "exact" and window["campaigns"]["c1"]

    counts = wait_until(exact, "the minute to be exact", 120)
    assert (counts["clicks"], counts["invalid_clicks"]) == (len(FAILURES) + 1, 2)
    assert "'definition 2'" in cluster.post("/v1/invoices", period).json()["detail"]
    assert len(ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]) >= len(FAILURES) + 1  # With resends.
    records = map(json.loads, cluster.get("/v1/log", period).body.splitlines())
    rules = [each.get("rule") for each in records if each["verdict"] != "duplicate"]
    assert rules == ["definition", *[None] * len(FAILURES), "block_publishers", None]
    assert cluster.cli("audit", "a1", "--from", str(minute), "--to", str(minute + MINUTE)).returncode == 0
    ok(cluster.post(f"/v1/epochs/{number}/accept"))
    invoice = ok(cluster.post("/v1/invoices", period))
    assert invoice["total"] == "6.00" and cluster.cli("invoice", "verify", invoice["id"]).returncode == 0


SOUND = """
import functools, time
import pyarrow.compute as pc
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.custom import rule
from kestrel.counting.versions import version

@functools.cache
def load():
    time.sleep(1.5)

@rule("forged", fields={"user": str})
def forged(events):
    return pc.equal(events["user"], "forged")

@version(2)
class Sound(AsLogged):
    def blocked(self, events):
        load()
        return super().blocked(events)

    def clicker(self, clicks):
        assert "forged" not in clicks.text("user").to_arrow().to_pylist()
        return super().clicker(clicks)
"""


def test_a_definition_may_load_data_at_first_and_rely_on_a_custom_rule(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "sound.py").write_text(SOUND)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "sound")
    cluster = start_cluster("--partitions", "1")
    number = order(cluster, definition=2, rules={"custom": {"forged": {}}, "max_clicks_per_user": 100})
    minute = this_minute()
    with Client(cluster.gateways, cluster.admin_token, timeout=180) as client:
        client.send([event(f"e{n}", type="click", time=minute, user=("u", "forged")[n % 2]) for n in range(20)])
        counts = client.counts("a1", minute, minute + MINUTE)["windows"][0]["campaigns"]["c1"]
    assert (counts["clicks"], counts["invalid_clicks"]) == (10, 10)
    assert ok(cluster.get(f"/v1/epochs/{number}/exemptions")) == {"exemptions": []}


RETURNING = """
import pyarrow as pa
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

@version(2)
class Returning(AsLogged):
    def blocked(self, events):
        return pa.array(super().blocked(events))

    def clicker(self, clicks):
        return clicks.text("user").to_arrow(){}
"""


@pytest.mark.parametrize(("then", "is_usable"), [("", True), (".to_pylist()", False), ("[1:]", False)])
def test_no_result_of_a_definition_crashes_a_node(start_cluster, tmp_path, monkeypatch, then, is_usable):
    (tmp_path / "returning.py").write_text(RETURNING.format(then))
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "returning")
    cluster = start_cluster("--partitions", "1")
    number = order(cluster, definition=2, rules={"max_clicks_per_user": 3})
    minute = this_minute()
    with Client(cluster.gateways, cluster.admin_token, timeout=60) as client:
        client.send([event(f"e{n}", type="click", time=minute, user="u") for n in range(5)])
        counts = client.counts("a1", minute, minute + MINUTE)["windows"][0]["campaigns"]["c1"]
    assert (counts["clicks"], counts["invalid_clicks"]) == (3, 2)
    assert bool(ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]) != is_usable


NEEDS_A_CAP = """
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

@version(2)
class Doubled(AsLogged):
    def __init__(self, rules):
        super().__init__(rules)
        self.click_cap *= 2
"""


def test_a_definition_may_need_the_cap_of_its_order(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "doubled.py").write_text(NEEDS_A_CAP)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "doubled")
    cluster, minute = start_cluster("--partitions", "1"), this_minute()
    order(cluster, definition=2, rules={"max_clicks_per_user": 1, "block_publishers": ["bad"]})
    order(cluster, add={"block_servers": ["bad"]})
    with Client(cluster.gateways, cluster.admin_token, timeout=60) as client:
        client.send([event(f"e{n}", type="click", time=minute, user="u") for n in range(5)])
        counts = client.counts("a1", minute, minute + MINUTE)["windows"][0]["campaigns"]["c1"]
    assert (counts["clicks"], counts["invalid_clicks"]) == (2, 3)
