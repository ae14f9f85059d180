"""A metadata store that has gone back, or a copy of one, opens a second term with the same number. Bugs 1 and 2201."""

import pytest
from msgspec.structs import replace

from kestrel.cluster.rebuild import rebuild, versions_of
from kestrel.cluster.records import ROUTES
from kestrel.cluster.recovery import require_known_terms
from kestrel.errors import Conflict
from kestrel.log.entry import Entry
from kestrel.log.logtime import Face
from kestrel.log.messages import Ack, Fitness
from kestrel.log.peer import Peer
from kestrel.log.route import Route, Voter
from kestrel.log.timing import Now
from kestrel.meta import codec
from kestrel.meta.store import Item
from kestrel.storage.wal import Wal
from tests.log.test_mending import ENTRIES, ROUTE, Log, replica, talk

NOW = Now(0, 0)
OF_A = Route(0, (Voter("a", "a1", 3), Voter("c", "c1", 3), Voter("b")), 3, "a", 4, 2)
OF_B = Route(0, (Voter("b", "b1", 3), Voter("c", "c1", 3), Voter("a")), 3, "b", 4, 2)


def two_leaders():
    """Both name c as a voter, and c follows a."""
    replicas = {name: replica(name, f"{name}1", Log(ENTRIES)) for name in "abc"}
    for name, route in zip("abc", (OF_A, OF_B, OF_A), strict=True):
        replicas[name].learn(route, NOW)
    return replicas


def test_only_the_term_that_has_a_follower_commits_and_the_other_gives_way():
    replicas = two_leaders()
    talk(replicas, 3)
    assert replicas["a"].commit > 4 and replicas["b"].commit == 3
    assert replicas["a"].twin == replicas["c"].twin == OF_B
    assert [(each.route, each.diverged) for each in replicas.values()] == [(OF_A, False), (OF_A, True), (OF_A, False)]
    assert OF_A.replaces(OF_B) and replica("b", "b2", replicas["b"].log, OF_A).diverged


def test_a_later_change_of_the_twin_is_not_followed():
    b = two_leaders()["b"]
    b.learn(later := replace(OF_A, change=3), NOW)
    assert (b.route, b.twin) == (OF_B, later)


def test_the_next_term_names_its_parent_and_the_twins_log_is_dropped():
    replicas = two_leaders()
    b = replicas.pop("b")
    talk(replicas, 2)
    for each in replicas.values():
        each.level = 8
    replicas["a"].fence()
    following = talk(replicas, 5, start=2)[0]
    for each in b, *replicas.values():
        each.learn(following, Now(7, 0))
    assert following.term == 4 and [each.diverged for each in (b, *replicas.values())] == [True, False, False]


@pytest.mark.parametrize("stored", [OF_A, OF_B, replace(OF_B, change=9)])
def test_a_recovery_goes_on_from_the_term_that_two_logs_have_entered(stored):
    key = f"{ROUTES}0"
    versions = versions_of([Item(key, codec.encode(stored), 1)], 0)
    values, absent = rebuild(versions, {name: {0: 3} for name in "abc"}, [OF_A, OF_B, OF_A])
    rebuilt = codec.decode(values[key], Route, key)
    assert rebuilt.leader == "a" and not absent
    logs = {name: each.log for name, each in two_leaders().items()}
    assert [replica(name, f"{name}2", log, rebuilt).diverged for name, log in logs.items()] == [False, True, False]


def test_a_node_does_not_start_beside_the_twin_of_its_logs_term(tmp_path):
    wal = Wal(tmp_path, lambda: None)
    try:
        wal.log(0).adopt(3, 0, OF_B)
        require_known_terms({0: OF_B}, wal, lambda _: False)
        with pytest.raises(Conflict, match="term 3 of partition 0 a second time"):
            require_known_terms({0: OF_A}, wal, lambda _: False)
    finally:
        wal.close()


def test_a_peer_whose_log_ends_within_an_entry_is_ignored_until_it_starts_again(tmp_path):
    def ack(run, position):
        return Ack(ROUTE, run, position, position, 1.0, Face(0), False, False, False, Fitness.FIT)

    wal, peer = Wal(tmp_path, lambda: None), Peer("b")
    try:
        (log := wal.log(0)).adopt(2, 0, ROUTE)
        log.append(entry := Entry(1, 10, 0, True, b"x"))
        for _ in range(2):
            peer.acknowledged(ack("b1", 5), 0)
            assert peer.next_batch(log) == (None, []) and peer.synced == 0
        peer.acknowledged(ack("b2", 0), 0)
        assert peer.next_batch(log) == (None, [entry])
    finally:
        wal.close()
