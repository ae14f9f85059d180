"""A gateway whose events reach logs that a resize has stopped."""

import asyncio
from collections import defaultdict
from types import SimpleNamespace

import msgspec
import pytest

from kestrel import limits
from kestrel.cluster.layouts import LAYOUTS, Layout
from kestrel.counting.columns import Columns
from kestrel.counting.decode import Chunk
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.partition.submit import MOVED, Outcome, Result
from tests.gateway.harness import eventually, request
from tests.gateway.stage import NOW, Stage, event, ndjson
from tests.gateway.test_ingest import begin, post
from tests.gateway.test_order import Node
from tests.simulator.clients import log_of

STRIPES = 1024, 2048, 3072


class ResizingStage(Stage):
    """Partition 0 takes impressions as its `layout` says. Node z leads the stripes."""

    def __init__(self):
        super().__init__()
        self.events = defaultdict(list)
        for number in STRIPES:
            self.move(number, "z")

    def publish(self):
        self.documents[f"{LAYOUTS}0"] = msgspec.json.encode(self.layout)
        self.announce()

    def write(self, node, part):
        outcomes = bytearray()
        for each in Columns.from_rows(part.rows).to_arrow().to_pylist():
            is_stopped = self.layout.draining and each["type"] != "click"
            if is_taken := not is_stopped and log_of(each, 0, self.layout.stripes) == part.partition:
                self.events[each["id"]].append(each)
            outcomes.append(Outcome[each["campaign"].upper()] if is_taken else Outcome.REFUSED)
        return Result("done", bytes(outcomes), 100, NOW, MOVED * (Outcome.REFUSED in outcomes))


@pytest.fixture
def stage():
    return ResizingStage()


@pytest.fixture
def web(stage):
    with stage.running() as handle:
        yield handle
        eventually(lambda: stage.dispatcher.queued_bytes == 0)


@pytest.fixture(autouse=True)
def long_deadline(monkeypatch):
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 60)


def impression(name, **fields):
    return event(str(name), type="impression", **fields)


@pytest.mark.parametrize("count", [30, 30_000], ids=["small", "in pieces"])
def test_impressions_go_on_to_the_new_stripes_and_each_event_keeps_its_outcome(web, stage, count):
    stage.layout = Layout(1, STRIPES)
    unusual = event("click"), event("old", campaign="too_old"), impression("late", campaign="pending")
    answer = post(web, ndjson(*unusual, *map(impression, range(count)))).json
    assert (answer["saved"], answer["pending"], answer["refused"], answer["unconfirmed"]) == (count + 1, [2], [], [])
    assert [each["index"] for each in answer["rejected"]] == [1] and answer["receipt"]
    assert list(map(len, stage.events.values())) == [1] * (count + 3)


def test_impressions_wait_while_a_partition_returns_to_one_log(web, stage):
    stage.layout = Layout(1, STRIPES, draining=True)
    web.do(stage.publish)

    def open_soon(node, part):
        asyncio.get_running_loop().call_later(0.2, setattr, stage, "layout", Layout(2))

    stage.override = open_soon
    assert post(web, ndjson(*map(impression, range(30)))).json["saved"] == len(stage.events) == 30


def test_they_are_refused_if_that_outlasts_the_deadline(web, stage, monkeypatch):
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 0.7)
    stage.layout = Layout(1, STRIPES, draining=True)
    web.do(stage.publish)
    assert post(web, ndjson(event("click"), impression(1))).json["refused"] == [1]


def test_a_request_for_the_new_stripes_does_not_pass_one_that_the_old_log_has_yet_to_send_back(web, stage):
    stage.stuck.add(0)
    connection = begin(web, impression(1, user="first"))
    eventually(lambda: stage.submits)
    stage.layout, queued_bytes = Layout(1, STRIPES), stage.dispatcher.queued_bytes
    web.do(stage.publish)
    connection.send(request("POST", "/v1/events", ndjson(impression(1, user="second"))))
    eventually(lambda: stage.events or stage.dispatcher.queued_bytes > queued_bytes)
    web.do(lambda: stage.sessions["x"].reply(part := stage.submits[0][1][0], stage.write("x", part)))
    assert [connection.read().status for _ in range(2)] == [200, 200]
    assert [each["user"] for each in stage.events["1"]] == ["first", "second"]


def test_a_large_body_stops_at_a_piece_of_which_one_new_stripe_refuses_its_part(web, stage):
    stage.layout, write, refusals = Layout(1, STRIPES), stage.write, {STRIPES[0]: Result("refused", reason="backlog")}
    stage.write = lambda node, part: refusals.pop(part.partition, None) or write(node, part)
    name = next(name for name in "abcdefghij" if log_of({"id": name, "type": "impression"}, 0, STRIPES) == STRIPES[0])
    body = ndjson(impression(name, user="first"), *map(impression, range(30_000)), impression(name, user="second"))
    assert {0, 30_001} <= {*post(web, body).json["refused"]}
    assert name not in stage.events


def test_a_new_stripe_is_not_taken_for_silent_for_the_time_that_a_batch_spent_at_the_old_log():
    settled, deadline = [], limits.INGEST_DEADLINE_S
    owner = SimpleNamespace(settle=lambda batch, *_: settled.append(batch))
    dispatcher = Dispatcher(SimpleNamespace(leader_of=lambda _: "z", doubt=lambda _: None), {"z": Node("z")}.get, 1)
    moved, fresh = (PartitionBatch(owner, Chunk(STRIPES[0], b"", 1, 1, 0, 0, b"")) for _ in range(2))
    dispatcher.offer_moved([moved], deadline - 0.01)
    dispatcher.offer([fresh], deadline - 0.01)
    dispatcher.take_parts(deadline - 0.01)
    dispatcher.review(deadline)
    assert settled == [moved]
    dispatcher.review(2 * deadline)
    assert settled == [moved, fresh]
