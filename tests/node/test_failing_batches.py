"""A definition that passed its trial, or never had one, and then fails in counting holds up only invoices."""

import pytest

from kestrel.client import Client
from tests.backup import story
from tests.cluster import event, wait_until
from tests.known_bugs.clusters import QUICK, order
from tests.serving.reading import MINUTE, ok, this_minute

PLUGIN = """
import hashlib, os, time, traceback
import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from kestrel.counting.as_logged import AsLogged
from kestrel.counting.versions import version

def fail(events, method):
    # With UNTRIED, a leader writes such events as release 0.3.0 did.
    is_trial = any(frame.name == "_try_plugin" for frame in traceback.extract_stack())
    servers = () if is_trial and os.environ.get("UNTRIED") else events.text("server").to_arrow().to_pylist()
    if f"{method} hangs" in servers:
        time.sleep(600)
    if f"{method} crashes" in servers:
        os._exit(1)
    assert f"{method} raises" not in servers
    if f"{method} reads" in servers:
        open(f"{__file__}.data").close()

def lower(events, field):
    # Arrow has no such function for a column in which every value is absent.
    return pc.utf8_lower(pa.array(events.text(field).to_arrow().to_pylist()))

@version(2)
class Frail(AsLogged):
    def blocked(self, events):
        fail(events, "blocked")
        return super().blocked(events) | np.asarray(pc.equal(lower(events, "user"), "bot").fill_null(False))

    def clicker(self, clicks):
        fail(clicks, "clicker")
        return lower(clicks, "publisher")

@version(3)
class FrailIdentity(Frail):
    @staticmethod
    def identity(events):
        fail(events, "identity")
        return pc.utf8_lower(events.text("id").to_arrow())

@version(5)
class Picky(AsLogged):
    def blocked(self, events):
        users = [each if each in ("u", "BOT") else None for each in events.text("user").to_arrow().to_pylist()]
        return np.asarray(pc.equal(pc.utf8_lower(pa.array(users)), "bot").fill_null(False))

@version(4)
class Digests(AsLogged):
    def clicker(self, clicks):
        users = clicks.text("user").to_arrow().to_pylist()
        return pa.array([b"\\xff" + hashlib.md5(each.lower().encode()).digest() for each in users])
"""


@pytest.fixture
def start(start_cluster, tmp_path, monkeypatch):
    (tmp_path / "frail.py").write_text(PLUGIN)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path))
    monkeypatch.setenv("KESTREL_PLUGINS", "frail")

    def start(definition, cap=100):
        cluster = start_cluster(*QUICK)
        ok(cluster.request("PUT", "/v1/advertisers/a1/rates", {"currency": "USD", "cpc": "1"}))
        rules = {"max_clicks_per_user": cap}
        return cluster, order(cluster, definition=definition, rules=rules, replay_from=story.days_ago(2))

    return start


def click(name, minute, **fields):
    return event(name, **{"type": "click", "time": minute, "user": "u", "publisher": "p"} | fields)


def save(cluster, *events):
    with Client(cluster.gateways, cluster.admin_token, timeout=120) as client:
        client.wait_saved(client.send(events))


def period(minute):
    return {"advertiser": "a1", "from": minute, "to": minute + MINUTE}


def audited_clicks(cluster, minute):
    def exact():
        (window,) = ok(cluster.get("/v1/counts", period(minute)))["windows"]
        return window["kind"] == "exact" and window["campaigns"]["c1"]

    counts = wait_until(exact, "the minute to be exact", 120)
    audit = cluster.cli("audit", "a1", "--from", str(minute), "--to", str(minute + MINUTE))
    assert audit.returncode == 0, audit.stdout + audit.stderr
    return counts["clicks"], counts["invalid_clicks"]


def billed_once_accepted(cluster, number, minute):
    assert "without a verdict" in cluster.post("/v1/invoices", period(minute)).json()["detail"]
    ok(cluster.post(f"/v1/epochs/{number}/accept"))
    invoice = ok(cluster.post("/v1/invoices", period(minute)))
    assert cluster.cli("invoice", "verify", invoice["id"]).returncode == 0
    return invoice["total"]


@pytest.mark.parametrize("failure", ["blocked hangs", "clicker crashes", "identity hangs"])
def test_a_restart_frees_a_log_with_an_untried_event(start, monkeypatch, failure):
    monkeypatch.setenv("UNTRIED", "1")
    (cluster, number), minute = start(3), this_minute()
    events = [click("odd", minute, server=failure), click("e1", minute), click("e2", minute, user="BOT")]

    def is_stopped():
        try:
            cluster.send(events, timeout=15)
            for node in range(3):  # The gateway's own node may be spared.
                cluster.get("/readyz", node=node, timeout=15)
        except OSError:
            return True
        return not all(map(cluster.running, range(3)))

    wait_until(is_stopped, "the event to stop its leader")
    monkeypatch.delenv("UNTRIED")
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    save(cluster, *events)
    assert audited_clicks(cluster, minute) == (2, 1)
    assert ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]
    assert billed_once_accepted(cluster, number, minute) == "2.00"
    assert all(map(cluster.running, range(3)))


