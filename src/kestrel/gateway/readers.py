"""A gateway's serving processes, which answer reads of counts.

While none is working, the same code runs on the node's own loop.
"""

from __future__ import annotations

import asyncio
import itertools
import logging
import socket
import time
from functools import partial

from kestrel import limits, resources
from kestrel.cluster.config import Role
from kestrel.gateway.briefing import BRIEF_EVERY_S, Briefing, Report, Setup
from kestrel.gateway.host import Host
from kestrel.gateway.pools import Pool
from kestrel.gateway.supervisor import Supervisor
from kestrel.http.preconditions import Delay
from kestrel.http.server import Server
from kestrel.http.shared import Mover
from kestrel.http.sockets import SocketBatch, usable_descriptors
from kestrel.load.strain import Strain
from kestrel.serving.known import POLLS, STREAMS, KnownPolls
from kestrel.serving.reads import Reads
from kestrel.times import until_tick

STREAMS_EACH = 700
"""A process writes to all its streams at the same moment, so their number sets the last one's delay."""
POLLERS_EACH = 3000
SHARED_CONNECTIONS = 500
"""Polls share the first process with streams, until it has so many connections."""
STREAMS_NICENESS, POLLS_NICENESS = 2, 10
"""Both yield to the node. A starved stream reconnects, which only adds load, so streams go well before polls."""
_CACHE_BYTES = 128 * limits.MIB
_SHEDDING_PER_S = 500
"""Reads that the node answers itself don't yield to events through the scheduler, so it keeps fewer."""
_BRIEFINGS_IN_REVIEW = 20
_STARVED = 0.4
"""A loop that loses more of its time has rivals which need the core, such as its own children."""


class Readers:
    def __init__(self, node: Host, server: Server) -> None:
        self._node, self._server = node, server
        self._reads = Reads(node, _CACHE_BYTES, _SHEDDING_PER_S)
        self._reads.install(server.api)
        self._strain = Strain(resources.runnable_s(), time.monotonic())
        server.polls = KnownPolls(self._reads, SocketBatch(server))
        server.mover = Mover(lambda data: data.startswith((POLLS, STREAMS)), self._send, False, endless=(STREAMS,))
        server.arrivals.is_starved = lambda: node.pulse.meter.recent.lost > _STARVED
        self._tasks: dict[Supervisor, asyncio.Task[None]] = {}
        cores = resources.cores() - (Role.STORE in node.config.roles)
        self._polls_may_part = cores > 1
        self._streaming = Pool(partial(self._start, STREAMS_NICENESS), self._stop, STREAMS_EACH, cores - 1, least=1)
        self._polling = Pool(partial(self._start, POLLS_NICENESS), self._stop, POLLERS_EACH, cores - 1, least=0)
        for source in node.view, node.keyring, node.overload:
            source.on_change(self.brief)

    @property
    def _serving(self) -> list[Supervisor]:
        return self._streaming.processes + self._polling.processes

    @property
    def report(self) -> Report:
        """Of all serving processes."""
        reports = [process.report for process in self._serving]
        return Report(
            connections=sum(report.connections for report in reports),
            streams=sum(report.streams for report in reports),
            requests=sum(report.requests for report in reports),
            cached_bytes=sum(report.cached_bytes for report in reports) + self._reads.cached_bytes,
            samples=[sample for report in reports for sample in report.samples],
        )

    def strain(self) -> float:
        return self._reads.rounds.strain

    def make_room(self) -> None:
        """Events are waiting for the CPU, so readers give way at once."""
        if self.strain() < 1:
            self._reads.rounds.strain = self._strain.saturate()
            self.brief()

    async def run(self) -> None:
        try:
            for count in itertools.count(1):
                await asyncio.sleep(until_tick(BRIEF_EVERY_S))
                self._reads.rounds.strain = self._strain.update(resources.runnable_s(), time.monotonic())
                if count % _BRIEFINGS_IN_REVIEW == 0:
                    for pool in self._streaming, self._polling:
                        pool.stop_unused(time.monotonic())
                    self.brief()
        finally:
            for task in self._tasks.values():
                task.cancel()

    def brief(self) -> None:
        self._reads.rounds.machine = self._node.overload.level
        for process in self._serving:
            process.brief_on_change()

    async def gather_metrics(self) -> None:
        await asyncio.gather(*(process.gather_metrics() for process in self._serving))

    def _start(self, niceness: int) -> Supervisor:
        config, taken = self._node.config, {process.name for process in self._tasks}
        names = (f"{config.name}/serving{number or ''}" for number in itertools.count())
        name = next(name for name in names if name not in taken)
        query_names = {operation: set(each) for operation, each in self._server.api.query_names.items()}
        origin = self._node.view.membership.origin

        def setup() -> Setup:
            level, pem = logging.getLogger().level, self._node.certificates.content if self._node.certificates else None
            return Setup(name, level, query_names, config.tls, config.advertise, niceness, origin, pem)

        process = Supervisor(
            "kestrel.gateway.serving_process", setup, self._briefing, self._server.adopt, self._server.relay
        )
        self._tasks[process] = self._node.spawn(process.run())
        return process

    def _stop(self, process: Supervisor) -> None:
        self._tasks.pop(process).cancel()

    def _briefing(self, process: Supervisor) -> Briefing:
        view, secrets = self._node.view, list(self._node.keyring.secrets.values())
        members = [*filter(None, map(view.directory.known, view.voting())), view.me]
        addresses = {member.name: member.address for member in members}
        takes_polls = process in (self._polling.processes or self._streaming.processes)
        advice = self._server.avoided, self._node.overload.level, takes_polls, self._node.pulse.clock_bounds
        routes, is_stale = list(view.routes.values()), self._node.keyring.is_stale()
        shared = view.settings, routes, addresses, secrets, view.revoked
        probation, strain = self._node.restore_lock.probation, self.strain()
        return Briefing(
            *shared,
            *advice,
            has_old_secrets=is_stale,
            level=view.level,
            strain=strain,
            probation=probation,
            cluster=view.cluster.id,
            ancestors=self._node.restore_lock.source(),
            closed=self._node.restore_lock.closed,
        )

    def _send(self, connection: socket.socket, request: bytes, delay: Delay) -> bool:
        first = self._streaming.processes[0]
        is_shared = not self._polling.processes and (first.connections < SHARED_CONNECTIONS or not self._polls_may_part)
        pool = self._streaming if is_shared or request.startswith(STREAMS) else self._polling
        try:
            process = pool.choose(self._server.arrivals.paces_readers())
        except OSError:
            return False
        return process.connections < usable_descriptors() and process.send(connection, request, delay)
