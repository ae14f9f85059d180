"""Every node's part in the control plane: it reports, stands in as coordinator, and passes questions on."""

import asyncio
import contextlib
import logging
import math
import random
import secrets
import shutil
import threading
import time
from collections.abc import Awaitable, Callable, Iterable
from functools import partial
from typing import Any, Protocol, TypeVar

import psutil
import tzdata  # type: ignore[import-untyped]
from msgspec.structs import replace

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.records import CoordinatorTerm, Member
from kestrel.cluster.reports import NodeReport
from kestrel.cluster.view import ClusterView
from kestrel.control import election, levelling
from kestrel.control.coordinator import WITHOUT_STORE_S, Coordinator
from kestrel.control.diagnosis import describe
from kestrel.control.follower_links import FollowerLinks
from kestrel.control.messages import (
    AskCheckIn,
    AskCoordinatorsCheckIn,
    AskExecutors,
    AskHealth,
    AskHomes,
    AskMember,
    AskMoves,
    AskStatus,
    AskTenure,
    CheckedIn,
    CheckIn,
    Executors,
    Health,
    Healths,
    Homes,
    Moves,
    Relayed,
    TryStore,
)
from kestrel.control.roster import SHORTEST_INTERVAL_S, Roster, interval_for
from kestrel.control.status import Status
from kestrel.errors import KestrelError, Unavailable
from kestrel.files.placement import Move, Offer
from kestrel.log.route import Route
from kestrel.net.rpc import Network
from kestrel.times import until_tick
from kestrel.troubles import Troubles

log = logging.getLogger(__name__)
T = TypeVar("T")

LEAVE_S = 5.0
HURRY = threading.Event()
"""Set when this process is to stop without handing anything over, as when the whole cluster stops."""
_ASK_S = 1.0
_LONGEST_PATIENCE_S = 30.0
_SOON_S = 0.05
_MISSED_BEFORE_WARNING = 3
_USAGE_EVERY_S = 2.0
_RELAYS = 2
_CUT_FROM_STORE_S = 2 * WITHOUT_STORE_S
"""If the store is down for all nodes, the coordinator has said so by then."""


class Reporter(Protocol):
    """What the control plane needs of a node."""

    @property
    def config(self) -> NodeConfig: ...

    @property
    def view(self) -> ClusterView: ...

    @property
    def network(self) -> Network: ...

    def report(self) -> NodeReport: ...


class Controlled(Protocol):
    @property
    def control(self) -> "Control": ...


async def run_control(node: Controlled) -> None:
    await node.control.run()


