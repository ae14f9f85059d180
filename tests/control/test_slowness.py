"""Machines that compare themselves, on a model of their waits."""

import asyncio
import heapq
import itertools
import random
import socket
import sys
from dataclasses import dataclass, field
from types import SimpleNamespace

import pytest

from kestrel.cluster.records import Member
from kestrel.control.pulse import Pulse, choose_peers
from kestrel.load.lost_time import LoopMeter
from kestrel.load.pace import Pace
from kestrel.load.slowness import HOLD_S, TICK_S, Comparison, Ping, Pong, Resource, Tick
from kestrel.python import ChildrenTime, end_child, start_child
from tests.simulator.loop import VirtualLoop


@dataclass
class Machine:
    delay_s: float = 0.001
    """Of what it sends."""
    work_s: float = 0.005
    """Its own work holds its loop for up to this long."""
    starved_s: float = 0.0
    sync_s: float | None = 0.005
    side: int = 0
    stopped_until: float = 0.0
    comparison: Comparison = field(default_factory=Comparison)
    meter: LoopMeter = field(default_factory=lambda: LoopMeter(0.0, 0.0, 0.0))
    ran_s: float = 0.0


class Fleet:
    def __init__(self, size=6, seed=0):
        self.machines = [Machine() for _ in range(size)]
        self.now, self.pings = 0.0, 0
        self.changes = []
        """(time, machine, resource or None)"""
        self._random, self._order, self._due = random.Random(seed), itertools.count(), []
        for index, machine in enumerate(self.machines):
            machine.comparison.compare_with(str(other) for other in range(size) if other != index)
            self._later(self._random.uniform(0, TICK_S), self._tick, index, 0.0, 0.0)
        self.run(3)

    @property
    def slow(self):
        found = {index: each.comparison.resource for index, each in enumerate(self.machines)}
        return {index: resource for index, resource in found.items() if resource}

    @property
    def cut_off(self):
        return {index for index, machine in enumerate(self.machines) if machine.comparison.cut_off}

    def set(self, indexes, **values):
        for index in indexes:
            vars(self.machines[index]).update(values)

    def run(self, seconds):
        end = self.now + seconds
        while self._due[0][0] < end:
            self.now, _, action, arguments = heapq.heappop(self._due)
            action(*arguments)
        self.now = end

    def stall(self, indexes, stop_s, run_s):
        self.set(indexes, stopped_until=self.now + stop_s)
        self.run(stop_s + run_s)

    def _later(self, delay_s, action, *arguments):
        heapq.heappush(self._due, (self.now + delay_s, next(self._order), action, arguments))

    def _tick(self, index, late_s, computed_s):
        machine, before = self.machines[index], self.slow.get(index)
        if (left_s := machine.stopped_until - self.now) > 0:
            left_s += self._random.uniform(0.001, 0.01)
            return self._later(left_s, self._tick, index, late_s + left_s, computed_s)
        meter, machine.ran_s = machine.meter, machine.ran_s + computed_s
        if meter.probe(self.now, TICK_S, machine.ran_s):
            meter.end_slot(0.0)
        tick = Tick(self.now, late_s, computed_s, machine.sync_s, TICK_S, meter.recent, meter.lasting)
        for name in machine.comparison.tick(tick):
            self.pings += 1
            self._send(index, int(name), self._answer, Ping(self.now))
        if self.slow.get(index) != before:
            self.changes.append((self.now, index, self.slow.get(index)))
        working_s = self._random.uniform(0, machine.work_s)
        late_s = working_s + machine.starved_s
        self._later(TICK_S + late_s, self._tick, index, late_s, working_s + min(TICK_S, machine.work_s))

    def _send(self, sender, receiver, action, message):
        source, target = self.machines[sender], self.machines[receiver]
        if source.side == target.side:
            waits_s = self._random.uniform(0, target.work_s + target.starved_s) + max(
                0, target.stopped_until - self.now
            )
            self._later(source.delay_s + waits_s, action, sender, receiver, message)

    def _answer(self, sender, receiver, ping):
        self._send(receiver, sender, self._take, self.machines[receiver].comparison.answer(ping))

    def _take(self, sender, receiver, pong):
        self.machines[receiver].comparison.answered(str(sender), pong, self.now)


FAULTS = {
    Resource.NETWORK: {"delay_s": 0.15},
    Resource.DISK: {"sync_s": 0.6},
    Resource.PROCESSOR: {"starved_s": 0.1},
}
WELL = {"delay_s": 0.001, "sync_s": 0.005, "starved_s": 0.0}


