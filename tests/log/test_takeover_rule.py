"""Which replies to a fence are enough to end a term."""

import pytest
from msgspec.structs import replace

from kestrel.cluster.rebuild import rebuild, versions_of
from kestrel.cluster.records import ROUTES
from kestrel.log.messages import Fenced
from kestrel.log.places import after_recovery, place_of
from kestrel.log.route import Route, Voter
from kestrel.log.vouching import covers, rests_on_crashed_runs
from kestrel.meta import codec
from kestrel.meta.store import Item

PLACED = Route(0, tuple(Voter(node, place_of(1) + node) for node in "abc"), leader="a")


def reply(route, node, state):
    return Fenced(route, node if state == "running" else "another run", 10, intact=state != "emptied")


@pytest.mark.parametrize(
    ("voting", "states", "enough"),
    [
        ("abc", "running running -", True),
        ("abc", "running - -", False),
        ("abc", "running restarted -", False),
        ("abc", "running emptied -", False),
        ("abc", "restarted restarted -", False),
        ("abc", "restarted restarted restarted", True),
        ("abc", "restarted restarted emptied", True),
        ("abc", "running restarted emptied", True),
        ("abc", "restarted emptied emptied", False),
        ("abc", "running emptied emptied", False),
        ("ab", "running - -", True),
        ("ab", "restarted - restarted", False),
        ("ab", "restarted restarted -", True),
    ],
)
def test_every_pair_that_could_have_committed_is_accounted_for(voting, states, enough):
    route = Route(0, tuple(Voter(node, node if node in voting else "") for node in "abc"), term=5)
    replies = {n: reply(route, n, state) for n, state in zip("abc", states.split(), strict=True) if state != "-"}
    assert covers(route, replies) is enough


@pytest.mark.parametrize(("may_grow_back", "held", "covered"), [(True, 12, False), (True, 10, True), (False, 12, True)])
def test_a_takeover_waits_for_records_that_only_an_unreadable_disk_may_hold(may_grow_back, held, covered):
    route = Route(0, tuple(Voter(node, node) for node in "abc"))
    replies = {node: Fenced(route, "another run", 10, intact=True) for node in "ab"}
    replies["c"] = Fenced(route, "another run", 4, intact=True, held=held, may_grow_back=may_grow_back)
    assert covers(route, replies) == covered


@pytest.mark.parametrize(
    ("states", "covered"),
    [
        ("torn torn torn", True),
        ("torn sound sound", True),
        ("torn emptied sound", False),
        ("torn emptied running", False),
        ("torn running emptied", False),
        ("running running torn", True),
        ("torn short sound", False),
    ],
)
def test_a_log_whose_last_batch_was_cut_off_vouches_only_beside_another_sound_disk(states, covered):
    route = Route(0, tuple(Voter(node, node) for node in "abc"))
    replies = {
        node: replace(reply(route, node, state), torn=state == "torn", held=12 * (state == "short"))
        for node, state in zip("abc", states.split(), strict=True)
    }
    assert covers(route, replies) == covered


@pytest.mark.parametrize(
    ("states", "covered"),
    [
        ("copied copied copied", False),
        ("restarted copied copied", False),
        ("copied copied running", False),
        ("copied emptied restarted", False),
        ("running copied copied", True),
        ("copied restarted restarted", True),
        ("moved moved moved", True),
        ("undated undated undated", False),
    ],
)
def test_copies_of_crashed_folders_do_not_vouch_for_each_other(states, covered):
    """The first replica led. A folder that was moved had been stopped cleanly."""
    assert covers(PLACED, replies_from_folders(states)) == covered


@pytest.mark.parametrize(
    ("states", "covered"),
    [
        ("copied copied copied", False),
        ("restarted copied copied", False),
        ("copied restarted restarted", True),
        ("moved moved moved", True),
        ("moved moved emptied", True),
        ("moved emptied emptied", False),
    ],
)
def test_a_rebuilt_route_still_tells_copies_of_crashed_folders(states, covered):
    route, key = PLACED, f"{ROUTES}0"
    for _ in range(2):
        values, _ = rebuild(versions_of([Item(key, codec.encode(route), 1)], 0), {node: {0: 1} for node in "abc"})
        route = codec.decode(values[key], Route, key)
        assert covers(route, replies_from_folders(states)) == covered


@pytest.mark.parametrize(
    ("restarted", "covered"),
    [
        ({}, True),
        ({"acknowledged": 0}, True),
        ({"torn": True}, True),
        ({"acknowledged": None}, False),
        ({"acknowledged": 11}, False),
        ({"last": 9}, False),
        ({"held": 11}, False),
        ({"intact": False}, False),
        ({"incarnation": place_of(2) + "next"}, False),
    ],
    ids=str,
)
def test_beside_a_dead_machine_a_crashed_replica_counts_only_with_its_whole_proof(restarted, covered):
    replies = replies_from_folders("restarted restarted running")
    replies = {"b": replace(replies["b"], **{"acknowledged": 10} | restarted), "c": replies["c"]}
    assert covers(PLACED, replies) == covered
    assert rests_on_crashed_runs(PLACED, replies)


def test_a_crashed_leaders_proof_does_not_cover_what_two_copied_followers_committed():
    replies = replies_from_folders("restarted copied copied")
    assert not covers(PLACED, replies | {"a": replace(replies["a"], acknowledged=10)})


def test_a_rebuilt_route_takes_no_proof_from_a_machines_memory():
    voters = tuple(replace(voter, incarnation=after_recovery(voter.incarnation)) for voter in PLACED.voters)
    replies = replies_from_folders("restarted restarted restarted")
    replies = {node: replace(replies[node], acknowledged=10) for node in "bc"}
    assert covers(PLACED, replies) and not covers(replace(PLACED, voters=voters), replies)


def replies_from_folders(states):
    route, places, replies = PLACED, {"copied": place_of(2), "moved": place_of(2), "undated": ""}, {}
    for voter, state in zip(route.voters, states.split(), strict=True):
        run = voter.incarnation if state == "running" else places.get(state, place_of(1)) + "next"
        replies[voter.node] = Fenced(
            route, run, 10, state != "emptied", ended=(voter.incarnation,) * (state == "moved")
        )
    return replies
