"""A child of a gateway that answers reads of counts."""

import asyncio
import socket
import sys
import time
from collections.abc import Coroutine
from typing import Any, TypeVar

from kestrel import limits
from kestrel.cluster import agencies
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.membership import AskObjection
from kestrel.errors import Overloaded, Unavailable, Unreachable
from kestrel.gateway import child
from kestrel.gateway.briefing import TRUSTED_S, Briefing, Report, Setup
from kestrel.gateway.grants import GRANTS
from kestrel.gateway.serving_metrics import running_totals
from kestrel.http.api import Api, Endpoint
from kestrel.http.handover import Handover
from kestrel.http.outbox import Outbox
from kestrel.http.server import Server
from kestrel.http.shared import Mover
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Tokens
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.stated_clocks import StatedClocks
from kestrel.keyring import Keyring
from kestrel.log.route import Route
from kestrel.net.admission import Origin
from kestrel.net.certificates import Certificates
from kestrel.net.connection import HANDSHAKE_S
from kestrel.net.rpc import Network
from kestrel.serving.known import POLLS, RECEIPTS, STREAMS, KnownPolls, reader_of
from kestrel.serving.reads import Reads
from kestrel.timeline.stripes import is_stripe

T = TypeVar("T")

_GRACE_S = 0.05
_CACHE_BYTES = 256 * limits.MIB


class BriefedView:
    """The part of the cluster's shared state that reads need, as the node last told it."""

    def __init__(self, first: Briefing) -> None:
        self.routes: dict[int, Route] = {}
        self.revoked: set[str] = set()
        self._addresses: dict[str, str] = {}
        self.keyring = Keyring()
        self.follow(first)

    def follow(self, briefing: Briefing) -> None:
        self.settings, self.clock_bounds, self.level = briefing.settings, briefing.clock_bounds, briefing.level
        self.keyring.is_stale = lambda: briefing.has_old_secrets
        self.keyring.replace(briefing.secrets)
        self.probation, self.ancestors, self.closed = briefing.probation, briefing.ancestors, briefing.closed
        self._addresses |= briefing.addresses
        self.revoked = self.revoked if briefing.revoked is None else briefing.revoked
        for ended in filter(is_stripe, self.routes.keys() - {route.partition for route in briefing.routes}):
            del self.routes[ended]
        for route in briefing.routes:
            self.learn(route)

    def learn(self, route: Route) -> None:
        if route.partition not in self.routes or route.replaces(self.routes[route.partition]):
            self.routes[route.partition] = route

    async def resolve(self, name: str) -> str:
        if name not in self._addresses:
            raise Unreachable(f"the address of node {name} is unknown")
        return self._addresses[name]


class ServingProcess:
    def __init__(
        self, setup: Setup, first: Briefing, end: socket.socket, channel: socket.socket, tasks: asyncio.TaskGroup
    ) -> None:
        self._tasks = tasks
        self.origin, self.view = setup.origin, BriefedView(first)
        certificates = setup.tls and Certificates(setup.tls, setup.host, setup.pem)
        self.network = Network(setup.name, self.view.keyring, self.view.resolve, certificates, self)
        self.leaders = Leaders(self.view, self.network)
        api = Api()
        api.tokens, api.revoked, api.query_names = (
            Tokens(self.view.keyring),
            lambda: self.view.revoked,
            setup.query_names,
        )
        api.grants, api.clock_bounds = GRANTS, lambda: self.view.clock_bounds
        api.probation, api.read_clients = lambda: self.view.probation, self._read_clients
        api.guards.append(self._refuse_receipts_while_closed)
        self._reads, self._server = Reads(self, _CACHE_BYTES), Server(api)
        self._reads.install(api)
        Receipts(self.view.keyring, self.leaders, first.cluster, lambda: self.view.ancestors).install(api)
        stated_clocks = StatedClocks(self.view, self.network)
        api.note_date = stated_clocks.note_any_client
        self._handover = Handover(end, self._server.adopt)
        self._polls = KnownPolls(self._reads, SocketBatch(self._server))
        self._answered = POLLS, STREAMS, RECEIPTS
        server = self._server
        server.polls, server.is_relayed = self._polls, setup.tls is not None
        server.outbox = Outbox(channel) if server.is_relayed else None
        server.mover = Mover(lambda data: not data.startswith(self._answered), self._handover.send, only_reads=True)
        server.reader_of = reader_of
        self.view.keyring.on_change(server.review_tokens)
        if certificates:
            self.spawn(certificates.run())
        self.spawn(server.run())
        self.spawn(self._watch_node())
        self.spawn(stated_clocks.run())

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        return self._tasks.create_task(work)

    async def objection(self, peer: Origin) -> str:
        """As the network's `Admission`. Only the node can ask the metadata store."""
        if peer == self.origin:
            return ""
        if peer.node == self.origin.node:
            return f"another process has taken the address of node {peer.node}"
        try:
            return await self.network.call(self.origin.node, AskObjection(peer), str, HANDSHAKE_S)
        except (Unavailable, Overloaded) as error:
            return f"node {peer.node} can't be checked: {error}"

    def _refuse_receipts_while_closed(self, endpoint: Endpoint) -> None:
        """As the node does during a restore. Reads of counts are refused by their leader."""
        if self.view.closed and endpoint.path.startswith("/v1/receipts/"):
            raise Unavailable(self.view.closed)

    async def _read_clients(self, token_id: str) -> agencies.Clients:
        asked = agencies.AskClients(token_id)
        return agencies.required(await self.network.call(self.origin.node, asked, agencies.Clients, TRUSTED_S))

    def follow(self, briefing: Briefing) -> Report:
        self.view.follow(briefing)
        server = self._server
        server.informed_until = time.monotonic() + TRUSTED_S
        server.avoid(briefing.avoided)
        self._reads.rounds.machine, self._reads.rounds.strain = briefing.overload, briefing.strain
        server.enforce_revocations()
        self._answered = (POLLS if briefing.takes_polls else STREAMS), STREAMS, RECEIPTS
        if not briefing.takes_polls:
            self._polls.keep(lambda _: False)
        samples = running_totals() if briefing.with_metrics else []
        held = len(server.connections), server.streams, len(server.tasks), self._reads.cached_bytes
        return Report(self._handover.adopted, *held, samples)

    async def _watch_node(self) -> None:
        while True:
            # The last wait lets a briefing be read that came while this process was kept from running.
            await asyncio.sleep(max(self._server.informed_until - time.monotonic() - _GRACE_S, 0))
            await asyncio.sleep(_GRACE_S)
            if time.monotonic() > self._server.informed_until:
                self._reads.end_streams(Unavailable("this gateway's node has stopped answering; use another"))


if __name__ == "__main__":
    child.run(ServingProcess, *sys.argv[1:])