@pytest.mark.parametrize("size", [3, 6])
@pytest.mark.parametrize("resource", Resource)
def test_only_the_slow_machine_is_found_and_it_is_let_back_once(resource, size):
    for seed in range(10):
        fleet = Fleet(size, seed)
        fleet.set([1], **FAULTS[resource])
        fleet.run(0.8 if resource is Resource.NETWORK else 1.5)
        assert fleet.slow == {1: resource}
        fleet.run(25)
        fleet.set([1], **WELL)
        fleet.run(HOLD_S + 2)
        assert [change[1:] for change in fleet.changes] == [(1, resource), (1, None)]
        assert not fleet.cut_off


@pytest.mark.parametrize("fault", [*FAULTS.values(), {"work_s": 0.3}])
@pytest.mark.parametrize("size", [3, 6])
def test_what_all_suffer_moves_nothing(fault, size):
    for seed in range(10):
        fleet = Fleet(size, seed)
        fleet.set(range(size), **fault)
        fleet.run(20)
        assert not fleet.changes and not fleet.cut_off


STALLS = [(1.7, 0.5), (1.5, 0.4), (0.7, 0.8), (1.9, 2)]


@pytest.mark.parametrize("stall", STALLS, ids=str)
@pytest.mark.parametrize("size", [3, 6])
def test_a_machine_is_slow_from_its_third_stall_on(stall, size):
    for seed in range(10):
        fleet = Fleet(size, seed)
        for count in range(1, 20):
            fleet.stall([1], *stall)
            assert fleet.slow == ({1: Resource.PROCESSOR} if count >= 3 else {})
        fleet.run(HOLD_S + 2)
        assert len(fleet.changes) == 2 and not fleet.slow


@pytest.mark.parametrize(
    ("stall", "stalling", "starved_s"),
    [*itertools.product(STALLS, [[0, 1, 2]], [0, 0.1]), ((0.7, 0.8), [1], 0.1), ((1.9, 2), [1], 0.1)],
    ids=str,
)
def test_stalls_move_nothing_if_the_peers_stall_too_or_all_are_starved(stall, stalling, starved_s):
    for seed in range(10):
        fleet = Fleet(3, seed)
        fleet.set(range(3), starved_s=starved_s)
        for _ in range(20):
            fleet.stall(stalling, *stall)
        assert not fleet.changes


@pytest.mark.parametrize("busy", [[0], [1, 2, 3, 4, 5]])
def test_a_node_with_too_much_work_is_not_slow_and_nor_is_one_that_waits_for_such_nodes(busy):
    for seed in range(10):
        fleet = Fleet(seed=seed)
        fleet.set(busy, work_s=0.25)
        fleet.run(30)
        assert not fleet.changes


@pytest.mark.parametrize(
    ("childrens_share", "rivals_share", "slow", "is_ailing"),
    [
        (0.8, 0.0, None, False),
        (0.5, 0.0, None, False),
        (0.2, 0.6, Resource.PROCESSOR, False),
        (0.05, 0.75, Resource.PROCESSOR, True),
    ],
)
def test_a_node_is_not_slow_for_being_crowded_by_its_own_workers(
    childrens_share, rivals_share, slow, is_ailing, monkeypatch
):
    """Bug 1592. Each tick takes four times its time, and the loop gets a fifth of the one core. Its peers are idle."""
    members, listeners = {name: Member(name, "", "", name, ()) for name in "abc"}, {}
    view = SimpleNamespace(me=members["a"], voting=members.keys, directory=SimpleNamespace(known=members.get))

    def send(peer, ping):
        loop.call_soon(listeners[Pong], peer, Pong(ping.sent, {}, 0.0, False, pace=Pace(rivals=0.0)))

    def core_times():
        used_s = (0.2 + childrens_share + rivals_share) * loop.time()
        return [SimpleNamespace(user=used_s, nice=0, system=0, irq=0, softirq=0, steal=0)]

    async def run():
        pulse = Pulse(view, SimpleNamespace(listen=listeners.__setitem__, send=send), lambda: None)
        await asyncio.wait([asyncio.create_task(pulse.run())], timeout=8)
        return pulse.slow, pulse.is_ailing

    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        loop = runner.get_loop()
        clock = SimpleNamespace(monotonic=loop.time, process_time=lambda: loop.time() / 5)
        monkeypatch.setattr("kestrel.control.pulse.time", clock)
        monkeypatch.setattr("kestrel.control.pulse.until_tick", lambda about_s: about_s)
        late = SimpleNamespace(call_later=lambda s, *call: loop.call_later(s + 3 * TICK_S, *call))
        slowed = SimpleNamespace(sleep=lambda s: asyncio.sleep(4 * s), get_running_loop=lambda: late)
        monkeypatch.setattr("kestrel.control.pulse.asyncio", slowed)
        monkeypatch.setattr("kestrel.control.pulse.ran_s", lambda: loop.time() / 5)
        monkeypatch.setattr("kestrel.control.pulse.waited_s", lambda: 0.75 * loop.time())
        monkeypatch.setattr("kestrel.python.children", {1})
        monkeypatch.setattr("kestrel.python.cpu_s", lambda _: childrens_share * loop.time())
        monkeypatch.setattr("kestrel.control.pulse.core_times", core_times)
        assert runner.run(run()) == (slow, is_ailing)


