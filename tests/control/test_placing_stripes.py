import random
from collections import Counter

import pytest

from kestrel.control.placement import Condition, next_plans, stripe_plans
from kestrel.log.route import Plan
from kestrel.timeline.stripes import stripe_number
from tests.control.test_placement import carried_out, changed, cluster, placed

LOAD = 150_000


def spread(hosts, count, homes=(0, 20_000, 20_000)):
    numbers, standings = [stripe_number(0, serial + 1) for serial in range(count)], placed(hosts, homes)
    plans = stripe_plans(hosts, standings, numbers, LOAD)
    return standings + [carried_out(plan, LOAD)._replace(group=numbers[0]) for plan in plans]


def settle(hosts, standings):
    by_number = {each.plan.partition: each for each in standings}
    for _ in range(20 * len(standings)):
        if not (plans := next_plans(hosts, [*by_number.values()])):
            return [*by_number.values()]
        for plan in plans:
            by_number[plan.partition] = by_number[plan.partition]._replace(plan=plan, route=carried_out(plan).route)
    raise AssertionError("the plans don't converge")


def trios(standings):
    return {frozenset(name.split("-")[0] for name in each.plan.nodes) for each in standings if each.group}


def are_disjoint(standings):
    return len(frozenset().union(*trios(standings))) == 3 * len(trios(standings))


def leaders(standings):
    return Counter(each.plan.nodes[0] for each in standings if each.group)


