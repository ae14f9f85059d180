"""Gathers the nodes' reports and writes plans. It holds nothing that a successor can't learn again in seconds."""

import asyncio
import contextlib
import logging
import math
import random
import time
from collections import deque
from collections.abc import Mapping
from itertools import islice
from statistics import median

import msgspec
from msgspec.structs import replace

from kestrel.cluster import layouts, lineage
from kestrel.cluster.config import NodeConfig, Role
from kestrel.cluster.records import (
    CHALLENGE,
    COORDINATOR,
    MEMBERS,
    PEERS,
    PLANS,
    ROSTER,
    ROUTES,
    SHARED,
    WITNESSES,
    CoordinatorTerm,
    Member,
)
from kestrel.cluster.view import ClusterView
from kestrel.control import placement
from kestrel.control.arrivals import Arrivals
from kestrel.control.executors import choose_executors
from kestrel.control.homes import HomeFinder, Room
from kestrel.control.messages import AskExecutors, AskHealth, AskHomes, CheckedIn, CheckIn, Executors, Healths, Homes
from kestrel.control.placement import Condition, Host, Standing
from kestrel.control.roster import Liveness, Roster, interval_for
from kestrel.control.spreading import Spreader
from kestrel.errors import Damaged, Unavailable
from kestrel.log.route import Plan, Route, Voter
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MAX_KEYS_IN_COMMIT, Changes, Quorum
from kestrel.timeline.stripes import is_stripe
from kestrel.times import until_tick

log = logging.getLogger(__name__)

DEPUTIES = 3
SMALL_CLUSTER = 32
"""Up to this size every node knows every other's address, whatever else has failed."""
QUIET_S = 3.0
"""A new cluster is placed once no node has arrived for this long, unless it was told how many to expect."""
REST_S = 20.0
"""The least time between two moves of one partition for the sake of balance."""
HANDING_OVER_S = 5.0
"""For so long after a plan has changed, the handover that the last one ordered may still be under way."""
WITHOUT_STORE_S = 5.0
"""After so long without the metadata store, it lets a node that has the store take over."""
_STRAGGLERS_S = 60.0
_BALANCE_EVERY_S = 1.0
_WEIGHED_AT_ONCE = 12
_LOAD_MEMORY_S = 15.0
_BURDEN_OF_A_NODE = 10.0
_STALL_S = 0.5
_TRY_STORE_EVERY_S = 3.0
_ELECTION_S = 2.0
_QUICK_WRITE_S, _SLOW_WRITE_RATIO, _TIMED_WRITES = 0.05, 3, 100
"""A write is slow beyond that time, and that many times the median of the latest ones."""


def _has_stripes(layout: layouts.Layout) -> bool:
    return bool(layout.stripes or layout.planned)


