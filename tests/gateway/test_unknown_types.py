"""A gateway that may have missed a new type has its events sent again. Senders would drop rejected ones."""

import asyncio
import json

import pytest

from kestrel.cluster import changes
from kestrel.configure import types as types_api
from kestrel.counting.decode import Router
from kestrel.errors import Unavailable
from kestrel.ingest.rejections import may_be_added
from kestrel.ingest.types import ClusterTypes, already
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


@pytest.mark.parametrize("copies", [1, 4000], ids=["few", "a great many"])
def test_a_name_that_no_type_can_have_is_rejected_without_asking_anyone(copies):
    names = "", None, 5, True, ["video"], "Video", "a b", "_a", "vidéo", "v" * 33, "v" * 300, 'a" is unknown'
    status, answer = answer_to([event("a", type=name) for name in names * copies], lambda: already(None))
    assert (status, len(answer["rejected"])) == (422, len(names) * copies)


def test_an_illegal_name_is_rejected_beside_a_legal_one_that_is_refused():
    _, answer = answer_to([event("a", type="Click!"), event("b", type="video")], lambda: already(None))
    assert (answer["refused"], [each["index"] for each in answer["rejected"]]) == ([1], [0])


@pytest.mark.parametrize("name", ["v", "video_2", "z_9" + "a" * 29])
def test_a_legal_name_is_known_for_one_however_it_is_escaped(name):
    for plain in range(len(name) + 1):
        spelled = name[:plain] + "".join(f"\\u{ord(each):04X}" for each in name[plain:])
        _, [(_, reason)] = Router(1).add(ndjson(event("a", type="NAME")).replace(b"NAME", spelled.encode()), False)
        assert may_be_added(reason), reason


@pytest.fixture
async def nodes(fleet, monkeypatch):  # noqa: F811
    """Three, of which the first coordinates."""
    monkeypatch.setattr("kestrel.ingest.types.ASK_S", 60)  # However busy the machine is.
    await fleet.add("n0", "n1", "n2")
    coordinator = (await fleet.settled()).coordinator
    for node in fleet.nodes.values():
        node.api, node.types = None, ClusterTypes(node.view, node.network)
        types_api.install(node, node.types)
    await eventually(lambda: all(len(node.view.directory.watched) == 3 for node in fleet.nodes.values()))
    return sorted(fleet.nodes.values(), key=lambda node: node.name != coordinator)


async def add_video(node):
    change = Change(1, node.view.settings.lateness_ms, node.view.settings.retention_ms, 0, types=("video",))
    assert await changes.write(node.view, change, (await changes.read(node.view))[1])


async def listed_by(node):
    return json.loads((await types_api._get(node, node.types, None)).body)["types"]


async def test_a_gateway_goes_neither_by_a_watch_that_lags_nor_by_a_cut_that_it_has_not_noticed(nodes):
    first, node, last = nodes
    node.view._follow = lambda changes: None
    await add_video(first)
    running = asyncio.create_task(node.types.run())
    try:
        assert (read := node.types.read()) is node.types.read() and await read == ("video",)
        cut_off(node)
        node.view.meta._store.problem, node.network.cut_from = "", {first.name, last.name}
        assert await node.types.read() is None
    finally:
        running.cancel()


async def test_a_coordinator_that_is_cut_off_from_everything_neither_rejects_nor_lists_types(nodes):
    node, *others = nodes
    cut_off(node)
    node.network.cut_from = {each.name for each in others}
    assert await node.types.find() is None
    with pytest.raises(Unavailable, match="can't tell which types"):
        await listed_by(node)


async def test_one_node_that_has_the_store_outweighs_a_majority_that_lacks_it(nodes):
    *without, last = nodes
    for node in without:
        cut_off(node)
    await add_video(last)
    assert await listed_by(without[0]) == ["impression", "click", "video"]


@pytest.mark.parametrize("has_coordinator", [True, False])
async def test_unknown_types_are_rejected_while_every_node_lacks_the_store(nodes, has_coordinator):
    for node in nodes:
        cut_off(node)
    node.network.cut_from = set() if has_coordinator else {nodes[0].name}
    assert await node.types.find() == ()


async def test_a_type_outlasts_the_only_node_that_saw_it_in_the_store(nodes, monkeypatch):
    monkeypatch.setattr(types_api, "WAIT_S", 0)
    node, told, last = nodes
    cut_off(node)
    cut_off(told)
    await add_video(last)
    assert not await last.network.call(told.name, types_api.AwaitTypes(("video",)), bool, 60)
    node.network.cut_from = {last.name}
    assert await node.types.find() == ("video",)
