"""A child of a gateway that answers reads of counts."""

import asyncio
import os
import socket
import sys
import time
from collections.abc import Coroutine
from functools import partial
from typing import Any, TypeVar

from kestrel.cluster.leaders import Leaders
from kestrel.errors import Unreachable
from kestrel.gateway import child
from kestrel.gateway.briefing import Briefing, Report, Setup
from kestrel.gateway.connections import ServingConnection
from kestrel.gateway.grants import GRANTS
from kestrel.gateway.serving_metrics import running_totals
from kestrel.http.api import Api
from kestrel.http.handover import Handover, connect
from kestrel.http.server import Server
from kestrel.http.tokens import Tokens
from kestrel.keyring import Keyring
from kestrel.log.route import Route
from kestrel.net.certificates import Certificates
from kestrel.net.rpc import Network
from kestrel.overload import Level
from kestrel.serving.known import KnownPolls
from kestrel.serving.reads import OWN_PROCESS, Reads

T = TypeVar("T")

NICENESS = 2
"""Where cores are short, saving events comes first."""
_RETURNS_PER_S = 500
"""Each connection that returns costs the node's loop about as much as ten requests."""


class BriefedView:
    """The part of the cluster's shared state that reads need, as the node last told it."""

    def __init__(self, first: Briefing) -> None:
        self.routes: dict[int, Route] = {}
        self.revoked: set[str] = set()
        self._addresses: dict[str, str] = {}
        self.keyring = Keyring()
        self.follow(first)

    def follow(self, briefing: Briefing) -> None:
        self.settings = briefing.settings
        self.keyring.replace(briefing.secrets)
        self._addresses |= briefing.addresses
        self.revoked = self.revoked if briefing.revoked is None else briefing.revoked
        for route in briefing.routes:
            self.learn(route)

    def learn(self, route: Route) -> None:
        if route.partition not in self.routes or self.routes[route.partition].change < route.change:
            self.routes[route.partition] = route

    async def resolve(self, name: str) -> str:
        if name not in self._addresses:
            raise Unreachable(f"the address of node {name} is unknown")
        return self._addresses[name]


class ServingProcess:
    def __init__(self, setup: Setup, first: Briefing, end: socket.socket, tasks: asyncio.TaskGroup) -> None:
        self._tasks = tasks
        self.view = BriefedView(first)
        certificates = setup.tls and Certificates(setup.tls, setup.host)
        self.network = Network(setup.name, self.view.keyring, self.view.resolve, certificates)
        self.leaders = Leaders(self.view, self.network)
        api = Api()
        api.tokens, api.revoked, api.query_names = (
            Tokens(self.view.keyring),
            lambda: self.view.revoked,
            setup.query_names,
        )
        api.grants = GRANTS
        self._reads, self._known, self._server = Reads(self, OWN_PROCESS), KnownPolls(), Server(api)
        self._reads.install(api)
        self._server.forgetters.append(self._known.clear)
        self.view.keyring.on_change(self._server.review_tokens)
        self._server.half_closes = setup.tls is None
        self._handover, self._division = Handover(end, self._adopt), first.division
        if certificates:
            self.spawn(certificates.run())
        self.spawn(self._server.run())

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self._tasks.create_task(work)

    def follow(self, briefing: Briefing) -> Report:
        self.view.follow(briefing)
        server = self._server
        server.avoid(briefing.avoided)
        self._reads.pace.stride = 3 if briefing.overload >= Level.READS else 1
        if briefing.revoked is not None:
            server.enforce_revocations()
        if briefing.division != self._division:
            self._division = briefing.division
            self.spawn(self._return_connections())
        samples = running_totals() if briefing.with_metrics else []
        held = len(server.connections), server.streams, len(server.tasks), self._reads.cached_bytes
        return Report(time.process_time(), self._handover.adopted, *held, samples)

    def _adopt(self, client: socket.socket, first: bytes) -> None:
        send = self._handover.send
        self.spawn(connect(client, partial(ServingConnection, self._server, self._reads, self._known, send, first)))

    async def _return_connections(self) -> None:
        polling = [connection for connection in self._server.connections if connection.out.stream_token is None]
        for count, connection in enumerate(polling, 1):
            if isinstance(connection, ServingConnection):
                connection.send_back()
            if count % (_RETURNS_PER_S // 10) == 0:
                await asyncio.sleep(0.1)


if __name__ == "__main__":
    os.nice(NICENESS)
    child.run(ServingProcess, *sys.argv[1:])
