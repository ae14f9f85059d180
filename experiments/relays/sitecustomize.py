"""Gateways reach leaders through relays, so that a node's peers grow with the square root of the cluster.

    PYTHONPATH=experiments/relays kestrel up --dir data --nodes 24

The leaders form groups. A gateway sends all that it has for a group to one of its members, which gathers several
gateways' frames and passes them on. Results return the same way. It is for measuring: a relay that hangs is not
avoided. journal/many-leaders.md has the comparison.
"""

import asyncio
import math
import sys
import zlib
from collections import defaultdict

from kestrel.topics import topic


def install():
    from msgspec import Struct

    from kestrel.ingest import endpoint
    from kestrel.partition.gathering import Gathering
    from kestrel.partition.replication import GATHER_SHARE
    from kestrel.partition.submit import Submit, Submitted

    @topic(1)
    class Outward(Struct, array_like=True):
        frames: list[tuple[str, str, Submit]]
        """Each with its gateway and its leader."""
        is_last_hop: bool

    @topic(2)
    class Homeward(Struct, array_like=True):
        frames: list[tuple[str, str, Submitted]]
        is_last_hop: bool

    class Outbox:
        """One message for each session, once the expected sources have come or a limit has passed."""

        def __init__(self, kind, is_last_hop):
            self._kind, self._is_last_hop = kind, is_last_hop
            self._frames, self._gathering, self._timer = defaultdict(list), Gathering(), None

        def add(self, session, frame):
            self._frames[session].append(frame)

        def send_soon(self, source=None, linger_s=0.0):
            loop = asyncio.get_running_loop()
            if linger_s:
                self._gathering.arrive(source, linger_s, loop.time())
            if self._gathering.is_complete:
                loop.call_soon(self._send)
            elif self._timer is None:
                self._timer = loop.call_later(GATHER_SHARE * linger_s / 2, self._send)

        def _send(self):
            if self._timer is not None:
                self._timer.cancel()
            frames, self._frames, self._timer = self._frames, defaultdict(list), None
            self._gathering.end()
            for session, own in frames.items():
                session.send(self._kind(own, self._is_last_hop))

    class Tunnel:
        """The session between a gateway and a leader, inside one with a relay."""

        def __init__(self, outbox, outer, gateway, leader, peer):
            self._outbox, self.outer, self._ends, self.peer = outbox, outer, (gateway, leader), peer

        closed = property(lambda self: self.outer.closed)

        def send(self, message):
            self._outbox.add(self.outer, (*self._ends, message))
            self._outbox.send_soon()

    class Relaying:
        def __init__(self, node, ingest):
            self._node, self._ingest, self._linger_s = node, ingest, 0.0
            self._to_relays, self._to_leaders = Outbox(Outward, False), Outbox(Outward, True)
            self._back_to_relays, self._to_gateways = Outbox(Homeward, False), Outbox(Homeward, True)
            self._outward, self._homeward, self._gateways, self._relay_of = {}, {}, {}, {}
            node.network.converse(Outward, self._on_outward)
            node.network.converse(Homeward, self._on_homeward)
            ingest.dispatcher._session_with = self._session_with

        def _session_with(self, leader):
            name = self._node.name
            if leader not in self._relay_of:
                leaders = sorted({route.leader for route in self._node.view.routes.values()} - {""})
                size = math.ceil(math.sqrt(len(leaders)))
                groups = [leaders[start : start + size] for start in range(0, len(leaders), size)]
                self._relay_of = {each: g[zlib.crc32(name.encode()) % len(g)] for g in groups for each in g}
            if (outer := self._node.network.session_with(self._relay_of[leader])) is None:
                return None
            if leader not in self._outward or self._outward[leader].outer is not outer:
                self._outward[leader] = Tunnel(self._to_relays, outer, name, leader, leader)
            return self._outward[leader]

        def _on_outward(self, session, message):
            for frame in message.frames:
                gateway, leader, submit = frame
                if message.is_last_hop:
                    if gateway not in self._homeward or self._homeward[gateway].outer is not session:
                        self._homeward[gateway] = Tunnel(self._back_to_relays, session, gateway, leader, gateway)
                    self._node.replication._submit(self._homeward[gateway], submit)
                elif onward := self._node.network.session_with(leader):
                    self._gateways[gateway], self._linger_s = session, submit.linger_s
                    self._to_leaders.add(onward, frame)
            if not message.is_last_hop:
                self._to_leaders.send_soon(session.peer, self._linger_s)

        def _on_homeward(self, session, message):
            for frame in message.frames:
                gateway, leader, submitted = frame
                if message.is_last_hop:
                    self._ingest._receive(self._outward[leader], submitted)
                else:
                    self._to_gateways.add(self._gateways[gateway], frame)
            if not message.is_last_hop:
                self._to_gateways.send_soon(session.peer, self._linger_s)

    construct = endpoint.Ingest.__init__

    def construct_with_relays(ingest, node, *arguments):
        construct(ingest, node, *arguments)
        Relaying(node, ingest)

    endpoint.Ingest.__init__ = construct_with_relays


if "node" in sys.orig_argv:
    install()
