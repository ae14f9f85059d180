import random
from collections import Counter

import pytest

from kestrel.control.placement import Condition, next_plans, stripe_plans
from kestrel.control.spreading import FALL_AFTER_S, Demand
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
    hosts = cluster(3 * rng.randint(1, 8), rng.randint(1, 3), zones := rng.choice([1, 3]))
    standings, zone_of = spread(hosts, count := rng.randint(2, min(16, len(hosts)))), {h.name: h.zone for h in hosts}
    assert len(leaders(standings)) == count and are_disjoint(standings)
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


def test_crowded_stripes_move_to_new_machines():
    standings = settle(cluster(12), spread(cluster(3), 12))
    assert len(leaders(standings)) >= 9 and max(leaders(standings).values()) <= 2


def test_logs_are_added_within_seconds_and_removed_only_after_a_long_quiet():
    demand, logs, changes = Demand(300_000), 1, []
    rates = [290_000] * 60 + [900_000] + [290_000] * 59 + [900_000] * 60 + [500_000] * 3600 + [100_000] * 3600
    for now, rate in enumerate(rates):
        if logs != (logs := demand.logs(logs, rate, 24, now)):
            changes.append((now, logs))
    assert changes == [(122, 6), (3780 + FALL_AFTER_S, 1)]


def test_a_partition_gets_no_more_logs_than_there_are_nodes_and_loses_none_with_a_node():
    demand = Demand(300_000)
    assert [demand.logs(1, 5e6, 6, now) for now in range(3)][-1] == 6
    assert {demand.logs(6, 5e6, 4, now) for now in range(3, 4000)} == {6}
