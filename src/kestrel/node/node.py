"""Puts a node together, and owns its tasks."""

import asyncio
import contextlib
import logging
import os
import signal
import time
from collections.abc import Awaitable, Callable, Coroutine
from concurrent.futures import Executor
from functools import partial
from typing import Any, TypeVar

import numpy.ma  # noqa: F401  # Arrow would import it while applying an entry, when no descriptor may be left.

from kestrel import dashboard, levels, limits
from kestrel.archive.lists import read_list
from kestrel.audit import endpoint as audit
from kestrel.audit import rawlog
from kestrel.audit.spotcheck import SpotChecks
from kestrel.backup import service as backup
from kestrel.billing import advertisers, filing
from kestrel.billing import endpoints as invoices
from kestrel.billing import leader as books
from kestrel.breakdown import endpoint as breakdown
from kestrel.callbacks import fail_on_callback_errors
from kestrel.changes import endpoint as changes
from kestrel.cluster import identity
from kestrel.cluster.config import NodeConfig, Role
from kestrel.cluster.leaders import Leaders
from kestrel.cluster.recovery import require_known_terms
from kestrel.cluster.reports import NodeReport
from kestrel.cluster.restore import RestoreLock
from kestrel.cluster.rotation import SecretKeeper
from kestrel.cluster.view import ClusterView
from kestrel.configure import endpoint as configure
from kestrel.configure import leader as configuring
from kestrel.control import api as control_api
from kestrel.control import upgrade
from kestrel.control.agent import Control, run_control
from kestrel.control.effort import IDLE, LEAST_FREE, Efforts, FreeCores, Saturation, Usage
from kestrel.control.escapes import Escapes
from kestrel.control.pulse import Pulse
from kestrel.counting.lists import read_lists_with
from kestrel.epochs import endpoints as epochs
from kestrel.epochs import recounting, staging
from kestrel.errors import Unavailable
from kestrel.files import ownership
from kestrel.files.files import Files
from kestrel.gateway import service
from kestrel.http.api import Api
from kestrel.huge_pages import gather_while_busy
from kestrel.ingest.rejections import Rejections
from kestrel.load.overload import Overload
from kestrel.log.messages import Fitness
from kestrel.log.timing import Now
from kestrel.net.certificates import Certificates
from kestrel.net.rpc import Network
from kestrel.node import duties, log_rereading, other_clocks, relations, upgrading, warming
from kestrel.node.opening import open_log
from kestrel.node.probes import answering_probes
from kestrel.node.report import describe, work_of
from kestrel.partition.home import Home
from kestrel.partition.replication import Replication, require_leading
from kestrel.partition.scrub import scrub_logs
from kestrel.partition.shard import Shard
from kestrel.python import Threads
from kestrel.serving import direct, publish, source
from kestrel.serving.overall import replica as overall
from kestrel.slowpath import loss_api
from kestrel.sources import endpoint as sources
from kestrel.storage.wal import Wal
from kestrel.storage.wal.carrying import Carrier
from kestrel.stripes import ending
from kestrel.stripes import service as stripes
from kestrel.stripes.loading import keep_worker_ready
from kestrel.stripes.merging import keep_merged
from kestrel.times import until_tick
from kestrel.troubles import Troubles
from kestrel.workers.memory import release_now_and_then
from kestrel.workers.pacer import Pacer
from kestrel.workers.pool import Workers
from kestrel.workers.shedding import MemoryGuard

logger = logging.getLogger(__name__)
T = TypeVar("T")

UNSYNCED_BYTES = 256 * limits.MIB
SLOW_SYNC_S = 2.0
WENT_BACK_S = 1.0
LONGEST_STOP_S, LONGEST_STOP_ON_ERROR_S = 30, 3
"""Stopping can hang when memory has run out. SIGALRM then ends the process, so that its supervisor restarts it."""
RECOVERY_S = 30.0
"""A node counts as ailing for this long after trouble, so that leadership doesn't swing back and forth."""
_MOST_REFUSALS = 3


