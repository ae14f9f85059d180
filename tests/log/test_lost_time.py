"""A machine returns to a snapshot with its memory, so its process, disk, notes and uptime all go back together."""

import copy

import pytest
from msgspec.structs import replace

from kestrel import levels
from kestrel.errors import Unavailable
from kestrel.log.messages import SwapRoute
from kestrel.log.replica import Replica
from kestrel.log.route import Plan, Witness
from kestrel.log.timing import Now
from kestrel.partition.witness import Witnessing
from tests.log.test_mending import ROUTE, Log

STEP_S = 0.05


class NotingLog(Log):
    def __init__(self):
        super().__init__([])
        self.term, self.notes = 1, {}

    def remember(self, progress, keep):
        self.notes[progress.incarnation] = progress

    def remembered(self):
        return tuple(self.notes.values())


class Trio:
    """At first, `a` leads. The metadata store witnesses nothing."""

    def __init__(self):
        self.uptimes, self.down, self.cut = {"a": 100.0, "b": 9e6, "c": 5000.0}, set(), set()
        self.route, self.replicas = replace(ROUTE, term=1, leader="", change=0), {}
        for name in "abc":
            self.start(name, "1", NotingLog())
            self.replicas[name].learn(ROUTE, self.now(name))
        self.route = ROUTE
        self.run(2)

    def now(self, name):
        return Now(self.uptimes[name], 0)

    def start(self, name, run, log=None):
        self.replicas[name] = Replica(name, name + run, log or self.replicas[name].log, self.route, self.now(name))
        self.replicas[name].level = levels.NEWEST

    def snapshot(self, name):
        """Returns a function that goes back to it."""
        replica, uptime = copy.deepcopy(self.replicas[name]), self.uptimes[name]

        def go_back(with_uptime=True):
            self.replicas[name] = replica
            if with_uptime:
                self.uptimes[name] = uptime

        return go_back

    def append(self, payload):
        replica = self.replicas[self.route.leader]
        entry = replica.leader.append(self.now(replica.node), 0, payload)
        self.run(0.2)
        return replica.leader is not None and replica.commit >= entry.last

    def payloads(self, name):
        return [entry.payload for entry in self.replicas[name].log.entries if entry.payload]

    def has_leader(self):
        return any(each.leader for name, each in self.replicas.items() if name not in self.down)

    def run(self, seconds):
        for _ in range(round(seconds / STEP_S)):
            for name in self.uptimes:
                self.uptimes[name] += STEP_S
            for name in sorted(self.replicas.keys() - self.down):
                self._poll(name, self.replicas[name])

    def _poll(self, name, replica):
        replica.poll(self.now(name))
        outbox, requests, replica.outbox, replica.meta_requests = replica.outbox, replica.meta_requests, [], []
        for other, message in outbox:
            if not {name, other} & (self.down | self.cut):
                self.replicas[other].receive(name, message, self.now(other))
        for request in requests:
            if isinstance(request, SwapRoute) and request.old == self.route:
                self.route = request.new
            replica.route_read(self.route, self.now(name), Witness())


def forget_a_commit(returning, dead, with_uptime=True):
    trio = Trio()
    go_back = trio.snapshot(returning)
    trio.cut = {"c"}
    assert trio.append(b"saved")
    trio.down, trio.cut = {"a", "b"}, set()
    trio.run(6)
    go_back(with_uptime)
    trio.down = {dead}
    return trio


@pytest.mark.parametrize("process", ["goes on", "crashes", "stops cleanly"])
@pytest.mark.parametrize(("returning", "dead"), ["ab", "ba"], ids=["leader", "follower"])
def test_a_partition_waits_for_the_replica_that_has_what_a_snapshot_lacks(returning, dead, process):
    trio = forget_a_commit(returning, dead)
    for run in "23":
        if process == "stops cleanly":
            trio.replicas[returning].end()
        if process != "goes on":
            trio.start(returning, run)
        trio.run(10)
        assert trio.route == ROUTE and not trio.has_leader()
    trio.down = set()
    trio.run(10)
    assert trio.append(b"later")
    assert [trio.payloads(name) for name in "abc"] == 3 * [[b"saved", b"later"]]


def test_an_operator_can_give_that_replica_up():
    trio = forget_a_commit("b", "a")
    trio.run(5)
    for each in trio.replicas.values():
        each.plan = Plan(0, ROUTE.nodes, trust_disks_in_term=ROUTE.term)
    trio.run(10)
    assert trio.route.loss.ordered and trio.append(b"later")


@pytest.mark.parametrize("away_s", [0.2, 6])
def test_a_leader_that_has_gone_back_gives_no_position_to_a_second_record(away_s):
    trio = Trio()
    trio.down, go_back = {"b"}, trio.snapshot("a")
    assert trio.append(b"first") and trio.append(b"second")
    trio.down = {"a", "b"}
    trio.run(away_s)
    go_back()
    trio.down = {"b"}
    assert not trio.append(b"in the place of the first")
    trio.down = set()
    trio.run(10)
    assert [trio.payloads(name) for name in "abc"] == 3 * [[b"first", b"second"]]


def test_a_frozen_machine_vouches_again_once_it_has_caught_up():
    trio = Trio()
    thaw, trio.down = trio.snapshot("b"), {"b"}
    trio.run(60)
    thaw()
    trio.down = set()
    trio.run(1)
    trio.down = {"a"}
    trio.run(5)
    assert trio.route.leader != "a" and not trio.route.loss


@pytest.mark.parametrize("name", "ab")
@pytest.mark.parametrize("fault", ["stopped process", "cut link", "clock that leaps"])
def test_other_faults_beside_a_dead_machine_raise_no_doubt(name, fault):
    trio = Trio()
    trio.down = {"c", name} if fault == "stopped process" else {"c"}
    trio.cut = {name} if fault == "cut link" else set()
    trio.uptimes[name] += 86_400 * (fault == "clock that leaps")
    trio.run(60)
    trio.down, trio.cut = {"c"}, set()
    trio.run(5)
    assert trio.append(b"later") and not trio.route.loss


async def test_the_witness_stops_a_leader_whose_followers_have_gone_back_with_it():
    class Store:
        async def witness(self, partition, witness, durable):
            return replace(witness, position=1000)

    trio = Trio()
    with pytest.raises(Unavailable, match="has forgotten"):
        await Witnessing(trio.replicas["a"], Store()).cover(1)
    assert not trio.has_leader()


@pytest.mark.parametrize("have_gone_back", [True, False])
def test_a_machine_that_starts_many_terms_later_knows_whether_its_commits_were_lost(have_gone_back):
    def reboot(run, names):
        for name in names:
            trio.replicas[name].log.notes.clear()
            trio.start(name, run)
        trio.run(10)

    trio = Trio()
    route, snapshots = trio.route, [trio.snapshot(name) for name in "abc"]
    trio.start("a", "2")
    trio.run(10)
    assert trio.append(b"saved")
    notes, trio.down = trio.replicas["c"].log.notes, {"c"}
    if have_gone_back:
        for go_back in snapshots:
            go_back(with_uptime=False)
        trio.route, trio.replicas["c"].log.notes = route, notes
    for run in "345":
        for name in "ab":
            trio.replicas[name].end()
        reboot(run, "ab")
    assert trio.route.term >= route.term + 3
    trio.start("c", "6")
    assert trio.replicas["c"].lost_commits == have_gone_back
