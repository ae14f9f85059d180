"""A request doesn't wait for a partition that is known to be down or behind, nor for longer than it asks."""

from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.counting.decode import Chunk, partition_of
from kestrel.ingest.dispatch import PROBE_AGAIN_S, PROBE_S, Dispatcher, PartitionBatch
from kestrel.load.window import Window
from kestrel.partition.submit import Result, Submitted
from tests.gateway.harness import eventually, request
from tests.gateway.stage import PARTITIONS, event, ndjson
from tests.gateway.test_ingest import NOTHING, begin, long_deadline, post, stage, web  # noqa: F401
from tests.gateway.test_order import Node

# ruff: noqa: F811


class Outage:
    """A dispatcher whose one partition has not answered for as long as a takeover may last."""

    def __init__(self):
        self.now, self.leader, self.outcomes, self.nodes = 0.0, "x", {}, {name: Node(name) for name in "xy"}
        routes = SimpleNamespace(leader_of=lambda _: self.leader, doubt=lambda _: None)
        self.dispatcher = Dispatcher(routes, self.nodes.get, 1)
        self.first = self.offer()
        self.pass_time(limits.INGEST_DEADLINE_S - 0.1)
        self.second = self.offer()
        assert not self.outcomes
        self.pass_time(0.11)

    def settle(self, batch, result, cause):
        self.outcomes[batch] = "unconfirmed" if batch.maybe_written and result.status != "done" else result.status

    def offer(self):
        self.dispatcher.offer([batch := PartitionBatch(self, Chunk(0, b"", 1, 1, 0, 0, b""))], self.now)
        self.pass_time(0)
        return batch

    def pass_time(self, seconds):
        self.now += seconds
        self.dispatcher.review(self.now)
        for node, parts in self.dispatcher.take_parts(self.now).items():
            node.parts += parts

    def reply(self, status):
        ticket = self.nodes[self.leader].parts[-1].ticket
        self.dispatcher.receive(Submitted([(ticket, Result(status), limits.QUEUED_BYTES)]), self.now)

    def takes_all(self):
        return not {self.offer(), self.offer()} & self.outcomes.keys()


def test_only_a_takeovers_first_seconds_are_waited_for():
    outage = Outage()
    assert outage.outcomes == {outage.first: "unconfirmed", outage.second: "unconfirmed"}
    outage.leader = ""
    for _ in range(3):
        assert outage.outcomes[outage.offer()] == "refused"
        outage.pass_time(100)


def test_one_probe_waits_briefly_and_the_rest_is_refused_at_once():
    outage = Outage()
    probe = outage.offer()
    assert outage.outcomes[outage.offer()] == "refused" and probe not in outage.outcomes
    outage.pass_time(PROBE_S + 0.01)
    assert outage.outcomes[probe] == "unconfirmed" and outage.outcomes[outage.offer()] == "refused"
    outage.pass_time(PROBE_AGAIN_S + 0.01)
    probe = outage.offer()
    outage.reply("not_leader")
    assert outage.outcomes[probe] == "refused" and not outage.dispatcher.queued_bytes


def test_a_new_leader_is_tried_at_once():
    outage = Outage()
    outage.offer()
    outage.pass_time(PROBE_S + 0.01)
    outage.leader = "y"
    probe = outage.offer()
    outage.reply("done")
    assert outage.outcomes[probe] == "done" and outage.takes_all()


def test_an_answer_that_comes_too_late_still_ends_the_refusals():
    outage = Outage()
    outage.offer()
    outage.pass_time(PROBE_S + 0.01)
    outage.reply("done")
    assert outage.takes_all()


@pytest.mark.parametrize("events", [2, 3000])
def test_events_still_under_way_at_the_requests_deadline_are_unconfirmed(web, stage, long_deadline, events):
    stage.paused.add("y")
    body, client = ndjson(*(event(n, 2 * (n == 1), note="x" * 500) for n in range(events))), web.connect()
    for _ in range(3):  # The third is read in a batch.
        answer = client.call("POST", "/v1/events?wait=1s", body)
        assert (answer.status, answer.json) == (503, NOTHING | {"saved": events - 1, "unconfirmed": [1]})
    stage.move(2, "z")
    eventually(lambda: stage.written[2] == ["1"] * 3)
    assert client.call("POST", "/v1/events?wait=10s", ndjson(event("last"))).json == NOTHING | {"saved": 1}


def test_a_request_that_is_refused_at_its_deadline_is_never_written(web, stage, monkeypatch):
    client = web.connect()
    with monkeypatch.context() as overload:
        overload.setattr(Window, "room", 0)
        overload.setattr("kestrel.ingest.admission.REFUSE_AFTER_S", 600)
        assert client.call("POST", "/v1/events?wait=20ms", ndjson(event("late"))).json == NOTHING | {"refused": [0]}
    assert client.call("POST", "/v1/events", ndjson(event("next"))).status == 200
    assert stage.written[0] == ["next"]


def test_a_deadline_is_only_its_own_requests(web, stage, long_deadline):
    stage.paused.add("y")
    posts = [request("POST", f"/v1/events{query}", ndjson(event(query or "b", 2))) for query in ("?wait=1s", "")]
    client = web.connect().send(b"".join(posts))
    assert client.read().json == NOTHING | {"unconfirmed": [0]}
    stage.move(2, "z")
    assert client.read().json == NOTHING | {"saved": 1}


@pytest.mark.parametrize("wait", ["", "0", "150", "-1s", "2h", "9" * 400 + "s"])
def test_a_bad_wait_is_explained(web, stage, wait):
    answer = web.connect().call("POST", f"/v1/events?wait={wait}", ndjson(event(0)))
    assert answer.status == 422 and "wait" in answer.detail and not stage.submits


@pytest.mark.parametrize("kind", ["click", "impression"])
def test_the_advertiser_that_overloads_a_partition_is_refused_before_its_neighbours(web, stage, long_deadline, kind):
    neighbours = [name for n in range(100) if partition_of(name := f"b{n}", PARTITIONS) == 2][:10]
    stage.credit = 50_000
    assert post(web, ndjson(event("first", 2))).status == 200
    stage.paused.add("y")
    begin(web, *(event(n, 2, note="x" * 900) for n in range(100)))
    eventually(lambda: stage.dispatcher.queued_bytes)
    events = [event(f"e{n}", 2, type=kind, note="x" * 200) for n in range(150)]
    for index, name in enumerate(neighbours):
        events[15 * index + 14]["advertiser"] = name
    submits, mixed = len(stage.submits), begin(web, *events)
    eventually(lambda: len(stage.submits) > submits)
    stage.move(2, "z")
    refused = mixed.read().json["refused"]
    assert len(refused) > 100 and not any(index % 15 == 14 for index in refused)
    assert [each for each in stage.written[2] if each[0] == "e"] == [f"e{n}" for n in range(150) if n not in refused]