class Node:
    def __init__(
        self, config: NodeConfig, view: ClusterView, wal: Wal, certificates: Certificates | None = None
    ) -> None:
        self.config = config
        self.name = config.name
        self.place = identity.place(config)
        self.view = view
        self._monotonic = time.monotonic()
        self.failure: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        """An unexpected error outside the duties ends the node: a restart is safe, and a half-working node is not."""
        self._tasks: set[asyncio.Task[Any]] = set()
        self._troubles = Troubles(self.name)
        self.full = ""
        """Why this node takes no events at all, if so."""
        self._ailing_until = 0.0
        self.judging: Executor | None = None
        self.restore_lock = RestoreLock(view)
        self._secrets = SecretKeeper(config, view)
        self.keyring, self.certificates = self._secrets.keyring, certificates
        self.network = Network(config.name, self.keyring, view.resolve, certificates, view.membership)
        view.membership.install(self.network)
        self.overload, self.efforts, self._free_cores = Overload(), Efforts(), FreeCores()
        self.replication = Replication(self)
        self.partitions, self.homes = self.replication.partitions, self.replication.homes
        self.wal, wal.on_synced = wal, self.replication.wake_all
        self.leaders = Leaders(view, self.network)
        self.pacer = Pacer(self, config.pacing)
        self.files = Files(self)
        ownership.install(self.network, config)
        read_lists_with(partial(read_list, self.files.store))
        self.workers = Workers(self)
        self._memory = MemoryGuard(self.workers)
        self.control = Control(self)
        self.pulse = Pulse(view, self.network, lambda: self.wal.sync_seconds if self.partitions else None)
        self.pulse.on_change(self.replication.poll_all)
        self.pulse.on_pace, self._escapes = self._tell_pace, Escapes(view, self.pulse, self.efforts)
        self.rejections = Rejections(config.dir / "rejections.json")
        self.api = Api() if Role.GATEWAY in config.roles else None
        loss_api.install(
            self.network, self.api, self.leaders, view.settings.partitions, self.leading, self.files.search
        )
        self._spot_checks = SpotChecks(self.name, self.partitions, partial(self.workers.run, "audit"))
        for area in source, direct, publish, rawlog, audit, advertisers, sources, books, configure, configuring:
            area.install(self)
        if self.api is not None:
            invoices.install(self, self.api)
        for area in overall, breakdown, changes, epochs, staging, control_api, upgrade, dashboard, backup, stripes:
            area.install(self)

    @property
    def ready(self) -> bool:
        """This node is a caught-up voter wherever a route names it, and every leader has said what it holds."""
        routes = self.view.open_routes().values()
        if len(routes) < self.view.settings.partitions or not self.files.holdings.known:
            return False
        held = [self.partitions.get(route.partition) for route in routes if self.name in route.nodes]
        return all(route.leader for route in routes) and all(partition and partition.caught_up for partition in held)

    @property
    def fitness(self) -> Fitness:
        if self.full:
            return Fitness.FULL
        is_ailing = self.pulse.is_ailing or self._monotonic < self._ailing_until or self.control.is_cut_from_store
        return Fitness.AILING if is_ailing else Fitness.FIT

    @property
    def closed(self) -> str:
        return self.restore_lock.closed

    def now(self) -> Now:
        monotonic = time.monotonic()
        if monotonic < self._monotonic - WENT_BACK_S:
            self.fail(Unavailable("this machine's monotonic clock has gone back, so the node's timers are void"))
        self._monotonic = monotonic
        asleep = time.clock_gettime(time.CLOCK_BOOTTIME) - monotonic
        return Now(monotonic, time.time_ns() // 1_000_000, asleep, self.config.trusted_ms)

    def leading(self, number: int) -> Home:
        return require_leading(self.name, number, self.homes.get(number))

    async def lead(self, partition: Shard) -> None:
        await duties.lead(self, partition)

    async def recount(self, partition: Home, epoch: int) -> None:
        await recounting.recount(self, partition, epoch)

    async def warm_up(self, partition: Shard) -> None:
        await warming.warm_up(self, partition)

    def report(self) -> NodeReport:
        efforts, now = self.efforts, time.monotonic()
        if efforts.is_due(now):
            work = {number: work_of(each) for number, each in self.partitions.items()}
            efforts.update(Usage.measure(self.workers.cpu_s("step"), self.network.counters.messages_received), work)
        partitions = tuple(
            describe(each, self.files.shortfall(number), self.files.offload(number), efforts.of_logs.get(number, IDLE))
            for number, each in self.partitions.items()
        )
        alarms = tuple(filter(None, (self.full, self._spot_checks.alarm, self.closed)))
        alarms += tuple(filter(None, (self._secrets.alarm, self.certificates.alarm if self.certificates else "")))
        alarms += (
            *self._troubles.describe(),
            *self.control.troubles.describe(),
            *self.network.refusals[:_MOST_REFUSALS],
        )
        return NodeReport(
            ready=self.ready,
            missing_files=self.files.holdings.missing,
            partitions=partitions,
            archive=self.config.archive if Role.STORE in self.config.roles else None,
            slow=self.pulse.slow_for_status(now) or "",
            alarms=alarms,
            secrets=tuple(self.keyring.secrets),
            other_releases=self.network.other_releases,
            release=levels.RELEASE,
            has_room=self._free_cores.share(now) >= LEAST_FREE,
            refused_bytes_per_s=efforts.refused,
            level=min([self.view.level, *(each.timeline.level for each in self.partitions.values() if each.leading)]),
        )

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._ended)
        return task

    def fail(self, error: BaseException) -> None:
        if not self.failure.done():
            self.failure.set_exception(error)

    async def start(self) -> None:
        log_rereading.install(self)
        other_clocks.install(self)
        await self.network.start(self.config.host, self.config.peer_port)
        self.view.on_change(self.files.holdings.enrolment.wake)
        upkeep: dict[str, Callable[[], Awaitable[None]]] = {
            "enrolment": self.files.holdings.enrolment.run,
            "care of files": self.files.run,
            "log scrub": partial(scrub_logs, self),
            "emptying old log files": Carrier(self.wal).run,
            ending.DUTY: partial(ending.run, self, self._troubles),
            "filing invoices": partial(filing.run, self),
            "sampling": self._spot_checks.run,
            "asking for the senders' time": partial(other_clocks.ask_senders, self),
            "asking for etcd's time": partial(other_clocks.ask_store, self),
            upgrading.DUTY: partial(upgrading.shut_out_previous_release, self),
            "releasing memory": release_now_and_then,
            "gathering huge pages": gather_while_busy,
            "watching memory": self._memory.run,
        }
        for name, duty in upkeep.items():
            self.spawn(self._troubles.keep_running(name, duty))
        for work in self.view.run(), self.replication.run(), self.pacer.run(), self.pulse.run(), self._watch_health():
            self.spawn(work)
        self.spawn(self.view.membership.keep_name(lambda: bool(self.network.refusals)))
        self.spawn(keep_merged(self))
        self.spawn(keep_worker_ready(self))
        for work in self._secrets.run(), self.workers.retire(), run_control(self), service.serve(self):
            self.spawn(work)

    async def stop(self) -> None:
        while self._tasks:
            for task in self._tasks:
                task.cancel()
            await asyncio.wait(self._tasks, timeout=0.1)
        await self.network.close()
        self.wal.close()

    def _ended(self, task: asyncio.Task[Any]) -> None:
        self._tasks.discard(task)
        if not task.cancelled() and (error := task.exception()):
            self.fail(error)

    def _tell_pace(self) -> None:
        replicas = {number: each.replica for number, each in self.partitions.items()}
        if self._escapes.review(replicas, time.monotonic(), self.control.leaving):
            self.replication.poll_all()

    async def _watch_health(self) -> None:
        saturation = Saturation(len(os.sched_getaffinity(0)))
        while True:
            self.full, now = self._shortage(), time.monotonic()
            cores = self._free_cores
            is_saturated = saturation.observe(cores.share(now), self.pulse.meter.recent.busy, now, cores.stolen)
            for partition in self.partitions.values():
                partition.replica.saturated = is_saturated
            if self.full or self.wal.sync_seconds > SLOW_SYNC_S:
                self._ailing_until = now + RECOVERY_S
            for partition in self.partitions.values() if self.control.is_cut_from_store else ():
                if partition.leading:
                    partition.avoid_leading(f"its leader, {self.name}, can't reach the metadata store", 1.0)
            self.wal.delete_remains()
            await asyncio.sleep(until_tick(0.25))

    def _shortage(self) -> str:
        if self.wal.full:
            return f"disk: {self.name} is nearly full"
        if obstacle := self.wal.obstacle:
            return f"disk: {self.name} can't write its log ({obstacle})"
        if self.wal.unsynced_bytes > UNSYNCED_BYTES:
            return f"disk: {self.name} is not keeping up"
        if self._memory.is_short:
            return f"memory: {self.name} has no room for more ids"
        return ""


