import asyncio
from types import SimpleNamespace

import pytest

from kestrel.cluster.leaders import KnownRoute, Leaders
from kestrel.errors import Unavailable, Unconfirmed
from kestrel.partition.submit import Archived
from tests.gateway.stage import Stage
from tests.serving.test_channel import on_virtual_clock


@pytest.mark.parametrize("tell_gateway", [True, False])
@pytest.mark.parametrize("fault", ["down", "paused", "deposed"])
async def test_a_call_follows_the_leadership(fault, tell_gateway):
    stage = Stage()
    getattr(stage, fault, set()).add("y")
    call = asyncio.create_task(stage.leaders.call(2, Archived(2, 1), int, 600))
    await asyncio.sleep(0)
    stage.move(2, "z", tell_gateway)
    assert await asyncio.wait_for(call, 20) == 0


@pytest.mark.parametrize(("fault", "error"), [("down", Unavailable), ("paused", Unconfirmed)])
def test_the_error_says_whether_the_call_may_have_run(monkeypatch, fault, error):
    stage = Stage()
    getattr(stage, fault).add("y")
    with pytest.raises(Unavailable, match="partition 2") as raised:
        on_virtual_clock(stage.leaders.each(lambda partition: Archived(partition, 1), int, 0.2), monkeypatch)
    assert type(raised.value) is error


async def test_a_call_that_must_not_run_twice_is_not_repeated():
    stage = Stage()
    stage.paused.add("y")
    asyncio.get_running_loop().call_later(0.01, stage.move, 2, "z")
    with pytest.raises(Unconfirmed):
        await stage.leaders.call(2, Archived(2, 1), int, 600, repeat=False)


@pytest.mark.parametrize(("slow", "least", "most"), [("leader", 5, 11), ("follower", 30, 40)])
def test_replicas_are_asked_less_often_while_their_leader_answers_late(monkeypatch, slow, least, most):
    asked = []

    async def call(node, *_):
        asked.append(node)
        await asyncio.sleep(0.4 if node == slow else 0.001)
        return KnownRoute(None)

    async def story():
        view = SimpleNamespace(routes={0: SimpleNamespace(leader="leader", nodes=("leader", "follower"))})
        leaders = Leaders(view, SimpleNamespace(handle=lambda *_: None, call=call))
        for _ in range(200):
            leaders.doubt(0)
            await asyncio.sleep(0.05)
        await asyncio.sleep(1)

    on_virtual_clock(story(), monkeypatch)
    assert least <= asked.count("leader") <= most
