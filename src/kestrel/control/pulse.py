"""Runs a node's `LoopMeter`, and its `Comparison` with its peers, on a real clock and network."""

import asyncio
import contextlib
import logging
import math
import time
from collections import Counter
from collections.abc import Callable, Iterable
from time import thread_time as ran_s

from xxhash import xxh3_64_intdigest

from kestrel.cluster.config import Role
from kestrel.cluster.records import Member
from kestrel.cluster.view import ClusterView
from kestrel.control.effort import core_times
from kestrel.control.peer_clocks import PeerClocks
from kestrel.load.lost_time import PROBE_S, WORTH_PROBING, Cores, LoopMeter
from kestrel.load.slowness import HOLD_S, TICK_S, Comparison, Ping, Pong, Resource, Tick
from kestrel.net.rpc import Network
from kestrel.python import ChildrenTime, ThreadsTime
from kestrel.resources import waited_s
from kestrel.times import ANY_TIME, now_ms, until_tick, uptime

log = logging.getLogger(__name__)

PEERS = 6
FIRST_CLOCKS_S = 2.0
_SURVEY_EVERY_S = 1.0
_RECOVERED = "this machine is no longer slow"


def choose_peers(me: Member, stores: Iterable[Member]) -> list[str]:
    """One node on each of a few other machines, from each zone in turn. Every node draws its own."""
    drawn = sorted(stores, key=lambda member: xxh3_64_intdigest(f"{me.name}/{member.name}".encode()))
    machines, zones = {me.machine}, Counter[str]()
    ranked: list[tuple[int, int, str]] = []
    for member in drawn:
        if member.machine not in machines:
            machines.add(member.machine)
            zones[member.zone] += 1
            ranked.append((zones[member.zone], len(ranked), member.name))
    return [name for *_, name in sorted(ranked)[:PEERS]]


class CoreUse:
    """Measures the `Cores`. While the kernel's figures can't be read, the last answer stands."""

    def __init__(self) -> None:
        self._children, self._cores = ChildrenTime(), Cores()
        self._measured_at = self._used_s = self._computed_s = 0.0
        self._allowed = 0

    def since_last(self) -> Cores:
        with contextlib.suppress(OSError):
            times, now, computed_s = core_times(), time.monotonic(), time.process_time()
            used_s = sum(each.user + each.nice + each.system + each.irq + each.softirq + each.steal for each in times)
            own_s, seconds = computed_s - self._computed_s + self._children.since_last(), now - self._measured_at
            if self._allowed == len(times):
                used = min(max(0.0, used_s - self._used_s) / seconds, len(times))
                self._cores = Cores(len(times), used, own_s / seconds)
            self._measured_at, self._used_s, self._computed_s, self._allowed = now, used_s, computed_s, len(times)
        return self._cores


