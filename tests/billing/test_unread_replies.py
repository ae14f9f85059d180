"""A large answer whose gateway has given up on it, or has died, takes no room from others."""

import asyncio
from types import SimpleNamespace

import pytest
from msgspec import Struct

from kestrel import limits
from kestrel.billing import relay
from kestrel.errors import Overloaded, Unavailable
from kestrel.net.connection import Dialled
from kestrel.topics import topic
from tests.net.test_rpc import Echo, start  # noqa: F401
from tests.storage.waiting import until

# ruff: noqa: F811

PIECES = [b"first", bytes(400), bytes(400)]


@topic(700)
class Ask(Struct):
    pass


class Leader:
    """It has room for one answer."""

    def __init__(self, network):
        self.name, self.network, self.asked = network.name, network, asyncio.Event()
        self.outbox, self.may_answer = relay.Outbox(self), asyncio.Event()
        network.handle(Ask, self._answer)

    async def _answer(self, _):
        self.asked.set()
        await self.may_answer.wait()
        return self.outbox.offer("a1", PIECES)

    def ask(self, gateway):
        return asyncio.create_task(gateway.call(self.name, Ask(), relay.Document, 30, bulk=True))

    async def serves(self, gateway):
        await gateway.call(self.name, Echo(), Echo, 30, bulk=True)  # All that was sent before has now arrived.
        self.outbox.check_room("a1")
        return await fetched(gateway, await self.ask(gateway)) == PIECES


async def fetched(gateway, document):
    return [piece async for piece in relay.fetch(SimpleNamespace(network=gateway), document)]


@pytest.fixture
async def leader(start, monkeypatch):
    monkeypatch.setattr(limits, "HELD_ANSWER_BYTES", 1000)
    return Leader(await start("leader"))


@pytest.mark.parametrize("is_local", [False, True])
async def test_a_call_is_given_up_before_its_reply_is_made(start, leader, is_local):
    gateway = leader.network if is_local else await start("gateway")
    call = leader.ask(gateway)
    await leader.asked.wait()
    call.cancel()
    await asyncio.wait([call])
    leader.may_answer.set()
    assert await leader.serves(gateway)


@pytest.mark.parametrize("has_arrived", [False, True])
async def test_a_call_is_given_up_while_its_reply_is_on_the_way(start, leader, monkeypatch, has_arrived):
    def receive(connection, frame, real=Dialled._receive):
        if not has_arrived:
            call.cancel()
        real(connection, frame)
        call.cancel()

    monkeypatch.setattr(Dialled, "_receive", receive)
    leader.may_answer.set()
    await asyncio.wait([call := leader.ask(gateway := await start("gateway"))])
    assert call.cancelled() and await leader.serves(gateway)


async def test_a_gateway_dies(start, leader):
    leader.may_answer.set()
    await leader.ask(gateway := await start("gateway"))
    await gateway.close()
    await until(lambda: not leader.network.counters.connections)
    assert await leader.serves(leader.network)


async def test_a_download_goes_on_over_a_new_connection_and_keeps_its_room(start, leader):
    leader.may_answer.set()
    document = await leader.ask(gateway := await start("gateway"))
    await gateway.close()
    await until(lambda: not leader.network.counters.connections)
    pieces = relay.fetch(SimpleNamespace(network=await start("gateway")), document)
    assert [await anext(pieces), await anext(pieces)] == PIECES[:2]
    with pytest.raises(Overloaded):
        leader.outbox.check_room("a1")
    with pytest.raises(Unavailable, match="still being read"):
        await leader.ask(leader.network)
    assert [piece async for piece in pieces] == PIECES[2:]
