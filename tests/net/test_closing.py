"""A network that has closed serves nobody."""

import asyncio
import socket

import pytest

from kestrel.net.rpc import Network


async def let_pass(turns):
    for _ in range(turns):
        await asyncio.sleep(0)


@pytest.mark.parametrize("turns", range(6))
async def test_a_connection_that_is_being_accepted_ends_too(turns):
    network = Network("a", "secret", None)
    await network.start("127.0.0.1", 0)
    with socket.create_connection(("127.0.0.1", network.port)):
        await let_pass(turns)
        await network.close()
        await let_pass(10)
        assert not network.counters.connections