class Control:
    def __init__(self, node: Reporter) -> None:
        self.coordinator: Coordinator | None = None
        """Set while this node coordinates."""
        self.troubles = Troubles(node.config.name)
        self._node = node
        self._view = node.view
        self._name = node.config.name
        self._run = secrets.token_hex(4)
        self._leaving = False
        self._cut_since = math.inf
        """Since then this node has lacked the store, and the coordinator or a deputy has had it."""
        self._untold: frozenset[str] = frozenset()
        self._usage = NodeReport()
        self._follower_links = FollowerLinks(node.view, node.network)
        self._coordinator_term = 0
        self._missed = 0
        self._voters: list[object] = []
        self._news = asyncio.Event()
        self._new_tenure = asyncio.Event()
        self._view.on_change(self._view_changed)
        self._view.directory.ask_coordinator = self._ask_member
        network = node.network
        network.handle(AskCheckIn, self._answer_check_in)
        network.handle(AskCoordinatorsCheckIn, lambda _: self._ask(AskCheckIn(), CheckIn, _ASK_S))
        network.listen(Relayed, self._pass_on)
        network.handle(TryStore, self._try_store)
        network.handle(AskTenure, self._tell_tenure)
        network.handle(CheckIn, self._as_coordinator(Coordinator.check_in))
        network.handle(AskHealth, self._as_coordinator(Coordinator.health))
        network.handle(AskHomes, self._as_coordinator(Coordinator.homes))
        network.handle(AskMoves, self._as_coordinator(partial(levelling.answer, levelling.Leveller())))
        network.handle(AskExecutors, self._as_coordinator(Coordinator.executors))
        network.handle(AskMember, self._as_coordinator(lambda coordinator, ask: coordinator.member(ask.name)))
        network.handle(
            AskStatus, self._as_coordinator(lambda coordinator, ask: self._describe(coordinator.roster, ask))
        )

    @property
    def leaving(self) -> bool:
        return self._leaving

    @property
    def is_cut_from_store(self) -> bool:
        """Such a node must not lead, since it would hear of no order or plan."""
        return bool(self._view.meta.problem) and time.monotonic() > self._cut_since + _CUT_FROM_STORE_S

    async def run(self) -> None:
        self._view_changed()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._serve_terms())
            tasks.create_task(self._measure_usage())
            tasks.create_task(self._follow_deputies())
            tasks.create_task(self._report_through_others())
            tasks.create_task(self._ask_deputies_about_store())
            tasks.create_task(self._follower_links.run())
            await self._keep_in_touch()

    async def homes(self, partition: int, days: Iterable[int]) -> dict[int, tuple[str, ...]]:
        """Up to three running history nodes for each day, on different machines. Raises `Unavailable`."""
        reply = await self._ask(AskHomes(partition, tuple(days)), Homes, 5 * _ASK_S)
        self._remember(reply.members)
        return reply.homes

    async def moves(self, holders: list[str], offers: list[Offer], most: int) -> tuple[list[str], list[Move]]:
        """The holders with crowded disks, and the offered files that should move. Raises `Unavailable`."""
        reply = await self._ask(AskMoves(holders, offers, most), Moves, _ASK_S)
        self._remember(reply.members)
        return reply.crowded, reply.moves

    async def executors(self, partition: int) -> dict[str, bool]:
        """The nodes for replay tasks, and for each whether its machine is spare. Raises `Unavailable`."""
        reply = await self._ask(AskExecutors(partition), Executors, _ASK_S)
        self._remember(reply.members)
        return {member.name: member.name in reply.spare for member in reply.members}

    async def health(self, names: Iterable[str]) -> dict[str, Health]:
        """Raises `Unavailable`."""
        reply = await self._ask(AskHealth(tuple(names)), Healths, 5 * _ASK_S)
        self._remember(reply.members)
        return reply.health

    async def status(self, all_nodes: bool = False, emptied: Iterable[str] = ()) -> Status:
        request = AskStatus(all_nodes, frozenset(emptied))
        try:
            return await self._ask(request, Status, self._timeout_s())
        except Unavailable as error:
            return self._describe(await self._survey(), request, str(error))

    async def leave(self) -> None:
        """Hands over what this node leads, as far as that can be done in a few seconds. Call it before stopping."""
        if HURRY.is_set():
            return
        self._leaving = True
        with contextlib.suppress(TimeoutError, Unavailable):
            async with asyncio.timeout(LEAVE_S):
                await self._check_in()
                while any(self._is_needed_by(route) for route in self._view.routes.values()):
                    await asyncio.sleep(_SOON_S)
                if self.coordinator:
                    await self.coordinator.resign()

    def _is_needed_by(self, route: Route) -> bool:
        """A new term may open with two voters, and can't commit without either until it has filled the third."""
        voting = [voter.node for voter in route.voters if voter.incarnation]
        return route.leader == self._name or (self._name in voting and len(voting) < len(route.voters))

    def _view_changed(self) -> None:
        view = self._view
        tenure = view.tenure
        voters: list[object] = [
            held for where in (view.routes, view.plans) for held in where.values() if self._name in held.nodes
        ]
        if tenure:
            close = voters or self._name == tenure.holder.name or self._name in tenure.deputies
            # Each silent watch costs the store a request, so the nodes that can wait ask less often.
            view.meta.patience_s = 2.0 if close else max(2.0, tenure.size / 100)
            if tenure.term != self._coordinator_term:
                self._coordinator_term = tenure.term
                self._new_tenure.set()
                self._news.set()
        if voters != self._voters:
            self._voters = voters
            self._news.set()
        if self.coordinator:
            self.coordinator.view_changed()

    async def _serve_terms(self) -> None:
        while True:
            await self._new_tenure.wait()
            self._new_tenure.clear()
            if self._view.tenure and self._view.tenure.holder.name == self._name:
                log.info("coordinating the cluster")
                async with asyncio.TaskGroup() as tasks:
                    serving = tasks.create_task(self.troubles.keep_running("coordinating", self._coordinate))
                    await self._new_tenure.wait()
                    serving.cancel()
                self.troubles.clear("coordinating")

    async def _coordinate(self) -> None:
        self.coordinator = Coordinator(self._node.config, self._view)
        try:
            await self.coordinator.run()
        finally:
            self.coordinator = None

    async def _keep_in_touch(self) -> None:
        interval_s = SHORTEST_INTERVAL_S
        challenge_at: float | None = None
        rebuffs = 0
        while True:
            tenure, term = self._view.tenure, self._coordinator_term
            self._news.clear()
            with contextlib.suppress(Unavailable):
                if tenure is None:
                    await election.claim_vacancy(self._view)
                elif next_in_s := await self._check_in():
                    interval_s, challenge_at, rebuffs = next_in_s, None, 0
                elif challenge_at is None:
                    patience_s = election.patience_s(tenure, self._name) + min(_LONGEST_PATIENCE_S, 2**rebuffs - 1)
                    challenge_at = time.monotonic() + patience_s
                elif time.monotonic() >= challenge_at and tenure.holder.name != self._name and not self._leaving:
                    challenge_at = None
                    await election.challenge(self._view, tenure)
                    rebuffs = min(rebuffs + 1, 10)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(until_tick(interval_s * random.uniform(0.8, 1.0))):
                    await self._news.wait()
                # A new coordinator must not hear from everyone in the same instant.
                await asyncio.sleep(_SOON_S if self._voters else random.uniform(0, interval_s))
            if term != self._coordinator_term:
                challenge_at, rebuffs = None, 0

    async def _check_in(self) -> float | None:
        """Returns when to check in again, or None if the coordinator did not answer, or should be replaced."""
        try:
            reply = await self._ask(self._my_check_in(), CheckedIn, self._timeout_s())
        except Unavailable as error:
            self._missed += 1
            if self._missed == _MISSED_BEFORE_WARNING:
                log.warning("can't report to the coordinator: %s", error)
            return None
        self._missed = 0
        self._hear_of_store(others_have_it=not reply.lacks_store)
        self._untold = frozenset(() if reply.revoked is None else self._view.revoked - reply.revoked)
        self._view.learn_revoked(reply.revoked or ())
        self._view.learn_rotations(reply.rotations)
        return None if reply.lacks_store and not self._view.meta.problem else reply.next_in_s

    def _hear_of_store(self, others_have_it: bool) -> None:
        is_cut = others_have_it and self._view.meta.problem
        self._cut_since = min(self._cut_since, time.monotonic()) if is_cut else math.inf

    async def _ask_deputies_about_store(self) -> None:
        """In place of a coordinator that can't be reached."""

        async def has_store(name: str) -> bool:
            with contextlib.suppress(KestrelError):
                return not await self._node.network.call(name, TryStore(), str, _ASK_S)
            return False

        while True:
            await asyncio.sleep(until_tick(_ASK_S))
            if self._view.meta.problem and self._missed and self._voters and (tenure := self._view.tenure):
                self._hear_of_store(any(await asyncio.gather(*map(has_store, tenure.deputies))))

    async def _report_through_others(self) -> None:
        """Otherwise one cut link would have status say that this node's logs have no leader."""
        interval_s = SHORTEST_INTERVAL_S
        while True:
            await asyncio.sleep(until_tick(interval_s))
            if self._missed and self._voters and (tenure := self._view.tenure):
                interval_s = interval_for(len(self._view.voting()))
                routes = (route for route in self._view.routes.values() if self._name in route.nodes)
                fellows = sorted({name for route in routes for name in route.nodes} - {self._name, tenure.holder.name})
                message = Relayed(self._my_check_in())
                for name in random.sample(fellows, min(_RELAYS, len(fellows))):
                    self._node.network.send(name, message)  # Earlier releases drop it.

    def _pass_on(self, sender: str, message: Relayed) -> None:
        if self.coordinator:
            self.coordinator.hear_relayed(message.check_in)
        elif sender == message.check_in.node and not self._missed and (tenure := self._view.tenure):
            self._node.network.send(tenure.holder.name, message)

    async def _follow_deputies(self) -> None:
        """A node without the metadata store would not hear of a new coordinator, even if it was the old one."""
        while True:
            await asyncio.sleep(until_tick(_ASK_S))
            if self._view.meta.problem and (tenure := self._view.tenure) and (self.coordinator or self._missed):
                for name in tenure.holder.name, *tenure.deputies:
                    with contextlib.suppress(KestrelError):  # Earlier releases don't know the question.
                        told = await self._node.network.call(name, AskTenure(), CoordinatorTerm, _ASK_S)
                        self._view.learn_tenure(told)

    async def _tell_tenure(self, _: AskTenure) -> CoordinatorTerm:
        if self._view.tenure is None:
            raise Unavailable("the cluster has no coordinator yet")
        return self._view.tenure

    def _my_check_in(self) -> CheckIn:
        report = replace(
            self._node.report(),
            cpu=self._usage.cpu,
            memory_bytes=self._usage.memory_bytes,
            disk_free_bytes=self._usage.disk_free_bytes,
            disk_total_bytes=self._usage.disk_total_bytes,
            tzdata=tzdata.IANA_VERSION,
            nearest_zone_ms=math.ceil(1000 * self._view.distances.nearest_s),
        )
        view = self._view
        return CheckIn(
            self._name,
            self._run,
            report,
            self._leaving,
            view.me.address,
            view.revocations,
            self._untold,
            self.is_cut_from_store,
            self._follower_links.unreached,
            view.cluster.rotations,
        )

    async def _try_store(self, _: TryStore) -> str:
        await self._view.meta.try_writing()
        return self._view.meta.problem

    async def _answer_check_in(self, _: AskCheckIn) -> CheckIn:
        return self._my_check_in()

    async def _measure_usage(self) -> None:
        process = psutil.Process()

        def measure() -> NodeReport:
            disk = shutil.disk_usage(self._node.config.dir)
            return NodeReport(
                cpu=round(process.cpu_percent() / 100, 3),
                memory_bytes=process.memory_info().rss,
                disk_free_bytes=disk.free,
                disk_total_bytes=disk.total,
            )

        while True:
            with contextlib.suppress(OSError, psutil.Error):
                self._usage = await asyncio.to_thread(measure)
            await asyncio.sleep(until_tick(max(_USAGE_EVERY_S, interval_for(self._size()))))

    def _as_coordinator(self, answer: Callable[[Coordinator, Any], object]) -> Callable[[Any], Awaitable[object]]:
        async def handler(request: Any) -> object:
            if coordinator := self.coordinator:
                if not coordinator.loaded.is_set():
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(_ASK_S):
                            await coordinator.loaded.wait()
                if coordinator.loaded.is_set():
                    return answer(coordinator, request)
            raise Unavailable(f"node {self._name} is not ready to coordinate")

        return handler

    async def _ask(self, request: object, reply_type: type[T], timeout_s: float) -> T:
        if self._view.tenure is None:
            raise Unavailable("the cluster has no coordinator yet")
        return await self._node.network.call(self._view.tenure.holder.name, request, reply_type, timeout_s)

    async def _ask_member(self, name: str) -> Member | None:
        reply_type: Any = Member | None
        member: Member | None = await self._ask(AskMember(name), reply_type, _ASK_S / 2)
        return member

    def _remember(self, members: list[Member]) -> None:
        for member in members:
            self._view.directory.remember(member)

    def _size(self) -> int:
        return self._view.tenure.size if self._view.tenure else 0

    def _timeout_s(self) -> float:
        return _ASK_S + self._size() / 2000

    async def _survey(self) -> Roster:
        """Asks the replicas themselves, for want of a coordinator."""
        roster = Roster(gone_after_s=float("inf"))
        for member in self._view.me, *self._view.directory.watched.values():
            roster.enrol(member, now=float("-inf"))

        async def ask(name: str) -> None:
            with contextlib.suppress(Unavailable):
                check_in = await self._node.network.call(name, AskCheckIn(), CheckIn, _ASK_S)
                roster.hear(check_in, _ASK_S, time.monotonic())

        async def ask_through(name: str) -> None:
            with contextlib.suppress(Unavailable):
                check_in = await self._node.network.call(name, AskCoordinatorsCheckIn(), CheckIn, _ASK_S)
                roster.hear_relayed(check_in, _ASK_S, time.monotonic())

        deputies = [name for name in self._view.tenure.deputies if name != self._name] if self._view.tenure else []
        await asyncio.gather(*map(ask, roster.records), *map(ask_through, deputies))
        roster.review(time.monotonic())
        return roster

    def _describe(self, roster: Roster, request: AskStatus, no_coordinator: str = "") -> Status:
        return describe(self._view, roster, time.monotonic(), request, no_coordinator)
