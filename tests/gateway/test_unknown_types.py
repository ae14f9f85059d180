"""A gateway that may have missed a new type has its events sent again. Senders would drop rejected ones."""

import asyncio

import pytest

from kestrel.cluster import changes
from kestrel.ingest.types import StoredTypes, already
from kestrel.settings import Change
from tests.control.test_without_the_store import cut_off, eventually, fleet  # noqa: F401
from tests.gateway.stage import Stage, event, ndjson

EVENTS = event("a"), event("b", type="video"), event("c", campaign="")
REFUSED, REJECTED = (429, [1], [2]), (422, [], [1, 2])


def later(types):
    read = asyncio.Future()
    asyncio.get_running_loop().call_later(0.2, read.set_result, types)
    return read


def answer_to(events, read_types, query=""):
    stage = Stage()
    stage.ingest._context = stage.ingest._large._context = stage.ingest._context._replace(read_types=read_types)
    with stage.running() as web:
        reply = web.connect().call("POST", "/v1/events" + query, ndjson(*events))
    return reply.status, reply.json


@pytest.mark.parametrize("others", [0, 20_000], ids=["small", "large"])
@pytest.mark.parametrize("when", [already, later])
@pytest.mark.parametrize(("stored", "expected"), [(None, REFUSED), (("video",), REFUSED), ((), REJECTED)])
def test_only_the_events_of_an_unknown_type_are_refused(stored, expected, when, others):
    status, answer = answer_to([*EVENTS, *(event(f"e{index}") for index in range(others))], lambda: when(stored))
    assert (status, answer["refused"], [each["index"] for each in answer["rejected"]]) == expected
    assert answer["saved"] == 1 + others


def test_a_deadline_does_not_wait_for_the_store():
    _, answer = answer_to(EVENTS[1:2], asyncio.Future, "?wait=500ms")
    assert (answer["refused"], answer["rejected"]) == ([0], [])


def test_none_of_a_great_many_is_rejected():
    _, answer = answer_to([event(f"e{index}", type="video") for index in range(20_000)], lambda: already(None))
    assert not answer["saved"] and not answer["rejected"]
    assert len(answer["refused"] + answer["unconfirmed"]) == 20_000


async def test_a_gateway_goes_neither_by_a_watch_that_lags_nor_by_a_cut_that_it_has_not_noticed(fleet):  # noqa: F811
    await fleet.add("n0", "n1", "n2")
    await fleet.settled()
    node = fleet.nodes["n1"]
    node.view._follow = lambda changes: None
    change = Change(1, node.view.settings.lateness_ms, node.view.settings.retention_ms, 0, types=("video",))
    assert await changes.write(fleet.nodes["n0"].view, change, (await changes.read(node.view))[1])
    stored = StoredTypes(node.view, lambda: node.control.may_miss_changes)
    running = asyncio.create_task(stored.run())
    try:
        assert (read := stored.read()) is stored.read() and await read == ("video",)
        cut_off(node)
        node.view.meta._store.problem = ""
        assert await stored.read() is None
    finally:
        running.cancel()


async def test_unknown_types_are_rejected_again_once_every_node_lacks_the_store(fleet):  # noqa: F811
    await fleet.add("n0", "n1", "n2")
    await fleet.settled()
    for node in fleet.nodes.values():
        cut_off(node)
    stored = StoredTypes(node.view, lambda: node.control.may_miss_changes)
    assert stored.read().result() is None
    await eventually(lambda: stored.read().result() == ())
