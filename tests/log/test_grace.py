"""A leader that is short of CPU keeps its partitions through late heartbeats, and a dead one is still replaced."""

import pytest
from msgspec.structs import replace

from kestrel.log import timing
from kestrel.log.candidate import Candidate, Phase
from kestrel.log.grace import Grace
from kestrel.log.leader import Leader
from tests.log.test_mending import ENTRIES, Log, replica, talk


def grace_after(lags_s):
    grace = Grace()
    return [grace.observe(lag_s, step / 10) for step, lag_s in enumerate(lags_s)][-1]


def test_only_lasting_lag_earns_grace_and_only_while_it_lasts():
    assert grace_after([0.03] * 50) == grace_after([0.0, 5.0, 0.0, 0.4, 0.0]) == 0
    assert 0.5 < grace_after([0.1] * 3) < grace_after([0.3] * 3) == timing.LONGEST_GRACE
    assert grace_after([0.3] * 20 + [0.0] * 110) == 0


@pytest.mark.parametrize("grace_s", [0.0, 1.0])
def test_followers_wait_for_as_long_as_their_leader_has_asked(grace_s):
    replicas = {name: replica(name, f"{name}1", Log([*ENTRIES])) for name in "abc"}
    leader = replicas["a"]
    leader.leader, leader.grace_s = Leader(leader, timing.Now(0, 0), {}), grace_s
    for each in replicas.values():
        each.warm = True
    talk(replicas, 1)
    del replicas["a"]
    talk(replicas, grace_s + 0.3, start=1)
    assert not any(each.candidate or each.fenced for each in replicas.values())
    talk(replicas, 0.5, start=grace_s + 1.3)
    assert any(each.fenced for each in replicas.values())


def test_busy_followers_wait_longer_for_a_new_leaders_first_heartbeat():
    replicas = {name: replica(name, f"{name}1", Log([*ENTRIES])) for name in "bc"}
    for each in replicas.values():
        each.warm, each.grace_s = True, 1.0
    talk(replicas, 1.4)
    assert not any(each.candidate or each.fenced for each in replicas.values())
    talk(replicas, 0.5, start=1.4)
    assert any(each.fenced for each in replicas.values())


@pytest.mark.parametrize(("former", "takeovers"), [("a", 1), ("", 0)])
def test_a_new_logs_first_leader_has_replaced_nobody(former, takeovers):
    winner, now = replica("b", "b1", Log([*ENTRIES])), timing.Now(1, 0)
    winner.route = route = replace(winner.route, leader=former)
    winner.candidate = Candidate(winner, now, Phase.PRE_VOTE)
    winner.learn(replace(route, leader="b", term=route.term + 1, start=len(ENTRIES) + 1, change=route.change + 1), now)
    assert winner.leader and winner.takeovers == takeovers
