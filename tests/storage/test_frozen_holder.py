"""Under traffic a frozen node soon loses its connections. Its kernel still takes new ones."""

import socket

import pytest
from msgspec import defstruct

from kestrel.errors import Conflict
from kestrel.files import unfinished
from kestrel.net.rpc import Network

REF = defstruct("Ref", ["name"])("0/archive.parquet")


async def describe(port):
    async def resolve(_):
        return f"127.0.0.1:{port}"

    leader = Network("a", "secret", resolve)
    try:
        return await unfinished.describe(leader, ["b"], REF)
    finally:
        await leader.close()


async def test_a_holder_that_only_listens_may_have_the_file_until_it_is_stopped(monkeypatch):
    monkeypatch.setattr(unfinished, "_ASK_S", 0.1)
    with socket.create_server(("127.0.0.1", 0)) as frozen, pytest.raises(Conflict, match="may not be lost: node b"):
        await describe(port := frozen.getsockname()[1])
    assert await describe(port) == ""


@pytest.mark.parametrize("name", ["b", "successor"])
async def test_neither_an_earlier_release_nor_another_node_at_its_address_is_frozen(name):
    holder = Network(name, "secret", None)
    await holder.start("127.0.0.1", 0)
    try:
        assert await describe(holder.port) == ""
    finally:
        await holder.close()
