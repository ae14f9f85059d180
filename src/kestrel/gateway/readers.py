"""A gateway's child processes: those that answer reads of counts, and with TLS those that decrypt connections.

While none of a kind is working, the same code runs on the node's own loop.
"""

from __future__ import annotations

import asyncio
import itertools
import logging
import re
import socket
import time
from functools import partial
from urllib.parse import unquote_plus

from kestrel import resources
from kestrel.cluster.config import Role
from kestrel.gateway.briefing import Briefing, Report, Setup
from kestrel.gateway.connections import Encrypted, NodeConnection
from kestrel.gateway.host import Host
from kestrel.gateway.idle import IdleCores
from kestrel.gateway.pools import SESSIONS_EACH, Pool, ServingPool
from kestrel.gateway.supervisor import Supervisor
from kestrel.http.handover import connect
from kestrel.http.relay import Relay
from kestrel.http.server import Server
from kestrel.serving.known import KnownPolls
from kestrel.serving.reads import BESIDE_INGEST, STREAM, Reads
from kestrel.times import until_tick

_REVIEW_S = 1.0
_STREAM = f"GET {STREAM}".encode()
_find_advertiser = re.compile(rb"[^\r]*?[?&]advertiser=([^& ]*)").match


class Readers:
    def __init__(self, node: Host, server: Server) -> None:
        self._node, self._server = node, server
        self._reads, self._known = Reads(node, BESIDE_INGEST), KnownPolls()
        self._reads.install(server.api)
        server.new_connection = self._connection
        server.forgetters.append(self._known.clear)
        self._tasks: dict[Supervisor, asyncio.Task[None]] = {}
        self._names: dict[Supervisor, str] = {}
        self._strangers = itertools.count()
        cores = resources.cores() - (Role.STORE in node.config.roles)
        self._serving = ServingPool(partial(self._start, "serving"), self._stop, cores)
        self._relays: Pool[Supervisor] | None = None
        if server.tls is not None:
            self._own_relay = Relay(server.tls, self._take_plain)
            self._relays = Pool(partial(self._start, "relay"), self._stop, cores)
            server.tls, server.new_connection = None, partial(Encrypted, self._relay)
        node.view.on_change(self.brief)
        node.keyring.on_change(self.brief)
        node.overload.on_change(self.brief)

    @property
    def report(self) -> Report:
        """Of all serving processes."""
        reports = [process.report for process in self._serving.processes]
        return Report(
            connections=sum(report.connections for report in reports),
            streams=sum(report.streams for report in reports),
            requests=sum(report.requests for report in reports),
            cached_bytes=sum(report.cached_bytes for report in reports) + self._reads.cached_bytes,
            samples=[sample for report in reports for sample in report.samples],
        )

    async def run(self) -> None:
        idle = IdleCores()
        relaying = [self._node.spawn(self._own_relay.run())] if self._relays else []
        try:
            while True:
                await asyncio.sleep(until_tick(_REVIEW_S))
                now = time.monotonic()
                self._serving.review(now, idle.since_last)
                if self._relays:
                    self._relays.stop_unused(now)
        finally:
            for task in *relaying, *self._tasks.values():
                task.cancel()

    def brief(self) -> None:
        for process in self._serving.processes:
            process.brief_on_change()

    async def gather_metrics(self) -> None:
        await asyncio.gather(*(process.gather_metrics() for process in self._serving.processes))

    def _start(self, kind: str) -> Supervisor:
        config, taken = self._node.config, set(self._names.values())
        names = (f"{config.name}/{kind}{number or ''}" for number in itertools.count())
        name = next(name for name in names if name not in taken)
        query_names = {operation: set(each) for operation, each in self._server.api.query_names.items()}
        setup = Setup(name, logging.getLogger().level, query_names, config.tls, config.advertise)
        briefing = self._briefing if kind == "serving" else self._blank_briefing
        process = Supervisor(f"kestrel.gateway.{kind}_process", setup, briefing, self._adopt)
        self._names[process], self._tasks[process] = name, self._node.spawn(process.run())
        return process

    def _stop(self, process: Supervisor) -> None:
        del self._names[process]
        self._tasks.pop(process).cancel()

    def _briefing(self) -> Briefing:
        view, secrets = self._node.view, list(self._node.keyring.secrets.values())
        members = [*filter(None, map(view.directory.known, view.voting())), view.me]
        addresses = {member.name: member.address for member in members}
        advice = self._server.avoided, self._node.overload.level, self._serving.division
        return Briefing(view.settings, list(view.routes.values()), addresses, secrets, view.revoked, *advice)

    def _blank_briefing(self) -> Briefing:
        return Briefing(self._node.view.settings, [], {}, [], None)

    def _connection(self, first: bytes = b"") -> NodeConnection:
        return NodeConnection(self._server, self._reads, self._known, self._send, first)

    def _adopt(self, client: socket.socket, first: bytes) -> None:
        if self._relays and client.family != socket.AF_UNIX:
            self._own_relay.add(client)
        else:
            self._node.spawn(connect(client, partial(self._connection, first)))

    def _take_plain(self, inner: socket.socket) -> bool:
        self._adopt(inner.dup(), b"")
        return True

    def _relay(self, client: socket.socket) -> None:
        if self._relays and self._relays.with_room(SESSIONS_EACH).send(client):
            client.close()
        else:
            self._own_relay.add(client)

    def _send(self, transport: asyncio.Transport, data: bytes) -> bool:
        if data.startswith(_STREAM):
            process = self._serving.for_stream()
        else:
            named = _find_advertiser(data)
            advertiser = unquote_plus(named[1].decode("latin-1")) if named else str(next(self._strangers))
            process = self._serving.for_poll(advertiser, self._node.view.settings.partitions)
        if sent := process.send(transport.get_extra_info("socket"), data):
            transport.abort()
        return sent
