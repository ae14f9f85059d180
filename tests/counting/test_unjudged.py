"""Events on which a custom rule raises are counted, named, and not invoiced unasked."""

import json
import os
import time
from pathlib import Path

import msgspec
import pyarrow as pa
import pytest

from kestrel.counting.custom import BoundRule, rule
from kestrel.counting.epoch import Epoch
from kestrel.timeline.unjudged import RANGES, coarsened
from tests.cluster import event, wait_until

MISHAPS = []


@rule("test_raises_once", fields={"score": str})
def raises_once(events):
    if MISHAPS:
        raise MISHAPS.pop()
    return [True] * len(events)


@pytest.mark.parametrize("rows", [1, 3])
def test_an_error_that_passes_lets_no_event_through(rows):
    bound = BoundRule("test_raises_once", {})
    MISHAPS.append(TimeoutError())
    invalid, raised = bound.try_table(pa.table({"score": ["1"] * rows}))
    assert invalid.all() and not raised


def test_too_many_ranges_are_joined_where_they_are_nearest():
    far = [(100 * number, 100 * number + 1) for number in range(RANGES)]
    assert coarsened(far) == tuple(far)
    assert coarsened([*far, (305, 306)]) == tuple((300, 306) if each[0] == 300 else each for each in far)


def test_invoices_wait_for_a_replay_or_an_operator(start_cluster, monkeypatch):
    monkeypatch.setenv("KESTREL_PLUGINS", "tests.counting.raising_rule")
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parents[2]), prepend=os.pathsep)
    cluster, old = start_cluster("--partitions", "1"), (int(time.time() // 60) - 60) * 60_000
    names = "replayed", "live", "sound"

    def send(advertiser, score, minute=0, count=1):
        ids = (f"{time.time_ns()}-{number}" for number in range(count))
        events = [event(each, advertiser, time=old + minute * 60_000, score=score) for each in ids]
        receipt = cluster.send(events).json()["receipt"]
        wait_until(lambda: cluster.get(f"/v1/receipts/{receipt}").json()["saved"], "the amendment")

    def replay(name):
        number = cluster.post("/v1/epochs", {"rules": {"custom": {name: {}}}, "replay_from": old}).json()["epoch"]
        wait_until(lambda: cluster.get(f"/v1/epochs/{number}").json()["state"] == "active", "the switch", 180)

    def invoice(advertiser, minute=0):
        start = old + minute * 60_000
        reply = cluster.post("/v1/invoices", {"advertiser": advertiser, "from": start, "to": start + 60_000})
        return reply.json()["total"] if reply.status < 300 else reply.status

    def alarm():
        return json.dumps(cluster.status()["problems"])

    for name in names:
        cluster.request("PUT", f"/v1/advertisers/{name}/rates", {"currency": "USD", "cpm": "1000"})
    send("replayed", "0,1")
    replay("low_score")
    send("live", "0,1", count=100)
    for name in names:
        send(name, "0.9")
        send(name, "0.1")
        send(name, "0.9", minute=1)
    assert [invoice(name, 1) for name in names] == ["1.00"] * 3
    cluster.restart(0, 1, 2)
    cluster.wait_healthy()
    assert [invoice(name) for name in names] == [409, 409, "1.00"]
    wait_until(lambda: "'low_score' of epoch 2 without a verdict; it raised on 101" in alarm(), "the alarm")

    assert cluster.cli("replay", "accept", "2").returncode == 0
    assert invoice("live") == "101.00"
    wait_until(lambda: "low_score" not in alarm(), "the alarm to end")
    send("live", "0,2")
    assert invoice("live", 2) == 409, "it would adjust the period of that event"

    replay("low_score_mended")
    assert (invoice("replayed"), invoice("live", 2)) == ("1.00", "-100.00")
    wait_until(lambda: "low_score" not in alarm(), "the alarm to end")


def test_only_a_strict_epoch_has_that_field_when_it_is_encoded_whole():
    """Orders and books are, and the previous release refuses an epoch with an unknown field."""
    assert b"strict" not in msgspec.json.encode(Epoch(2))
    assert msgspec.json.decode(msgspec.json.encode(Epoch(2, strict=True)), type=Epoch).strict
