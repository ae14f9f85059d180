"""Puts a node's HTTP front together."""

from __future__ import annotations

import asyncio
import contextlib
import os
import shutil
import time
from collections.abc import Iterator
from itertools import starmap

from prometheus_client import CONTENT_TYPE_PLAIN_0_0_4, Metric, generate_latest

from kestrel import resources
from kestrel.cluster import agencies
from kestrel.cluster.changes import added_types
from kestrel.cluster.config import Role
from kestrel.configure import types
from kestrel.errors import Conflict, Unavailable
from kestrel.gateway import issuing, openapi, retiring
from kestrel.gateway.balance import Balance
from kestrel.gateway.briefing import Report
from kestrel.gateway.gauges import from_report, reading
from kestrel.gateway.grants import GRANTS
from kestrel.gateway.host import Host
from kestrel.gateway.reach import Reach
from kestrel.gateway.readers import Readers
from kestrel.gateway.readings import readings
from kestrel.gateway.serving_metrics import with_totals
from kestrel.http.api import Access, Api
from kestrel.http.messages import Request, Response, json_response, problem
from kestrel.http.server import Server
from kestrel.http.sockets import SocketBatch
from kestrel.http.tokens import Tokens
from kestrel.ingest.acknowledged import Acknowledged
from kestrel.ingest.answers import Context
from kestrel.ingest.endpoint import Ingest
from kestrel.ingest.marks import CHECK_BYTES, Marks
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.spreading import Spreading
from kestrel.ingest.stated_clocks import StatedClocks
from kestrel.ingest.types import ClusterTypes
from kestrel.load.overload import Level
from kestrel.partition.saving import ANSWER_S, AskCanSave

_LIVE = json_response({"live": True})
_READY = json_response({"ready": True})


async def serve(node: Host) -> None:
    """Serves `node.api` until cancelled. A node without the gateway role serves only its health and metrics."""
    await Front(node).run()