@pytest.mark.parametrize(("version", "failure"), [(2, "blocked raises"), (3, "clicker raises"), (3, "identity raises")])
def test_an_error_that_only_counting_meets_ends_no_node(start, monkeypatch, version, failure):
    monkeypatch.setenv("UNTRIED", "1")
    (cluster, number), minute = start(version), this_minute()
    cluster.send([click("odd", minute, server=failure)])
    wait_until(lambda: ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"], "its exemption")
    save(cluster, click("e1", minute), click("e2", minute, user="BOT"))
    assert audited_clicks(cluster, minute) == (2, 1)
    assert billed_once_accepted(cluster, number, minute) == "2.00"
    assert all(map(cluster.running, range(3)))


@pytest.mark.parametrize("when", ["live", "late"])
def test_a_definition_may_raise_on_what_is_left_without_the_duplicates(start, when):
    cluster, number = start(5)
    minute = this_minute() if when == "live" else story.days_ago(1)
    save(cluster, first := click("e1", minute), click("e2", minute, user="BOT"))
    save(cluster, first, click("e3", minute, user=None))
    save(cluster, click("e4", minute))
    assert audited_clicks(cluster, minute) == (3, 1)
    if when == "late":  # A live one may pass in the larger batch of the next fold.
        assert billed_once_accepted(cluster, number, minute) == "3.00"
    assert all(map(cluster.running, range(3)))


def test_a_field_may_be_absent_from_all_of_one_advertisers_events(start):
    (cluster, number), minute = start(2), story.days_ago(1)
    save(cluster, click("e1", minute, user=None, publisher=None), click("e2", minute, advertiser="a2"))
    save(cluster, click("e3", minute, user=None), click("e4", minute, advertiser="a2"))
    order(cluster, add={"block_servers": ["bad"]}, replay_from=minute)
    assert ok(cluster.get(f"/v1/epochs/{number}/exemptions")) == {"exemptions": []}
    assert len(cluster.get("/v1/log", period(minute)).body.splitlines()) == 2
    assert audited_clicks(cluster, minute) == (2, 0)
    invoice = ok(cluster.post("/v1/invoices", period(minute)))
    assert invoice["total"] == "2.00" and cluster.cli("invoice", "verify", invoice["id"]).returncode == 0


def test_a_clicker_may_be_any_bytes(start):
    (cluster, _), minute = start(4, cap=2), story.days_ago(1)
    for at in minute, this_minute():
        save(cluster, *(click(f"{at}-{n}", at, user=user) for n, user in enumerate("uUuv")))
    order(cluster, add={"block_servers": ["bad"]}, replay_from=minute)
    assert len(cluster.get("/v1/log", period(minute)).body.splitlines()) == 4
    assert audited_clicks(cluster, minute) == (3, 1)
    invoice = ok(cluster.post("/v1/invoices", period(minute)))
    assert invoice["total"] == "3.00" and cluster.cli("invoice", "verify", invoice["id"]).returncode == 0


def test_an_error_on_records_of_exact_counts_stops_no_late_event_and_no_closing(start, tmp_path):
    """Their verdicts stand. The audits show that a recount follows what was done about the late clicks."""
    (data := tmp_path / "frail.py.data").touch()
    (cluster, number), day = start(3, cap=1), story.days_ago(1)
    minutes = {method: day + 100 * MINUTE * at for at, method in enumerate(["blocked", "clicker", "identity", "none"])}
    save(cluster, *(click("first", minute, server=f"{method} reads") for method, minute in minutes.items()))
    data.unlink()
    for minute in minutes.values():  # A step that saves these would also close any window that is due.
        save(cluster, click("late", minute))
    failed = cluster.post("/v1/audit", period(day))
    assert failed.status == 500 and "Mend the plugin" in failed.json()["detail"]
    data.touch()
    assert [audited_clicks(cluster, minute) for minute in minutes.values()] == [(2, 0)] * 3 + [(1, 1)]
    rules = [each["rule"] for each in ok(cluster.get(f"/v1/epochs/{number}/exemptions"))["exemptions"]]
    assert sorted(rules) == ["definition 3 (cap)"] * 3 + ["definition 3 (identity)"]
    assert ok(cluster.post("/v1/invoices", period(minutes["none"])))["total"] == "1.00"
    assert billed_once_accepted(cluster, number, day) == "2.00"
    assert all(map(cluster.running, range(3)))
