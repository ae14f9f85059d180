import asyncio
import socket
from contextlib import ExitStack

import uvloop

from kestrel.http.listener import Listener


def test_a_crowd_of_clients_is_accepted_within_a_few_turns_of_the_loop():
    accepted = []

    class Noting(asyncio.Protocol):
        def connection_made(self, transport):
            accepted.append(transport)
            transport.abort()

    async def turns_for(clients):
        listener, turns = Listener(Noting, None, str.encode), 0
        port = await listener.listen("127.0.0.1", 0)
        with ExitStack() as cleanup:
            cleanup.callback(listener.close)
            for _ in range(clients):
                cleanup.enter_context(socket.create_connection(("127.0.0.1", port)))
            while len(accepted) < clients:
                await asyncio.sleep(0)
                turns += 1
            await asyncio.sleep(0.01)
        return turns

    assert uvloop.run(turns_for(120)) < 30