class Front:
    def __init__(self, node: Host) -> None:
        self._node = node
        api = node.api or Api()
        self.server = Server(api, node.certificates.server_context() if node.certificates else None)
        self.server.is_overloaded = self._is_overloaded
        self._ingest: Ingest | None = None
        self._readers: Readers | None = None
        self._acknowledged = Acknowledged(node.view, node.leaders, node.control.troubles)
        self._types = ClusterTypes(node.view, node.network)
        types.install(node, self._types)
        self._reach, self._stated_clocks = Reach(node.network), StatedClocks(node.view, node.network)
        api.query_names = openapi.QUERY_NAMES
        api.route("GET", "/livez", _liveness, Access.PUBLIC, probe=lambda: _LIVE)
        api.route("GET", "/healthz", self._health, Access.PUBLIC)
        api.route("GET", "/readyz", self._readiness, Access.PUBLIC, probe=self._known_readiness)
        api.route("GET", "/metrics", self._metrics, Access.PUBLIC)
        if node.api is None:
            return
        view = node.view
        api.tokens, api.revoked = Tokens(node.keyring), lambda: view.revoked
        api.grants, api.clock_bounds = GRANTS, lambda: node.pulse.clock_bounds
        api.probation = lambda: node.restore_lock.probation
        view.on_change(self.server.enforce_revocations)
        node.keyring.on_change(self.server.review_tokens)
        issuing.install(api, api.tokens, view)
        node.network.handle(agencies.AskClients, lambda asked: agencies.find(view, asked.token))
        retiring.install(api, node.keyring, view, lambda: node.control.status(all_nodes=True))
        self._readers = Readers(node, self.server)
        receipts = Receipts(node.keyring, node.leaders, view.cluster.id, node.restore_lock.source)
        api.note_date = self._stated_clocks.note_any_client
        self._marks = Marks(node.keyring, node.leaders, view, node.restore_lock)
        notes, server = (self._acknowledged.note, self._stated_clocks.note), self.server
        context = Context(view.settings, receipts.issue, node.rejections, *notes, lambda: added_types(view))
        spreading = Spreading(view, node.leaders)
        context = context._replace(
            cluster=view.cluster.id,
            issue_mark=self._marks.issue,
            logs=spreading.logs,
            take_refused=spreading.take_refused,
            note_offer=node.efforts.note_offer,
            read_types=self._types.read,
        )
        self._ingest = Ingest(
            node,
            context,
            SocketBatch(server),
            lambda: len(server.connections) - server.streams,
            trip_s=self._longest_trip_s,
            waited_s=resources.waited_s,
        )
        spreading.serve(self._ingest)
        self._ingest.strain, self._ingest.on_backlog = self._readers.strain, self._readers.make_room
        server.arrivals.saving_s = self._saving_s
        api.route_direct("POST", "/v1/events", self._ingest, Access.INGEST)
        receipts.install(api)
        api.route("POST", "/v1/marks", self._marks.check, Access.INGEST, only_reads=True, body_bytes=CHECK_BYTES)
        api.route("GET", "/v1/dedup-window", self._dedup_window, Access.INGEST)
        api.route("GET", "/openapi.json", self._describe, Access.PUBLIC)
        node.pulse.on_change(self._advise_clients)

    async def run(self) -> None:
        config = self._node.config
        if self._ingest is not None:
            await self._node.pulse.hear_clocks()  # Tokens expire by them.
        if self._readers is not None:
            self._readers.brief()
        try:
            await self.server.listener.listen(config.host, config.port)
        except OSError as error:
            cause = os.strerror(error.errno) if error.errno and error.errno > 0 else error
            raise Conflict(f"can't listen on {config.host}:{config.port} ({cause}); choose another --port") from None
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self.server.run())
            if self._ingest is not None:
                tasks.create_task(self._ingest.run())
                tasks.create_task(self._node.rejections.run())
                tasks.create_task(self._acknowledged.run())
                tasks.create_task(self._types.run())
                tasks.create_task(self._marks.run())
                tasks.create_task(self._stated_clocks.run())
                balance = Balance(self._node.network, self._peers, self.server, self._leads, self._node.pulse)
                tasks.create_task(balance.run())
            if self._readers is not None:
                tasks.create_task(self._readers.run())

    def _is_overloaded(self) -> bool:
        overload, is_refusing = self._node.overload, self._ingest and self._ingest.bulk.is_overloaded(time.monotonic())
        return overload.standing or overload.level >= Level.READS or bool(is_refusing)

    def _saving_s(self) -> float:
        is_overloaded = self._node.overload.standing or self._node.overload.level > Level.NONE
        return self._ingest.saving_s() if self._ingest and is_overloaded else 0.0

    def _longest_trip_s(self) -> float:
        view = self._node.view
        return max(map(view.trip_s, {route.leader for route in view.routes.values() if route.leader}), default=0.0)

    def _leads(self) -> bool:
        return any(partition.leading for partition in self._node.partitions.values())

    def _peers(self) -> list[str]:
        """The gateways that hold replicas too. Only those differ much in their work."""
        return [name for name, member in self._node.view.directory.watched.items() if Role.GATEWAY in member.roles]

    def collect(self) -> Iterator[Metric]:
        node, server = self._node, self.server
        serving = self._readers.report if self._readers else Report()
        yield from with_totals(serving.samples)
        yield from from_report(node.report(), node.view.layouts)
        yield from starmap(reading, readings(node))
        with contextlib.suppress(OSError):
            disk = shutil.disk_usage(node.config.dir)
            yield reading("node_disk_free_bytes", "Free space on the disk of the node's folder.", disk.free)
            yield reading("node_disk_size_bytes", "The size of that disk.", disk.total)
        yield reading("partitions", "The partitions that the cluster has.", node.view.settings.partitions)
        yield reading("metadata_usable", "1 while the metadata store works and is current.", not node.view.meta.problem)
        silent = len(node.view.meta.quorum.failures)
        yield reading("metadata_silent_members", "etcd members that don't answer. Only the coordinator asks.", silent)
        yield reading("http_connections", "Open connections.", len(server.connections) + serving.connections)
        yield reading("http_streams", "Open streams of counts.", server.streams + serving.streams)
        running = len(server.tasks) + serving.requests
        yield reading("http_running_requests", "Requests being worked on, ingest apart.", running)
        yield reading("read_cache_bytes", "Windows held in memory for readers.", serving.cached_bytes)
        yield reading("http_incoming_bytes", "Request bodies being received.", server.incoming_bytes)
        pace = node.pulse.meter.recent
        yield reading(
            "event_loop_busy_ratio", "The share of the time in which the node's loop has just run.", pace.busy
        )
        yield reading("event_loop_lost_ratio", "The share in which it had work, and was not running.", pace.lost)
        yield reading("event_loop_wait_seconds", "How long a message has just waited for it.", pace.wait_s)
        queued_bytes = self._ingest.dispatcher.queued_bytes if self._ingest else 0
        yield reading("ingest_queued_bytes", "Events that wait for a leader.", queued_bytes)
        yield reading(
            "overload_level", "What is shed: 1 background work, 2 reads too, 3 events too.", node.overload.level
        )

    def _advise_clients(self) -> None:
        pulse = self._node.pulse
        if self._ingest is not None:
            self._ingest.dispatcher.cut_off = pulse.cut_off
        self.server.avoid(pulse.delays_clients or pulse.cut_off)
        if self._readers is not None:
            self._readers.brief()

    async def _health(self, request: Request) -> Response:
        node = self._node
        if node.ready and (obstacle := await node.network.call(node.config.name, AskCanSave(), str, ANSWER_S)):
            raise Unavailable(f"this node can't save events: {obstacle}")
        if not node.ready:
            raise Unavailable("this node is still rejoining or catching up; /v1/status says what it waits for")
        if missing := node.files.holdings.missing:
            raise Unavailable(f"this node lacks {missing:,} of its files; /v1/status says whether they can be fetched")
        return _READY

    async def _readiness(self, request: Request) -> Response:
        """It leaves out what all gateways share, since a balancer that drops them all helps nobody."""
        if response := self._known_readiness():
            return response
        if not await self._reach.any_of(self._node.view.routes):
            raise Unavailable("this gateway can't reach the replicas of any partition")
        return _READY

    def _known_readiness(self) -> Response | None:
        node = self._node
        if node.api is None:
            return problem(Unavailable("this node lacks the gateway role"))
        if node.control.leaving:
            return problem(Unavailable("this node is stopping"))
        if node.pulse.delays_clients:
            return problem(Unavailable(f"this gateway's machine has a slow {node.pulse.slow}; use another"))
        return _READY if any(partition.caught_up for partition in node.partitions.values()) else None

    async def _dedup_window(self, request: Request) -> Response:
        return json_response({"milliseconds": self._node.view.settings.dedup_window_ms})

    async def _metrics(self, request: Request) -> Response:
        if self._readers is not None:
            await self._readers.gather_metrics()
        return Response(generate_latest(self), content_type=CONTENT_TYPE_PLAIN_0_0_4)

    async def _describe(self, request: Request) -> Response:
        return json_response(openapi.describe(self.server.api.endpoints))


async def _liveness(request: Request) -> Response:
    return _LIVE