class Pulse:
    def __init__(self, view: ClusterView, network: Network, sync_s: Callable[[], float | None]) -> None:
        self._view, self._network, self._sync_s = view, network, sync_s
        self._comparison = comparison = Comparison()
        self._clocks, self.clock_bounds, self._has_peers = PeerClocks(), ANY_TIME, False
        self._callbacks: list[Callable[[], None]] = []
        self._gave_up_at, self._has_given_up = -math.inf, False
        self.meter = LoopMeter(time.monotonic(), ran_s(), waited_s())
        self._threads = ThreadsTime()
        self.on_pace: Callable[[], None] = lambda: None
        self._next_probe: asyncio.Handle | None = None
        network.listen(Ping, lambda sender, ping: network.send(sender, comparison.answer(ping, now_ms())))
        network.listen(Pong, self._hear)

    @property
    def slow(self) -> Resource | None:
        return self._comparison.resource

    def gave_up_log(self, now: float) -> None:
        if not self._has_given_up:
            log.warning(
                "this machine is slow: it gave up a log when its loop lost %.0f%% of its time (%.0f%% in waits for a "
                "core), and a wait took %.3f s",
                100 * self.meter.lasting.lost,
                100 * self.meter.lasting.queued,
                self.meter.lasting.wait_s,
            )
        self._gave_up_at, self._has_given_up = now, True

    def slow_for_status(self, now: float) -> Resource | None:
        """Also for a while after it has given up a log, which its leader decides without a comparison."""
        if self._has_given_up and now >= self._gave_up_at + HOLD_S:
            self._has_given_up = False
            if not self.slow:
                log.info(_RECOVERED)
        return self.slow or (Resource.PROCESSOR if self._has_given_up else None)

    @property
    def is_ailing(self) -> bool:
        """So slow that any other machine should lead."""
        return self._comparison.slow is not None

    @property
    def lags(self) -> bool:
        return self._comparison.lags is not None

    @property
    def delays_clients(self) -> bool:
        """A gateway never waits for its disk, so moving clients away from a slow one would only disturb them."""
        return self.is_ailing and self.slow is not Resource.DISK

    @property
    def cut_off(self) -> bool:
        return self._comparison.cut_off

    def on_change(self, callback: Callable[[], None]) -> None:
        self._callbacks.append(callback)

    async def hear_clocks(self) -> None:
        """Waits a moment for the first `clock_bounds`, if there are peers to give them."""
        until = time.monotonic() + FIRST_CLOCKS_S
        while self._peers() and time.monotonic() < until:
            self.clock_bounds = self._clocks.bounds(uptime())
            if self.clock_bounds.outvote:
                return
            await asyncio.sleep(until_tick(TICK_S))

    async def run(self) -> None:
        self.meter = LoopMeter(time.monotonic(), ran_s(), waited_s())
        self._probe(0.0)
        try:
            await self._compare()
        finally:
            if self._next_probe:
                self._next_probe.cancel()

    def _probe(self, paused_s: float) -> None:
        meter = self.meter
        is_due = meter.probe(time.monotonic(), paused_s, ran_s())
        is_busy = meter.recent.busy > WORTH_PROBING
        pause_s = 0.0 if meter.is_behind else PROBE_S if is_busy else until_tick(TICK_S)
        self._next_probe = asyncio.get_running_loop().call_later(pause_s, self._probe, pause_s)
        if is_due:
            meter.end_slot(waited_s(), self._threads.since_last())
            self.on_pace()

    async def _compare(self) -> None:
        chosen_at, children, cores = -math.inf, ChildrenTime(), CoreUse()
        while True:
            began, computed = time.monotonic(), time.process_time()
            if began > chosen_at + _SURVEY_EVERY_S:
                chosen_at, self.meter.cores = began, cores.since_last()
                self._comparison.compare_with(peers := self._peers())
                self._has_peers |= bool(peers)
            await asyncio.sleep(pause_s := until_tick(TICK_S))
            now, computed_s = time.monotonic(), time.process_time() - computed + children.since_last()
            late_s, meter = max(0.0, now - began - pause_s), self.meter
            self._tick(Tick(now, late_s, computed_s, self._sync_s(), pause_s, meter.recent, meter.lasting))

    def _hear(self, sender: str, pong: Pong) -> None:
        view, now, usual_s = self._view, time.monotonic(), 0.0
        if (member := view.directory.known(sender)) and member.zone != view.me.zone:
            view.distances.hear(member.zone, now - pong.sent, now)
            usual_s = view.distances.trip_s(member.zone)
        self._comparison.answered(sender, pong, now, usual_s)
        self._clocks.hear(sender, pong.wall_ms, now - pong.sent, uptime())

    def _tick(self, tick: Tick) -> None:
        if self._has_peers:
            self.clock_bounds = self._clocks.bounds(uptime())
        comparison, was_slow, was_ailing, was_cut_off = self._comparison, self.slow, self.is_ailing, self.cut_off
        for name in comparison.tick(tick):
            self._network.send(name, Ping(tick.now))
        if self.slow != was_slow:
            if symptom := comparison.slow or comparison.lags:
                log.warning("this machine is slow: a wait for its %s takes %.3f s, and for its peers' %.3f s", *symptom)
            elif not (self.slow or self._has_given_up):
                log.info(_RECOVERED)
        if self.cut_off != was_cut_off:
            log.info("this machine is %s from its peers", "cut off" if self.cut_off else "no longer cut off")
        if (self.slow, self.is_ailing, self.cut_off) != (was_slow, was_ailing, was_cut_off):
            for callback in self._callbacks:
                callback()

    def _peers(self) -> list[str]:
        """A node that has neither clients nor replicas has nothing to move away."""
        view, voting = self._view, self._view.voting()
        if view.me.name not in voting and Role.GATEWAY not in view.me.roles:
            return []
        return choose_peers(view.me, filter(None, map(view.directory.known, voting)))