async def run_node(config: NodeConfig) -> None:
    """Runs until it is cancelled, or until something fails that a restart may cure."""
    relations.check()
    asyncio.get_running_loop().set_default_executor(Threads(None, "asyncio"))
    async with contextlib.AsyncExitStack() as cleanup:
        for_etcd = "https://" in config.meta
        certificates = Certificates(config.tls, config.advertise, for_etcd=for_etcd) if config.tls else None
        view = ClusterView(config.open_meta(certificates))
        cleanup.push_async_callback(view.meta.close)
        if certificates:
            # From now, since the store may be refusing an expired certificate that is renewed while the node waits.
            cleanup.callback(asyncio.create_task(certificates.run()).cancel)
        async with answering_probes(config, certificates):
            await view.start(config)
            wal = await open_log(config, view, certificates)
        node = Node(config, view, wal, certificates)
        node.judging = Threads(1, "judging")  # Always the same one, so that it reuses its buffers' pages.
        cleanup.push_async_callback(node.stop)
        require_known_terms(view.routes, node.wal, view.has_ended)
        fail_on_callback_errors(asyncio.get_running_loop(), node.fail)
        await node.start()
        try:
            await node.failure
        except asyncio.CancelledError:
            signal.alarm(LONGEST_STOP_S)
            await node.control.leave()
            raise
        except Exception as error:
            signal.alarm(LONGEST_STOP_ON_ERROR_S)
            logger.error("stopping: %r", error)  # The alarm may leave no later chance to say why.
            raise
