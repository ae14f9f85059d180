"""A leader keeps the pieces of an answer for as long as its reader is there, however slow that is."""

import asyncio
from types import SimpleNamespace

import pytest

from kestrel.billing import relay
from kestrel.billing.spend import endpoint
from kestrel.billing.spend.messages import Place, Spend
from kestrel.errors import Overloaded
from kestrel.net import rpc
from kestrel.net.rpc import Network
from kestrel.serving import held
from kestrel.serving.render import Watermark
from kestrel.settings import Settings
from tests.billing.test_unread_replies import PIECES, leader  # noqa: F401
from tests.net.test_rpc import start  # noqa: F401
from tests.serving.test_channel import on_virtual_clock

# ruff: noqa: F811


@pytest.mark.parametrize("is_spend", [False, True])
def test_a_reader_takes_minutes_for_each_piece(monkeypatch, is_spend):
    async def story():
        view, read, sent = SimpleNamespace(settings=Settings(partitions=2)), b"", []
        node = SimpleNamespace(name="n0", closed="", view=view, network=Network("n0", "secret", None))
        outbox = relay.Outbox(node)

        async def ask(*_):
            document = outbox.offer("a1", [b"1", b"2", b"3"])
            return Spend(Watermark(1, 0, 0, 0, 0), 0.0, Place(0, 0, 1, 0, 0, 0), document, [])

        monkeypatch.setattr(endpoint.source, "ask_leader", ask)
        if is_spend:
            download = await endpoint._get(node, SimpleNamespace(query={}))
        else:
            download = relay.reply(node, (await ask()).advertisers)
        async for chunk in download.chunks:
            read += chunk
            await asyncio.sleep(4 * held.FORGET_AFTER_S)
        assert read == (b"123,123]}" if is_spend else b"123")
        node.network.send = lambda _, message, **__: sent.append(message)
        await asyncio.sleep(held.FORGET_AFTER_S)
        assert not sent

    on_virtual_clock(story(), monkeypatch)


async def test_its_link_is_not_closed_as_idle_so_no_other_answer_takes_its_room(start, leader, monkeypatch):
    leader.may_answer.set()
    document = await leader.ask(gateway := await start("gateway"))
    monkeypatch.setattr(held, "REMIND_EVERY_S", 0.01)
    monkeypatch.setattr(rpc, "IDLE_S", 0.1)
    pieces = relay.fetch(SimpleNamespace(network=gateway), document)
    await anext(pieces)
    gateway._spawn(gateway._close_idle_links())
    await asyncio.sleep(5 * rpc.IDLE_S)
    with pytest.raises(Overloaded):
        leader.outbox.check_room("a1")
    assert [piece async for piece in pieces] == PIECES[1:]