@pytest.mark.parametrize("seed", range(30))
def test_stripes_get_leaders_of_their_own_on_disjoint_trios_across_zones(seed):
    rng = random.Random(seed)
    hosts = cluster(3 * rng.randint(1, 8), nodes := rng.randint(1, 3), zones := rng.choice([1, 3]))
    standings, zone_of = spread(hosts, count := rng.randint(2, min(16, len(hosts)))), {h.name: h.zone for h in hosts}
    assert len(leaders(standings)) == count and are_disjoint(standings)
    if nodes == 1:  # Each replica has a node of its own, while there are enough.
        assert len(trios(standings)) == min(count, len(hosts) // 3)
    else:
        assert len(trios(standings)) <= (count + 1) // 2
    assert all(len({zone_of[name] for name in each.plan.nodes}) == zones for each in settle(hosts, standings))


def test_balancing_leaves_new_stripes_on_their_trios_although_other_machines_are_idle():
    standings = spread(hosts := cluster(24, 2), 8)
    assert trios(settle(hosts, standings)) == trios(standings)


def test_one_machine_takes_a_lost_ones_place_in_its_trio():
    standings = spread(hosts := cluster(9, 2), 2)
    ((lost, *_),) = map(sorted, trios(standings))
    for name in f"{lost}-0", f"{lost}-1":
        hosts = changed(hosts, name, retired=True, condition=Condition.DOWN)
    (trio,) = trios(settle(hosts, standings))
    assert lost not in trio


def test_homes_keep_leaders_of_their_own_although_their_stripes_take_the_events():
    hosts = cluster(18, 2)
    standings = [each._replace(striped_per_s=3 * LOAD) for each in placed(hosts, [0.0] * 6)]
    for home in range(6):
        numbers = [stripe_number(home, serial) for serial in (1, 2, 3)]
        plans = stripe_plans(hosts, standings, numbers, 0.0)
        standings += [carried_out(plan, LOAD)._replace(group=numbers[0]) for plan in plans]
    homes = {each.plan.nodes[0] for each in settle(hosts, standings)[:6]}
    assert len(homes) == 6 and not homes & leaders(settle(hosts, standings)).keys()


def test_no_node_both_leads_and_follows_while_others_are_free():
    standings = spread(cluster(24, 2), 12, homes=(0,) * 6)
    led = {each.plan.nodes[0] for each in standings}
    assert not led & {name for each in standings if each.group for name in each.plan.nodes[1:]}


def test_new_stripes_are_led_from_the_faster_machines():
    hosts = [each._replace(was_slow=True) if int(each.machine[1:]) % 2 else each for each in cluster(24, 2)]
    assert not leaders(spread(hosts, 8)).keys() & {each.name for each in hosts if each.was_slow}


def test_a_busy_log_does_not_return_to_a_slow_machine_although_its_new_leader_has_another():
    hosts = [each._replace(was_slow=True) if each.machine == "m1" else each for each in cluster(9)]
    plans = Plan(0, ("m0-0", "m1-0", "m2-0")), Plan(1, ("m0-0", "m1-0", "m3-0"))
    standings = settle(hosts, [carried_out(plan, 2 * LOAD) for plan in plans])
    led = {each.plan.nodes[0] for each in standings}
    assert len(led) == 2 and "m1-0" not in led


@pytest.mark.parametrize(("free_bytes", "count"), [(30e9, 2), (4e12, 1)])
def test_stripes_share_a_trio_only_if_its_disks_last_a_day(free_bytes, count):
    hosts = [each._replace(free_bytes=free_bytes) for each in cluster(24, 2)]
    standings = settle(hosts, spread(hosts, 2))
    assert len(trios(standings)) == count and are_disjoint(standings)


def test_busy_stripes_neither_open_on_the_fullest_disks_nor_move_there():
    hosts = [each._replace(free_bytes=5e9 if int(each.machine[1:]) > 8 else 100e9) for each in cluster(12, 2)]
    for standings in spread(hosts, 8), settle(hosts, spread(hosts[:6], 8)):
        used = frozenset().union(*trios(standings))
        assert len(used) > 3 and not used & {"m9", "m10", "m11"}


def test_retiring_stripes_are_not_moved_for_balance():
    retiring = [each._replace(group=None) for each in spread(cluster(3), 6, homes=())]
    assert len(retiring) == 6 and next_plans(cluster(12), retiring) == []


def test_crowded_stripes_move_to_new_machines():
    standings = settle(cluster(12), spread(cluster(3), 12))
    assert len(leaders(standings)) >= 9 and max(leaders(standings).values()) <= 2


@pytest.mark.parametrize("count", [4, 7])
def test_each_replica_gets_a_node_of_its_own_while_there_are_enough(count):
    standings = spread(cluster(24, 2), count, homes=(LOAD,) * 6)
    assert max(Counter(name for each in standings for name in each.plan.nodes).values()) == 1


def test_a_machine_that_has_just_been_slow_gets_no_new_stripe():
    hosts = [each._replace(was_slow=True) if int(each.machine[1:]) % 4 == 0 else each for each in cluster(24, 2)]
    assert not frozenset().union(*trios(spread(hosts, 6))) & {each.machine for each in hosts if each.was_slow}


@pytest.mark.parametrize("load", [30_000, 2 * LOAD])
def test_a_machine_that_has_just_been_slow_keeps_its_logs_and_leads_no_more(load):
    hosts = [each._replace(was_slow=True) if each.machine == "m1" else each for each in cluster(4)]
    plans = Plan(0, ("m0-0", "m1-0", "m2-0")), Plan(1, ("m0-0", "m1-0", "m2-0")), Plan(2, ("m2-0", "m3-0", "m0-0"))
    assert "m1-0" not in {each.plan.nodes[0] for each in settle(hosts, [carried_out(plan, load) for plan in plans])}
    assert not next_plans(hosts[:3], [carried_out(Plan(0, ("m1-0", "m0-0", "m2-0")), load)])


def test_no_replica_moves_for_balance_to_a_node_whose_loop_is_busy():
    hosts = [each._replace(is_busy=each.machine != "m5") for each in cluster(6)]
    standings = settle(hosts, spread(cluster(3), 6))
    assert {name for each in standings for name in each.plan.nodes} == {"m0-0", "m1-0", "m2-0", "m5-0"}
