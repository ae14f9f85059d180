"""A connection's events reach the log in the order of its requests."""

import gzip
import random
import time
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest

from kestrel import limits
from kestrel.counting.decode import Chunk
from kestrel.ingest.dispatch import Dispatcher, PartitionBatch
from kestrel.partition.submit import Bounces, Result, Submitted
from tests.gateway.harness import request
from tests.gateway.stage import Stage, event, ndjson

FILLER = ndjson(*(event(f"f{n}", 2) for n in range(12_000)))
POSTS = {
    "small": lambda body: request("POST", "/v1/events", body),
    "large": lambda body: request("POST", "/v1/events", FILLER + body),
    "zipped": lambda body: request("POST", "/v1/events", gzip.compress(FILLER + body, 1), Content_Encoding="gzip"),
    "junk": lambda body: request("POST", "/v1/events?lenient=true", b"1\n" * 10_000 + body),
}


@pytest.mark.parametrize("seed", range(4))
def test_no_request_passes_an_earlier_one_of_another_size(seed):
    """The answers to junk fill the sockets, so they are read while the requests are still being sent."""
    kinds, stage = [*POSTS, *random.Random(seed).choices([*POSTS], k=8), "small"], Stage()
    posts = b"".join(POSTS[kind](ndjson(event(str(n)))) for n, kind in enumerate(kinds))
    with stage.running() as web, ThreadPoolExecutor(1) as thread:
        client = web.connect()
        sending = thread.submit(client.send, posts)
        assert {client.read().status for _ in kinds} <= {200, 422}
        sending.result()
    assert stage.written[0] == [*map(str, range(len(kinds)))]


class Node:
    """Takes its parts in order, some time after they were sent. It may gain or lose the lead between any two."""

    closed = False

    def __init__(self, peer):
        self.peer, self.parts, self.replies, self._bounces = peer, [], [], Bounces()

    def take(self, leader, log):
        part = self.parts.pop(0)
        result = Result("done" if leader == self.peer and not self._bounces.follows_one(self, part) else "not_leader")
        log += [part.min_time] * (result.status == "done")
        self._bounces.note(self, part, result)
        self.replies.append((part.ticket, result, limits.MIB))


@pytest.mark.parametrize("seed", range(40))
def test_no_batch_passes_an_earlier_one_while_the_lead_moves(seed, monkeypatch):
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 1000)
    chance, nodes, log, results = random.Random(seed), {name: Node(name) for name in "xy"}, [], []
    leader = believed = "x"
    dispatcher = Dispatcher(SimpleNamespace(leader_of=lambda _: believed, doubt=lambda _: None), nodes.get, 1)
    owner = SimpleNamespace(settle=lambda batch, result, cause: results.append(result.status))
    for step in range(3000):
        now, node = step * 0.005, nodes[chance.choice("xy")]
        if step < 2000 and step % 10 == 0:
            dispatcher.offer([PartitionBatch(owner, Chunk(0, b"", 1, 1, step, step, b""))], now)
        leader = chance.choice("xy") if step < 2000 and chance.random() < 0.02 else leader
        believed = (
            chance.choice([leader, leader, "x"][: 3 if step < 2000 else 1]) if chance.random() < 0.1 else believed
        )
        while node.parts and chance.random() < (0.3 if len(node.parts) < 5 else 0.9):
            node.take(leader, log)
        if chance.random() < 0.2:
            dispatcher.receive(Submitted(node.replies), now)
            node.replies = []
        dispatcher.review(now)
        for session, parts in dispatcher.take_parts(now).items():
            session.parts += parts
    assert results == ["done"] * 200
    assert [*dict.fromkeys(log)] == [*range(0, 2000, 10)]


def test_large_bodies_wait_no_longer_for_a_leader_than_small_ones(monkeypatch):
    def wait(number):
        time.sleep(0.4 * number)
        began = time.monotonic()
        assert web.connect().send(POSTS["large"](b"")).read().status == 429
        return time.monotonic() - began

    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 5)
    (stage := Stage()).down.add("y")
    stage.ingest._clock = time.monotonic
    with stage.running() as web, ThreadPoolExecutor(4) as pool:
        assert max(pool.map(wait, range(4))) < 7.5


def test_requests_behind_a_large_body_wait_for_a_leader_only_once(monkeypatch):
    monkeypatch.setattr(limits, "INGEST_DEADLINE_S", 5)
    (stage := Stage()).down.add("y")
    stage.ingest._clock = time.monotonic
    posts = [*[POSTS["zipped"](b"")] * 2, POSTS["small"](ndjson(event("last", 2)))]
    with stage.running() as web:
        began, client = time.monotonic(), web.connect().send(b"".join(posts))
        assert [client.read().status for _ in posts] == [429] * 3
        assert time.monotonic() - began < 9.5
