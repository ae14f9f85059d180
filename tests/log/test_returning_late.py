"""A machine that was away remembers commits which the others have since lost."""

import copy

import pytest
from msgspec.structs import replace

from kestrel.log.messages import SwapRoute
from kestrel.log.replica import Replica
from kestrel.log.route import Witness
from kestrel.log.timing import Now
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

    def snapshot(self, name):
        """Returns a function that goes back to it."""
        replica = copy.deepcopy(self.replicas[name])
        return lambda: self.replicas.update({name: replica})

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
            go_back()
        trio.route, trio.replicas["c"].log.notes = route, notes
    for run in "345":
        for name in "ab":
            trio.replicas[name].end()
        reboot(run, "ab")
    assert trio.route.term >= route.term + 3
    trio.start("c", "6")
    assert trio.replicas["c"].lost_commits == have_gone_back
