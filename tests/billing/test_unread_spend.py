"""However a request for spend ends, the leaders keep no piece of its answer."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.billing import relay
from kestrel.billing.spend import endpoint
from kestrel.billing.spend.messages import Place, Spend
from kestrel.errors import Expired
from kestrel.serving.counts import Rest
from kestrel.serving.render import Watermark
from kestrel.settings import Settings


class Leaders:
    """Of two partitions. Each answer has one piece beyond its first."""

    def __init__(self):
        self.held, self.asked = set(), 0
        self.second = asyncio.get_running_loop().create_future()
        """The second partition answers once this is done."""

    async def ask(self, node, partition, *_):
        if partition:
            await self.second
        self.asked += 1
        self.held.add(self.asked)
        document = relay.Document(b"1", Rest("n0", self.asked, 1))
        return Spend(Watermark(1, 0, 0, 0, 0), 0.0, Place(0, 0, 1, 0, 0, 0), document, [])

    async def call(self, node, request, *_, **__):
        self.held.remove(request.ticket)
        return b"2"

    def send(self, node, message):
        self.held.discard(message.ticket)

    async def get(self):
        node = SimpleNamespace(closed="", view=SimpleNamespace(settings=Settings(partitions=2)), network=self)
        return await endpoint._get(node, SimpleNamespace(query={}))


@pytest.fixture
async def leaders(monkeypatch):
    leaders = Leaders()
    monkeypatch.setattr(endpoint.source, "ask_leader", leaders.ask)
    return leaders


@pytest.mark.parametrize("chunks", range(1, 8))
async def test_a_client_leaves_after_any_chunk(leaders, chunks):
    leaders.second.set_result(None)
    download = await leaders.get()
    for _ in range(chunks):
        await anext(download.chunks)
    await download.chunks.aclose()
    assert not leaders.held


async def test_an_answer_is_replaced_by_a_fresher_one(leaders, monkeypatch):
    monkeypatch.setattr(endpoint, "ASK_AGAIN_S", -1)
    leaders.second.set_result(None)
    download = await leaders.get()
    assert leaders.held == {3, 4}
    assert b"".join([chunk async for chunk in download.chunks]) == b"12,12]}"


@pytest.mark.parametrize("ending", [asyncio.CancelledError, Expired])
async def test_a_request_ends_while_it_waits_for_another_partition(leaders, ending):
    request = asyncio.create_task(leaders.get())
    while not (leaders.held or request.done()):
        await asyncio.sleep(0)
    leaders.second.set_exception(Expired()) if ending is Expired else request.cancel()
    with pytest.raises(ending):
        await request
    assert not leaders.held
