"""Stands in for `net.rpc.Network`. As over TCP, each connection's messages arrive in order, once at most."""

import asyncio
from typing import NamedTuple

from kestrel.errors import KestrelError, Unconfirmed, Unreachable
from kestrel.net.connection import Counters
from tests.simulator.loop import OWNER


class Session(NamedTuple):
    network: "Network"
    peer: str
    closed = False

    def send(self, message):
        self.network.send(self.peer, message)


class Network:
    refusals = other_releases = ()
    counters = Counters()

    def __init__(self, name, *_):
        self.name, self._process = name, OWNER.get()
        self._world = self._process.world
        self.handlers, self.listeners = {}, {}
        self._last_arrivals = {}

    async def start(self, host, port):
        self._process.network = self

    def handle(self, kind, handler, stoppable=False):
        self.handlers[kind] = handler

    def converse(self, kind, handler):
        self.listeners[kind] = handler

    def listen(self, kind, handler):
        self.converse(kind, lambda session, message: handler(session.peer, message))

    async def shake_hands(self, node, timeout):
        """It has no TLS."""

    async def is_frozen(self, node):
        return False  # A call to a paused node is never `Unreachable` here.

    def drop_peers_below(self, level):
        pass

    def send(self, node, message, bulk=False):
        self._carry(node, bulk, lambda to: to.listeners[type(message)](Session(to, self.name), message))

    async def call(self, node, request, reply_type, timeout, bulk=False):
        world, reply = self._world, self._world.loop.create_future()
        if node not in world.running() and world.connects(self.name, node):
            await asyncio.sleep(2 * world.latency_s(self.name, node))
            raise Unreachable(f"node {node} refuses connections")

        def settle(outcome):
            if not reply.done():
                (reply.set_exception if isinstance(outcome, Exception) else reply.set_result)(outcome)

        async def serve(network):
            try:
                outcome = await network.handlers[type(request)](request)
            except KestrelError as error:
                outcome = error
                outcome.__cause__ = None  # It doesn't cross the wire.
            network._carry(self.name, bulk, lambda _: settle(outcome))

        self._carry(node, bulk, lambda to: to._process.spawn(serve(to)))
        try:
            async with asyncio.timeout(timeout):
                return await reply
        except TimeoutError:
            raise Unconfirmed(f"node {node} did not answer") from None

    def _carry(self, node, bulk, action):
        world, receiver = self._world, self._world.running().get(node)

        def arrive():
            if receiver.alive:
                action(receiver.network)

        if receiver and self._process.alive and world.connects(self.name, node):
            after = self._last_arrivals.get((node, bulk), 0.0) + 1e-7
            when = self._last_arrivals[node, bulk] = max(after, world.loop.time() + world.latency_s(self.name, node))
            world.loop.call_at(when, arrive, context=receiver.context)
