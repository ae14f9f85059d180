"""The second standby stops folding while all three machines are out of cores. One standby is always warm."""

from itertools import combinations
from unittest.mock import Mock

import pytest

from kestrel.control.effort import RELIEVED_AFTER_S, SATURATED_AFTER_S, Efforts, Saturation
from kestrel.control.escapes import Escapes
from kestrel.load.pace import Pace
from kestrel.log import timing
from kestrel.log.leader import Leader
from kestrel.log.route import Plan
from tests.log.test_mending import ENTRIES, Log, replica, talk


class Trio:
    def __init__(self, saturated):
        self.replicas, self.now = {name: replica(name, f"{name}1", Log([*ENTRIES])) for name in "abc"}, 0.0
        self.replicas["a"].leader = Leader(self.replicas["a"], timing.Now(0, 0), {})
        for name, each in self.replicas.items():
            each.warm, each.saturated = True, name in saturated

    def folding_after(self, seconds):
        """Each replica builds and drops its fold as soon as it is told to."""
        for _ in range(int(seconds * 4)):
            talk(self.replicas, 0.25, self.now)
            self.now += 0.25
            for each in self.replicas.values():
                each.warm = each.should_fold
        return "".join(name for name, each in self.replicas.items() if each.warm)


@pytest.mark.parametrize("saturated", [*combinations("abc", 2), "abc"], ids="".join)
def test_a_fold_is_dropped_only_if_all_three_machines_are_saturated(saturated):
    assert Trio(saturated).folding_after(2) == ("ab" if len(saturated) == 3 else "abc")


def test_the_fold_comes_back_only_when_its_own_machine_has_room():
    trio = Trio("abc")
    assert trio.folding_after(1) == "ab"
    trio.replicas["a"].saturated = trio.replicas["b"].saturated = False
    assert trio.folding_after(1) == "ab"
    trio.replicas["c"].saturated = False
    assert trio.folding_after(1) == "abc"


def test_the_fold_comes_back_when_the_other_standby_is_gone():
    trio = Trio("abc")
    assert trio.folding_after(1) == "ab"
    del trio.replicas["b"]
    assert trio.folding_after(2) == "ac"


def test_a_replica_that_the_plan_puts_forward_folds_again():
    trio = Trio("abc")
    assert trio.folding_after(1) == "ab"
    trio.replicas["a"].plan = Plan(0, ("a", "c", "b"))
    assert trio.folding_after(2) == "ac"


@pytest.mark.parametrize(("saturated", "hands_over"), [("a", True), ("bc", True), ("ab", True), ("abc", False)])
def test_a_leader_that_loses_time_hands_over_unless_it_and_its_heirs_are_all_saturated(saturated, hands_over):
    trio = Trio(saturated)
    trio.folding_after(1)
    leader, slow = trio.replicas["a"], Pace(busy=0.5, lost=0.4, wait_s=0.02)
    escapes = Escapes(Mock(open_routes=dict), Mock(meter=Mock(recent=slow, lasting=slow)), Efforts())
    for _ in range(4):
        escapes.review({0: leader}, trio.now)
        trio.folding_after(0.25)
    assert leader.fenced is hands_over


@pytest.mark.parametrize(
    ("cores", "free", "stolen", "is_saturated"),
    [(32, 0.1, 0, False), (32, 0.03, 0, True), (4, 0.35, 0, False), (4, 0.1, 0.45, False), (3, 0.25, 0, True)],
)
def test_a_machine_is_saturated_only_if_the_load_leaves_about_a_core_or_less(cores, free, stolen, is_saturated):
    saturation = Saturation(cores)
    assert [saturation.observe(free, 0.9, now, stolen) for now in range(10)][-1] is is_saturated


def test_saturation_must_last_and_be_partly_the_nodes_own_and_it_ends_slowly():
    saturation, seconds = Saturation(cores=3), iter(range(10_000))

    def after(length_s, free, loop=0.6):
        return [saturation.observe(free, loop, next(seconds)) for _ in range(int(length_s))][-1]

    assert not after(60, free=0.0, loop=0.1)
    assert not after(SATURATED_AFTER_S - 1, free=0.0)
    assert not after(60, free=0.5)
    assert after(SATURATED_AFTER_S, free=0.3)
    assert after(60, free=0.5)
    assert after(RELIEVED_AFTER_S - 1, free=0.9)
    assert not after(1, free=0.9)