class Coordinator:
    def __init__(self, config: NodeConfig, view: ClusterView) -> None:
        self.roster = Roster(config.gone_after_ms / 1000)
        self.loaded = asyncio.Event()
        self._config = config
        self._view = view
        self._wake = asyncio.Event()
        self._challenge = 0
        self._voting = view.voting()
        self._leaders: dict[int, str] = {}
        self._loads: dict[int, float] = {}
        self._moved_at: dict[int, float] = {}
        self._planned_before: dict[int, str] = {}
        """For each log, the leader that its previous plan named."""
        self._terms: dict[int, int] = {}
        self._escapes: dict[int, str] = {}
        """For each log that has left a slow leader since its plan was made, the leader of that plan."""
        self._arrivals: dict[int, Arrivals] = {}
        self._spreader = Spreader(view, self.roster, config.spread_above)
        self._ended: set[int] = set()
        self._began = self._balanced_at = self._had_store_at = time.monotonic()
        self._finder: HomeFinder | None = None
        self._writes_s: deque[float] = deque(maxlen=_TIMED_WRITES)

    @property
    def lacks_store(self) -> bool:
        return bool(self._view.meta.problem) and time.monotonic() > self._had_store_at + WITHOUT_STORE_S

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._watch_roster())
            await self.loaded.wait()
            tasks.create_task(self._keep_time())
            tasks.create_task(self._try_the_store())
            tasks.create_task(self._watch_quorum())
            tasks.create_task(self._keep_lineage())
            while True:
                await self._wake.wait()
                self._wake.clear()
                try:
                    await self._act()
                except Unavailable:
                    await asyncio.sleep(1)

    def check_in(self, message: CheckIn) -> CheckedIn:
        tenure = self._view.tenure
        close = message.node in self._voting or (tenure is not None and message.node in tenure.deputies)
        interval_s = interval_for(len(self._voting if close else self.roster.records))
        self.roster.hear(message, interval_s, time.monotonic())
        if message.leaving:
            self._wake.set()
        self._view.learn_revoked(message.revoked)
        self._view.learn_rotations(message.rotations)
        revoked = None if message.revocations == self._view.revocations else frozenset(self._view.revoked)
        return CheckedIn(interval_s, revoked, self.lacks_store, self._view.cluster.rotations)

    def hear_relayed(self, message: CheckIn) -> None:
        self.roster.hear_relayed(message, interval_for(len(self._voting)), time.monotonic())

    def member(self, name: str) -> Member | None:
        record = self.roster.records.get(name)
        return record.member if record else None

    def health(self, request: AskHealth) -> Healths:
        members = [member for name in request.names if (member := self.member(name))]
        return Healths({name: self.roster.health(name) for name in request.names}, members)

    def homes(self, request: AskHomes) -> Homes:
        if self._finder is None:
            records = [record for record in self.roster.records.values() if Role.HISTORY in record.member.roles]
            if any(record.liveness == Liveness.UNKNOWN for record in records) and self._new_in_tenure():
                raise Unavailable("the coordinator is new, and has not heard from every history node yet")
            self._finder = HomeFinder(
                [
                    Room(record.member, record.report.disk_free_bytes)
                    for record in records
                    if self.roster.health(record.member.name) == "up" and not record.short_of_disk
                ]
            )
        chosen = {day: self._finder.homes(request.partition, day) for day in request.days}
        return Homes(
            {day: tuple(member.name for member in members) for day, members in chosen.items()},
            list({member for members in chosen.values() for member in members}),
        )

    def executors(self, request: AskExecutors) -> Executors:
        return choose_executors(self.roster, self._voting, request.partition)

    def view_changed(self) -> None:
        """Blames a leader that lost its partition without being asked to."""
        self._voting = self._view.voting()
        if not self.loaded.is_set():
            return
        if self._view.layouts:
            self._ended = self._view.ended_stripes()
            if any(number not in self._view.plans for each in self._view.layouts.values() for number in each.planned):
                self._wake.set()
        for partition, route in self._view.open_routes().items():
            if route.leader and (plan := self._view.plans.get(partition)):
                # A new coordinator can't know who led before, and assumes that the plan had been carried out.
                before = self._leaders.get(partition, route.leader if is_stripe(partition) else plan.nodes[0])
                planned, is_new = plan.nodes[0], route.term != self._terms.get(partition)
                self._terms[partition] = route.term
                if route.leader == planned or self._escapes.get(partition) != planned:
                    self._escapes.pop(partition, None)
                if route.relieved and is_new:
                    self._adopt(route, planned, is_recent=partition in self._leaders)
                elif before == planned != route.leader and not self._follows_last_plan(route, time.monotonic()):
                    self.roster.blame(before, time.monotonic())
                    self._wake.set()
            self._leaders[partition] = route.leader or self._leaders.get(partition, "")

    def _adopt(self, route: Route, planned: str, is_recent: bool) -> None:
        """A new coordinator can't tell how long ago the log left its slow leader."""
        if is_recent:
            self.roster.note_escape(route.relieved, time.monotonic())
        if route.leader != planned:
            self._escapes[route.partition] = planned
            self._wake.set()

    def _follows_last_plan(self, route: Route, now: float) -> bool:
        """Such a leader has taken over from nobody who failed, and is about to hand over again."""
        number = route.partition
        return route.leader == self._planned_before.get(number) and now - self._moved_at[number] < HANDING_OVER_S

    async def resign(self) -> None:
        tenure = self._view.tenure
        successors = self._deputies(self.roster.hosts(time.monotonic()))
        if tenure and successors and (successor := self.member(successors[0])):
            await self._write(
                {COORDINATOR: codec.encode(CoordinatorTerm(successor, tenure.term + 1, successors[1:], tenure.size))}
            )

    def _new_in_tenure(self) -> bool:
        return time.monotonic() - self._began < 4 * interval_for(len(self.roster.records))

    async def _watch_roster(self) -> None:
        async with contextlib.aclosing(self._view.meta.watch(ROSTER)) as stream:
            async for changes in stream:
                self._take_roster(changes)
                if not self.loaded.is_set():
                    self.loaded.set()
                    self.view_changed()

    def _take_roster(self, changes: Changes) -> None:
        if changes.complete:
            self._challenge = 0
            for name in self.roster.records.keys() - {item.key.removeprefix(MEMBERS) for item in changes.items}:
                del self.roster.records[name]
        for key, value, revision in changes.items:
            if key == CHALLENGE:
                self._challenge = revision if value else 0
                self._wake.set()
            elif not value:
                self.roster.records.pop(key.removeprefix(MEMBERS), None)
            else:
                try:
                    self.roster.enrol(codec.decode(value, Member, key), time.monotonic())
                except Damaged as error:
                    log.error("ignoring a record in the metadata store: %s", error)

    async def _keep_time(self) -> None:
        """Apart from `_act`, so that health stays current while a write to the store hangs."""
        while True:
            forming = len(self._view.plans) < self._view.settings.partitions
            tick_s = until_tick(max(0.05 if forming else 0.25, len(self.roster.records) / 3000))
            slept_at = time.monotonic()
            await asyncio.sleep(tick_s)
            now = time.monotonic()
            if (stalled_s := now - slept_at - tick_s) > _STALL_S:
                self.roster.excuse(stalled_s, now)
            self.roster.review(now)
            if not self._view.meta.problem:
                self._had_store_at = now
            self._measure_loads(tick_s)
            self._finder = None
            self._wake.set()

    async def _keep_lineage(self) -> None:
        """Only a cluster that an earlier release created can have issued tokens that don't name their issuers."""
        while not self._view.cluster.created:
            with contextlib.suppress(Unavailable, Damaged):
                return await lineage.keep(self._view.meta)
            await asyncio.sleep(REST_S)

    async def _try_the_store(self) -> None:
        """An idle cluster writes nothing, and would learn only at its next takeover that the store is full."""
        while True:
            await asyncio.sleep(_TRY_STORE_EVERY_S)
            began = time.monotonic()
            await self._view.meta.try_writing()
            self._writes_s.append(time.monotonic() - began)

    async def _watch_quorum(self) -> None:
        """A store that has lost one server works as before, so nothing else would notice."""
        meta = self._view.meta
        try:
            while True:
                with contextlib.suppress(Unavailable):
                    quorum = await meta.check_quorum()
                    if quorum.failures and not meta.quorum.failures:
                        # Sound members refuse reads too while they elect a leader.
                        await asyncio.sleep(_ELECTION_S)
                        quorum = await meta.check_quorum()
                    for failure in sorted({*quorum.failures} - {*meta.quorum.failures}):
                        log.warning("%s", failure)
                    meta.quorum = quorum
                await asyncio.sleep(_TRY_STORE_EVERY_S)
        finally:
            meta.quorum = Quorum()

    def _measure_loads(self, elapsed_s: float) -> None:
        weight = 1 - math.exp(-elapsed_s / _LOAD_MEMORY_S)
        for partition, route in self._view.routes.items():
            if (report := self.roster.replica(route.leader, partition)) and report.leading:
                load = self._loads.get(partition, report.events_per_s)
                self._loads[partition] = load + weight * (report.events_per_s - load)

    def _hosts(self, now: float) -> list[Host]:
        burden = _BURDEN_OF_A_NODE * len(self.roster.records)
        hosts = self.roster.hosts(now)
        return [host._replace(burden=burden) if host.name == self._config.name else host for host in hosts]

    async def _act(self) -> None:
        if self._challenge and self.roster.hears_most:
            challenge, self._challenge = self._challenge, 0
            await self._view.meta.delete(CHALLENGE, challenge)
        now = time.monotonic()
        hosts = self._hosts(now)
        # The revisions must be those that the decision saw: an operator's order may change a plan meanwhile.
        expect = {key: self._view.revision_of(key) for key in (f"{PLANS}{number}" for number in self._view.plans)}
        before, wishes = dict(self._view.plans), self._wishes(hosts, now)
        expect |= {key: self._view.revision_of(key) for key in wishes}
        plans = await self._decide(hosts, now)
        values = self._peer_changes(plans) | self._tenure_change(hosts) | self._forget_ended() | wishes
        for plan in plans:
            values[key := f"{PLANS}{plan.partition}"] = codec.encode(plan)
            if expect.setdefault(key, ABSENT) != ABSENT:
                log.info("partition %d is to be on %s", plan.partition, ", ".join(plan.nodes))
                self._moved_at[plan.partition] = now
                self._planned_before[plan.partition] = before[plan.partition].nodes[0]
            else:
                values[f"{ROUTES}{plan.partition}"] = codec.encode(Route(plan.partition, tuple(map(Voter, plan.nodes))))
        await self._write(values, expect)

    async def _decide(self, hosts: list[Host], now: float) -> list[Plan]:
        view = self._view
        standings = [self._standing(plan, now) for plan in view.plans.values() if plan.partition in view.routes]
        unplaced = [partition for partition in range(view.settings.partitions) if partition not in view.plans]
        if unplaced:
            if not (standings or self._gathered(now)):
                return []
            return await asyncio.to_thread(placement.first_plans, hosts, standings, unplaced)
        if planned := self._place_stripes(hosts, standings, now):
            return planned
        balance = now - self._balanced_at >= _BALANCE_EVERY_S and self.roster.hears_most
        if balance:
            self._balanced_at = now
            # Weighing moves holds up the loop, which may lead partitions too, so only a few get their turn each time.
            turn = set(random.sample(range(len(standings)), min(len(standings), _WEIGHED_AT_ONCE)))
            standings = [s if index in turn else s._replace(rested=False) for index, s in enumerate(standings)]
        if (needed := placement.next_plans(hosts, standings, balance=False)) or not balance:
            return needed
        moves = placement.next_plans(hosts, standings)
        return moves if moves and await self._store_is_quick() else []

    def _place_stripes(self, hosts: list[Host], standings: list[Standing], now: float) -> list[Plan]:
        """For one partition at a time."""
        for home, layout in self._view.layouts.items():
            if not self._view.plans.keys() >= set(layout.planned):
                share = self._traffic(home) / len(layout.planned)
                # The logs that they replace will soon be idle.
                replaced = home, *layout.stripes
                others = [
                    each._replace(events_per_s=0.0, group=None) if each.plan.partition in replaced else each
                    for each in standings
                ]
                if plans := placement.stripe_plans(hosts, others, layout.planned, share):
                    for plan in plans:
                        self._loads[plan.partition], self._moved_at[plan.partition] = share, now
                    return plans
        return []

    def _forget_ended(self) -> dict[str, bytes]:
        """Returns the deletions for the store."""
        for number in self._ended:
            for table in self._leaders, self._loads, self._moved_at, self._arrivals, self._terms, self._escapes:
                table.pop(number, None)
            self._planned_before.pop(number, None)
        return {f"{prefix}{number}": b"" for number in sorted(self._ended) for prefix in (ROUTES, WITNESSES, PLANS)}

    def _traffic(self, home: int) -> float:
        """The events a second of a partition with its stripes, if all their leaders report."""
        reports = self._spreader.leaders_reports((home, *self._view.layout(home).stripes))
        return sum(report.events_per_s for report in reports or ())

    def _wishes(self, hosts: list[Host], now: float) -> dict[str, bytes]:
        wishes = self._spreader.wishes(hosts, now).items()
        return {f"{SHARED}{layouts.WISHES}{home}": codec.wrap(msgspec.json.encode(wish)) for home, wish in wishes}

    async def _store_is_quick(self) -> bool:
        """A handover pauses its partition for two writes to the store, so a move for balance waits for quick ones."""
        limit_s = max(_QUICK_WRITE_S, _SLOW_WRITE_RATIO * median(self._writes_s or [0.0]))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._view.meta.try_writing(), limit_s)
            return True
        return False

    def _gathered(self, now: float) -> bool:
        heard = sum(record.liveness == Liveness.UP for record in self.roster.records.values())
        quiet_s = now - self.roster.last_arrival
        if self._config.expected_nodes:
            return heard >= self._config.expected_nodes or quiet_s > _STRAGGLERS_S
        return quiet_s > QUIET_S

    def _standing(self, plan: Plan, now: float) -> Standing:
        route = self._view.routes[plan.partition]
        reports = [self.roster.replica(name, plan.partition) for name in route.nodes]
        layout = self._view.layout(plan.partition)
        group = next((each[0] for each in (layout.stripes, layout.planned) if plan.partition in each), None)
        stripes = () if is_stripe(plan.partition) else layout.planned or layout.stripes
        # A planned stripe's leader serves nothing yet, but it follows plans.
        is_preparing = plan.partition in layout.planned and bool(self.roster.replica(route.leader, plan.partition))
        is_led = is_preparing or any(report and report.leading for report in reports)
        return Standing(
            plan,
            route,
            self._loads.get(plan.partition, 0.0),
            led=is_led,
            rested=all(report and report.caught_up for report in reports)
            and now - self._moved_at.get(plan.partition, self._began) > REST_S
            and not layout.planned,
            group=group,
            striped_per_s=sum(self._loads.get(each, 0.0) for each in stripes) if stripes else None,
            beside_stripes=not is_stripe(plan.partition) and any(map(_has_stripes, self._view.layouts.values())),
            shunned=self._shunned(route, plan.nodes if is_led else (), now),
            has_escaped=plan.partition in self._escapes,
            follows_last_plan=self._follows_last_plan(route, now),
        )

    def _shunned(self, route: Route, expected: tuple[str, ...], now: float) -> frozenset[str]:
        number, replicas = route.partition, set(route.nodes)
        running = {name for name in replicas if self.roster.health(name) in ("up", "draining")}
        reports = {name: self.roster.replica(name, number) for name in expected if name not in replicas}
        # A log grows in memory even if its disk hangs, but then the replica says that something holds it up.
        positions = {name: report.position if report and not report.waiting else 0 for name, report in reports.items()}
        return self._arrivals.setdefault(number, Arrivals()).review(positions, now, running)

    def _peer_changes(self, plans: list[Plan]) -> dict[str, bytes]:
        names = self._voting.union(*(plan.nodes for plan in plans))
        if names and len(self.roster.records) <= SMALL_CLUSTER:
            names = names.union(self.roster.records)
        shown = self._view.directory.watched
        changes = {PEERS + name: b"" for name in shown.keys() - names}
        for name in names:
            if (member := self.member(name)) and shown.get(name) != member:
                changes[PEERS + name] = codec.encode(member)
        return changes

    def _tenure_change(self, hosts: list[Host]) -> dict[str, bytes]:
        tenure = self._view.tenure
        if tenure is None:
            return {}
        size = 1 << (len(hosts) - 1).bit_length()
        wanted = replace(tenure, holder=self._view.me, deputies=self._deputies(hosts), size=size)
        return {COORDINATOR: codec.encode(wanted)} if wanted != tenure else {}

    def _deputies(self, hosts: list[Host]) -> tuple[str, ...]:
        """Present deputies stay while they can. New ones come from other machines, and lead nothing if possible."""
        present = self._view.tenure.deputies if self._view.tenure else ()
        able = [
            host
            for host in hosts
            if host.name != self._config.name
            and host.condition <= (Condition.UNKNOWN if host.name in present else Condition.SUSPECT)
        ]
        chosen = [host for host in able if host.name in present]
        chosen.sort(key=lambda host: present.index(host.name))
        while len(chosen) < min(DEPUTIES, len(able)):
            machines = {self._config.machine, *(host.machine for host in chosen)}
            zones = {self._config.zone, *(host.zone for host in chosen)}
            ranked = (
                (host.machine in machines, host.zone in zones, host.name in self._voting, host)
                for host in able
                if host not in chosen
            )
            chosen.append(min(ranked)[-1])
        return tuple(host.name for host in chosen)

    async def _write(self, values: dict[str, bytes], expect: Mapping[str, int] | None = None) -> None:
        """Writes in order, in as few commits as possible, each of which reaches a watcher as one message."""
        view, expect = self._view, expect or {}
        pending = iter(values.items())
        while batch := dict(islice(pending, MAX_KEYS_IN_COMMIT - 2)):
            if next(reversed(batch)).startswith(PLANS):
                # A new partition's route follows its plan, and must be created with it.
                batch.update(islice(pending, 1))
            if view.tenure is None or view.tenure.holder.name != self._config.name:
                return
            guards = {key: expect[key] for key in batch if key in expect} | {COORDINATOR: view.revision_of(COORDINATOR)}
            if not await view.commit(guards, batch):
                return