def test_a_childs_cpu_time_is_counted_once(monkeypatch):
    monkeypatch.setattr("kestrel.python.children", set())
    program = "import time\nwhile time.process_time() < 0.2: pass\nprint(flush=True)\ninput()"
    children, (ours, theirs) = ChildrenTime(), socket.socketpair()
    children.since_last()
    with ours, theirs:
        child = start_child([sys.executable, "-c", program], [], theirs.fileno())
        ours.recv(1)
        first, second = children.since_last(), children.since_last()
        end_child(child)
    assert first >= 0.2 > second


def test_a_pause_is_not_taken_for_a_slow_disk_or_for_being_cut_off():
    fleet = Fleet()
    fleet.set([0], starved_s=20.0)
    fleet.run(0.15)
    fleet.set([0], starved_s=0.0, sync_s=2.5)
    fleet.run(23)
    fleet.set([0], **WELL)
    fleet.run(15)
    assert not fleet.changes and not fleet.cut_off


def test_a_fault_that_comes_and_goes_moves_things_ever_more_seldom():
    fleet = Fleet()
    for _ in range(40):
        fleet.set([2], delay_s=0.15)
        fleet.run(3)
        fleet.set([2], **WELL)
        fleet.run(25)
    assert [resource for *_, resource in fleet.changes] == [Resource.NETWORK, None] * 2 + [Resource.NETWORK]


def test_at_most_half_of_the_machines_are_avoided():
    fleet = Fleet()
    for index in range(6):
        fleet.set([index], sync_s=0.6)
        fleet.run(1.5)
        fleet.set([index], **WELL)
        assert len(fleet.slow) == min(index + 1, 3)


def test_only_the_smaller_side_is_cut_off_and_only_while_it_lasts():
    fleet = Fleet()
    fleet.set([0, 1], side=1)
    fleet.run(1)
    assert fleet.cut_off == {0, 1}
    fleet.set([0, 1], side=0)
    fleet.run(0.3)
    assert not fleet.cut_off and not fleet.changes


def test_a_node_that_is_cut_off_before_any_peer_has_answered_notices_too():
    fleet = Fleet(3)
    fleet.set([0], side=1, comparison=(anew := Comparison()))
    anew.compare_with("12")
    fleet.run(2)
    assert not fleet.cut_off, "it may only be connecting"
    fleet.run(2)
    assert fleet.cut_off == {0}
    fleet.set([0], side=0)
    fleet.run(0.3)
    assert not fleet.cut_off


def test_a_calm_node_pings_one_peer_a_tick():
    fleet = Fleet()
    fleet.pings = 0
    fleet.run(10)
    assert fleet.pings <= 6 * 10 / TICK_S


def test_peers_are_on_other_machines_and_in_every_zone():
    members = [Member(f"n{n}", "", "", f"m{n // 2}", (), "abc"[min(2, n // 4)]) for n in range(60)]
    for me in members:
        peers = [member for member in members if member.name in choose_peers(me, members)]
        assert len({peer.machine for peer in peers} - {me.machine}) == 6
        assert {peer.zone for peer in peers} == set("abc")


def test_a_node_with_just_under_a_third_of_a_core_is_no_slower_than_peers_with_just_over():
    nodes = {name: Comparison() for name in "abc"}
    for name, node in nodes.items():
        node.compare_with({*nodes} - {name})
    for step in range(50):
        now = step * 0.25
        for name, node in nodes.items():
            pace = Pace(0.28, 0.72, 0.05) if name == "a" else Pace(0.36, 0.64, 0.05)
            for peer in node.tick(Tick(now, 0.15, pace.busy / 4, None, TICK_S, pace, pace)):
                node.answered(peer, nodes[peer].answer(Ping(now)), now)
    assert [node.resource for node in nodes.values()] == [None] * 3
