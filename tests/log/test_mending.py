"""A disk's mark of damage is cleared only when its log is whole, and is off the disk before the replica is a voter."""

from msgspec.structs import replace

from kestrel.log.entry import Entry
from kestrel.log.messages import Ack, Append
from kestrel.log.replica import Replica
from kestrel.log.route import Plan, Route, Voter, Witness
from kestrel.log.timing import Now
from tests.simulator.disk import Image

ENTRIES = [Entry(position, 1, 0, False, b"") for position in (1, 2, 3)]
ROUTE = Route(0, (Voter("a", "a1"), Voter("b", "b1"), Voter("c", "c1")), term=2, leader="a", change=1)


class Log(Image):
    """Syncs at once, unless it is `stuck`: then a mend never reaches the disk."""

    last_time = 0
    stuck = mending = False
    synced = property(lambda self: 0 if self.mending else self.last)

    def __init__(self, entries, damaged=False):
        super().__init__(ROUTE.term, lambda: None, entries, damaged)

    base = 0

    def read(self, position, max_bytes):
        return [entry for entry in self.entries if entry.position >= position]

    def remember(self, progress, keep):
        pass

    def remembered(self):
        return ()

    def clear_damage(self):
        self.damaged, self.mending = False, self.stuck


def replica(name, run, log, route=ROUTE):
    return Replica(name, run, log, route, Now(0, 0))


def talk(replicas, seconds, start=0.0):
    """Returns the routes that were proposed. None is stored."""
    swaps = []
    for step in range(int(seconds * 20)):
        now = Now(start + step / 20, 0)
        for each in replicas.values():
            each.poll(now)
            outbox, requests, each.outbox, each.meta_requests = each.outbox, each.meta_requests, [], []
            for name, message in outbox:
                if name in replicas:
                    replicas[name].receive(each.node, message, now)
            for request in requests:
                swaps.append(request.new) if hasattr(request, "new") else each.route_read(each.route, now, Witness())
    return swaps


def voters_of(routes):
    return {voter.incarnation for route in routes for voter in route.voters}


def test_the_mark_is_cleared_only_for_this_run_and_once_it_has_caught_up():
    follower = replica("b", "b2", Log(ENTRIES[:1], damaged=True))
    follower.receive("a", Append(ROUTE, 1, 0, 1.0, clear_damage=("b1", 1)), Now(0, 0))
    follower.receive("a", Append(ROUTE, 1, 0, 2.0, ENTRIES[1:2], clear_damage=("b2", 3)), Now(0, 0))
    assert follower.log.damaged
    follower.receive("a", Append(ROUTE, 2, 0, 3.0, ENTRIES[2:], clear_damage=("b2", 3)), Now(0, 0))
    assert not follower.log.damaged


def test_a_leader_voters_a_replica_only_when_its_mend_is_synced():
    leader = replica("a", "a1", Log([]), replace(ROUTE, term=1, leader="", change=0))
    leader.log.term = 1
    leader.learn(ROUTE, Now(0, 0))
    follower = replica("b", "b2", Log([], damaged=True))
    follower.log.stuck = True
    replicas = {"a": leader, "b": follower, "c": replica("c", "c1", Log([]))}
    assert "b2" not in voters_of(talk(replicas, 3))
    follower.log.mending = False
    assert "b2" in voters_of(talk(replicas, 3, start=3))


def test_a_takeover_voters_a_replica_only_when_its_mend_is_synced():
    route = replace(ROUTE, voters=(Voter("a", "a1"), Voter("b", "b1"), Voter("c")))
    replicas = {
        "a": replica("a", "a1", Log(ENTRIES), route),
        "b": replica("b", "b2", Log(ENTRIES, damaged=True), route),
    }
    replicas["b"].log.stuck, replicas["b"].eligible = True, False
    assert not talk(replicas, 2)
    replicas["b"].log.mending = False
    assert "b2" in voters_of(talk(replicas, 1, start=2))


def test_a_replica_says_that_it_is_marked_until_its_mend_is_synced():
    follower = replica("b", "b2", Log(ENTRIES, damaged=True))
    follower.log.stuck = True
    follower.receive("a", Append(ROUTE, 3, 0, 1.0, clear_damage=("b2", 3)), Now(0, 0))
    follower.poll(Now(0, 0))
    assert [message.marked for _, message in follower.outbox if isinstance(message, Ack)] == [True]


def test_a_log_that_is_merely_trusted_clears_no_mark():
    replicas = {name: replica(name, f"{name}2", Log(ENTRIES, damaged=True)) for name in "bc"}
    for each in replicas.values():
        each.plan = Plan(0, ROUTE.nodes, trust_disks_in_term=ROUTE.term)
    swaps = talk(replicas, 5)
    assert swaps
    assert all(route.loss for route in swaps)
    assert all(each.log.damaged for each in replicas.values())


def test_an_emptied_disk_does_not_pass_for_a_sound_one_after_a_second_restart():
    log = Log([])
    log.term = 0
    assert [replica("b", run, log).fence().intact for run in ("b2", "b3")] == [False, False]


def test_a_term_that_opens_while_all_logs_are_set_aside_loses_nothing():
    opened = Route(0, (Voter("b", "b1", 2), Voter("c", "c1", 2), Voter("a")), term=3, leader="b", start=3, change=2)
    logs = {name: Log(ENTRIES[: 3 if name == "a" else 2]) for name in "abc"}
    for log in logs.values():
        log.set_aside(1)
    swaps = talk({name: replica(name, f"{name}2", log, opened) for name, log in logs.items()}, 5)
    assert {route.start for route in swaps} == {3}
    assert all(log.entries == ENTRIES[:2] for log in logs.values())
