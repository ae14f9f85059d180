"""What is refused or closed is freed at once, since a node rarely runs the cycle collector."""

import asyncio
import gc
import weakref

import pytest

from kestrel import limits
from kestrel.errors import KestrelError
from kestrel.http.relay import _End
from kestrel.ingest.large import _WholeBody
from kestrel.workers.fair import FairQueue
from tests.gateway.harness import eventually, request
from tests.gateway.test_bulk import body, shut_window, stage  # noqa: F401
from tests.gateway.test_relay import pair  # noqa: F401
from tests.net.test_rpc import Fail, start  # noqa: F401

# ruff: noqa: F811


@pytest.fixture(autouse=True)
def no_collector():
    gc.collect()
    gc.disable()
    yield
    gc.enable()


def track(monkeypatch, kind):
    """References to the instances that are made from now on."""
    made, make = [], kind.__init__
    monkeypatch.setattr(kind, "__init__", lambda self, *given: made.append(weakref.ref(self)) or make(self, *given))
    return made


def test_a_body_that_is_refused_after_it_was_read(stage, monkeypatch):
    made, content = track(monkeypatch, _WholeBody), body("refused", 3000)
    head = request("POST", "/v1/events", Transfer_Encoding="chunked")
    with shut_window():
        assert stage.connect().send(head + b"%x\r\n%b\r\n0\r\n\r\n" % (len(content), content)).read().status == 429
    eventually(lambda: [each() for each in made] == [None])


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_readers_relay(pair, monkeypatch, comes_back):
    made, client = track(monkeypatch, _End), pair.connect()
    assert client.call("GET", "/open").status == 200
    assert not comes_back or client.call("POST", "/v1/direct", b"").status == 200
    client.close()
    eventually(lambda: [each() for each in made] == [None, None])


async def is_freed_after(failing):
    async def caller(data):
        await failing()

    reference = weakref.ref(data := set())
    try:
        await caller(data)
    except KestrelError:
        del data
    await asyncio.sleep(0)
    return reference() is None


async def test_the_data_of_a_call_that_fails(start):
    a, _ = await start("a"), await start("b")
    assert await is_freed_after(lambda: a.call("b", Fail("leader"), None, 20))


async def test_the_data_of_a_job_that_is_pushed_out_of_its_queue(monkeypatch):
    async def wait(client):
        async with queue.turn(client):
            await asyncio.Event().wait()

    monkeypatch.setattr(limits, "WAITING_READS", 2)
    queue = FairQueue(1, 1)
    jobs = [asyncio.create_task(job) for job in (wait("a"), wait("a"), is_freed_after(lambda: wait("a")), wait("b"))]
    assert await jobs[2]
    for job in jobs:
        job.cancel()
