"""Two other places for a reading connection, to compare with handing it over. `journal/serving.md` has the results.

    READS=relay PYTHONPATH=experiments/reads_relayed kestrel bench --dashboards spread
    READS=loop  PYTHONPATH=experiments/reads_relayed kestrel bench --dashboards spread

`relay`: the node keeps the socket, and copies bytes to and from its serving process.
`loop`: the node answers from a cache of its own, as it does while it has no serving process.

It patches classes of release 0.2.0, so run it in a checkout of that.
"""

import asyncio
import os
import socket
import sys


class Pipe(asyncio.Protocol):
    def __init__(self, other):
        self.other = other

    def data_received(self, data):
        self.other.write(data)

    def connection_lost(self, error):
        self.other.close()


class End:
    """What `Handover.send` needs of a transport."""

    def __init__(self, end):
        self.get_extra_info, self.abort = lambda _: end, end.close


def relay(connection, data):
    client, (ours, theirs) = connection._transport, socket.socketpair()
    if not connection._send(End(theirs), data):
        return False
    connection._server.connections.discard(connection)
    client.pause_reading()

    async def join():
        inner, _ = await asyncio.get_running_loop().create_connection(lambda: Pipe(client), sock=ours)
        client.set_protocol(Pipe(inner))
        client.resume_reading()

    connection._server.start(join())
    return True


if "READS" in os.environ and "node" in sys.orig_argv:
    from kestrel.gateway.connections import NodeConnection

    NodeConnection._move = {"relay": relay, "loop": lambda *_: False}[os.environ["READS"]]
