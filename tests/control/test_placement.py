import random
from collections import Counter

import pytest

from kestrel.cluster.records import Member
from kestrel.control.homes import HomeFinder, Room
from kestrel.control.placement import REPAIRS_AT_ONCE, Condition, Host, Standing, first_plans, next_plans
from kestrel.log.route import Plan, Route, Voter


def cluster(machines, nodes_each=1, zones=1):
    return [Host(f"m{m}-{n}", f"m{m}", f"z{m % zones}") for m in range(machines) for n in range(nodes_each)]


def carried_out(plan, load=0.0):
    return Standing(plan, Route(plan.partition, tuple(map(Voter, plan.nodes)), leader=plan.nodes[0]), load)


def placed(hosts, loads):
    return [carried_out(plan, loads[plan.partition]) for plan in first_plans(hosts, [], range(len(loads)))]


def settle(hosts, standings):
    """Carries out plans until there are no more. Returns the result and the number of moves."""
    standings, moves = list(standings), 0
    while plans := next_plans(hosts, standings):
        moves += len(plans)
        assert moves < 20 * len(standings), "the plans don't converge"
        for plan in plans:
            standings[plan.partition] = carried_out(plan, standings[plan.partition].events_per_s)
    return standings, moves


def changed(hosts, name, **fields):
    return [host._replace(**fields) if host.name == name else host for host in hosts]


def ranks(standings, rank):
    return Counter(standing.plan.nodes[rank] for standing in standings)


@pytest.mark.parametrize("added", [Condition.FIT, Condition.SUSPECT])
def test_replicas_leave_full_disks_but_only_for_fit_nodes(added):
    hosts = cluster(6)
    standings = placed(hosts[:3], [0.0] * 6)
    full = [host._replace(condition=Condition.LEAVING, full=True) for host in hosts[:3]]
    standings, _ = settle(full + [host._replace(condition=added) for host in hosts[3:]], standings)
    expected = hosts[3:] if added == Condition.FIT else full
    assert {name for standing in standings for name in standing.plan.nodes} == {host.name for host in expected}


def test_leaders_are_spread_again_while_all_nodes_are_on_probation():
    hosts = [host._replace(condition=Condition.SUSPECT) for host in cluster(3)]
    standings, _ = settle(hosts, [carried_out(Plan(number, ("m0-0", "m1-0", "m2-0"))) for number in range(6)])
    assert max(ranks(standings, 0).values()) <= 3
    moving = standings[0]._replace(route=Route(0, standings[0].route.voters, leader=standings[0].plan.nodes[1]))
    assert next_plans(hosts, [moving, *standings[1:]]) == []


def test_two_fit_nodes_share_the_lead_while_the_third_is_on_probation():
    hosts = changed(cluster(3), "m2-0", condition=Condition.SUSPECT)
    standings, _ = settle(hosts, [carried_out(Plan(number, ("m0-0", "m1-0", "m2-0"))) for number in range(6)])
    assert ranks(standings, 0)["m1-0"] >= 2 and ranks(standings, 2) == {"m2-0": 6}


@pytest.mark.parametrize("planned_leader", [Condition.SUSPECT, Condition.FIT])
def test_the_heir_of_a_slow_leader_is_adopted_at_once_and_holds_up_no_balancing(planned_leader):
    """Bug 1762. On shared machines there is nearly always such an heir."""
    hosts, trio = changed(cluster(6), "m3-0", condition=planned_leader), ("m0-0", "m1-0", "m2-0")
    escaped = carried_out(adopted := Plan(0, ("m4-0", "m3-0", "m5-0")))._replace(rested=False)
    crowded = [carried_out(Plan(number, trio))._replace(rested=number == 1) for number in (1, 2, 3)]
    before = escaped._replace(plan=Plan(0, ("m3-0", "m4-0", "m5-0")), has_escaped=True)
    assert next_plans(hosts, [before, *crowded]) == [adopted]
    assert [plan.partition for plan in next_plans(hosts, [escaped, *crowded])] == [1]


def test_too_few_machines_get_no_plans():
    assert first_plans(cluster(2, nodes_each=8), [], range(6)) == []


@pytest.mark.parametrize(("machines", "nodes_each", "partitions"), [(3, 1, 6), (3, 4, 12), (6, 1, 6), (8, 2, 32)])
def test_first_placement_is_even_and_stays(machines, nodes_each, partitions):
    hosts = cluster(machines, nodes_each)
    standings = placed(hosts, [0] * partitions)
    for rank in range(3):
        assert set(ranks(standings, rank).values()) == {partitions // len(hosts)}
    assert next_plans(hosts, standings) == []


@pytest.mark.parametrize("seed", range(40))
def test_any_cluster_settles_with_copies_apart_and_off_retired_nodes(seed):
    rng = random.Random(seed)
    zones = rng.choice([1, 2, 3, 4])
    hosts = cluster(rng.randint(7, 14), rng.randint(1, 3), zones)
    standings = placed(hosts, [rng.paretovariate(1) * 5000 for _ in range(rng.randint(1, 40))])
    for host in rng.sample(hosts, 3):
        hosts = changed(hosts, host.name, retired=True, condition=rng.choice([Condition.DOWN, Condition.LEAVING]))
    staying = {host.name: host for host in hosts if not host.retired}
    for standing in settle(hosts, standings)[0]:
        chosen = [staying[name] for name in standing.plan.nodes]
        assert len({host.machine for host in chosen}) == 3
        assert len({host.zone for host in chosen}) == min(3, len({host.zone for host in staying.values()}))


def test_a_whale_gets_its_node_to_itself():
    hosts = cluster(3, nodes_each=2)
    standings, _ = settle(hosts, placed(hosts, [400_000] + [20_000] * 11))
    whale = standings[0].plan.nodes[0]
    assert all(whale not in standing.plan.nodes for standing in standings[1:])


def test_on_three_nodes_a_whale_leader_leads_nothing_else():
    hosts = cluster(3)
    standings, _ = settle(hosts, placed(hosts, [400_000] + [20_000] * 5))
    assert ranks(standings, 0)[standings[0].plan.nodes[0]] == 1


def test_noise_moves_next_to_nothing():
    rng = random.Random(1)
    hosts = cluster(6, nodes_each=2)
    loads = [100_000 / rank for rank in range(1, 25)]
    standings, _ = settle(hosts, placed(hosts, loads))
    moves = []
    for _ in range(100):
        noisy = [
            s._replace(events_per_s=load * rng.uniform(0.95, 1.05)) for s, load in zip(standings, loads, strict=True)
        ]
        standings, made = settle(hosts, noisy)
        moves.append(made)
    assert sum(moves[20:]) == 0


def test_new_nodes_get_their_share_a_little_at_a_time():
    standings = placed(cluster(3), [10_000] * 12)
    hosts = cluster(6)
    (plan,) = next_plans(hosts, standings)
    standings[plan.partition] = standings[plan.partition]._replace(plan=plan)
    assert next_plans(hosts, standings) == []
    standings[plan.partition] = carried_out(plan, 10_000)
    leaders = ranks(settle(hosts, standings)[0], 0)
    assert len(leaders) == 6 and max(leaders.values()) <= 3


def test_a_node_that_is_down_keeps_its_voters_but_goes_last():
    hosts = cluster(5)
    before = placed(hosts, [0] * 10)
    after, _ = settle(changed(hosts, "m0-0", condition=Condition.DOWN), before)
    assert [set(standing.plan.nodes) for standing in after] == [set(standing.plan.nodes) for standing in before]
    assert "m0-0" not in ranks(after, 0) + ranks(after, 1)


def test_a_suspect_gets_leadership_back_only_after_its_probation():
    hosts = cluster(3)
    standings, _ = settle(changed(hosts, "m0-0", condition=Condition.DOWN), placed(hosts, [0] * 6))
    assert next_plans(changed(hosts, "m0-0", condition=Condition.SUSPECT), standings) == []
    assert set(ranks(settle(hosts, standings)[0], 0).values()) == {2}


def test_whoever_took_over_stays_the_leader():
    hosts = changed(cluster(3), "m0-0", condition=Condition.SUSPECT)
    standing = carried_out(Plan(0, ("m0-0", "m1-0", "m2-0"), trust_disks_in_term=4))
    standing = standing._replace(route=Route(0, standing.route.voters, leader="m2-0"))
    assert next_plans(hosts, [standing]) == [Plan(0, ("m2-0", "m0-0", "m1-0"), trust_disks_in_term=4)]


def test_nodes_not_yet_heard_from_lose_nothing():
    hosts = cluster(6)
    standings = placed(hosts[:3], [50_000] * 6)
    assert next_plans([host._replace(condition=Condition.UNKNOWN) for host in hosts[:3]] + hosts[3:], standings) == []


def test_repairs_come_a_few_at_a_time_and_skip_partitions_without_a_leader():
    hosts = cluster(4)
    standings = placed(hosts, [0] * 40)
    hosts = changed(hosts, "m0-0", condition=Condition.DOWN, retired=True)

    def promoted_again(standings):
        return [p for p in next_plans(hosts, standings) if set(p.nodes) != set(standings[p.partition].plan.nodes)]

    assert len(promoted_again(standings)) == REPAIRS_AT_ONCE
    assert promoted_again([standing._replace(led=False) for standing in standings]) == []


def test_a_move_to_a_node_that_dies_is_called_off():
    standing = carried_out(Plan(0, ("m0-0", "m1-0", "m2-0")))._replace(plan=Plan(0, ("m0-0", "m1-0", "m3-0")))
    hosts = changed(cluster(4), "m3-0", condition=Condition.DOWN)
    assert next_plans(hosts, [standing]) == [Plan(0, ("m0-0", "m1-0", "m2-0"))]


def rooms(count, free=lambda index: 2**40):
    return [Room(Member(f"h{i}", "", "", f"m{i // 2}", (), f"z{i // 2 % 3}"), free(i)) for i in range(count)]


def test_history_follows_free_space_and_spreads_over_zones():
    finder = HomeFinder(rooms(60, lambda index: 2**42 if index % 2 else 2**40))
    chosen = [finder.homes(partition, day) for partition in range(20) for day in range(100)]
    assert all(len({member.zone for member in members}) == 3 for members in chosen)
    on_large = sum(int(member.name[1:]) % 2 for members in chosen for member in members)
    assert 0.77 < on_large / (3 * len(chosen)) < 0.83


def test_one_more_history_node_takes_only_its_share():
    before, after = HomeFinder(rooms(30)), HomeFinder(rooms(31))
    gained = Counter(m.name for day in range(1000) for m in set(after.homes(0, day)) - set(before.homes(0, day)))
    assert gained.keys() == {"h30"} and gained["h30"] < 150


def test_history_never_shares_a_machine():
    assert len(HomeFinder(rooms(4)).homes(0, 0)) == 2
    assert HomeFinder([]).homes(0, 0) == []


def test_an_order_to_trust_the_disks_brings_in_other_nodes():
    hosts = changed(changed(cluster(5), "m1-0", condition=Condition.DOWN), "m2-0", condition=Condition.DOWN)
    standing = carried_out(Plan(0, ("m0-0", "m1-0", "m2-0"), trust_disks_in_term=1))._replace(led=False)
    while plans := next_plans(hosts, [standing]):
        standing = standing._replace(plan=plans[0])
    assert set(standing.plan.nodes) == {"m0-0", "m3-0", "m4-0"}


def test_replicas_return_to_a_zone_together_although_its_machines_were_slow():
    hosts = [host._replace(was_slow=True) if host.zone == "z2" else host for host in cluster(6, zones=3)]
    standings = placed([host for host in hosts if host.zone != "z2"], [1000.0] * 6)
    zones = {host.name: host.zone for host in hosts}
    plans = next_plans(hosts, standings)
    assert [len({zones[name] for name in plan.nodes}) for plan in plans] == [3] * 6
    assert all(plan.nodes[0] == standings[plan.partition].plan.nodes[0] for plan in plans)


def moving_to_the_third_zone(partitions):
    hosts = cluster(9, zones=3)
    standings = placed([host for host in hosts if host.zone != "z2"], [0.0] * partitions)
    for plan in next_plans(hosts, standings):
        standings[plan.partition] = standings[plan.partition]._replace(plan=plan)
    return hosts, standings


def test_a_move_that_is_given_up_leaves_the_sound_replica_where_it_is():
    hosts, standings = moving_to_the_third_zone(7)
    hosts += [Host("idle", "idle", "z0"), Host("idler", "idler", "z1")]
    stuck = frozenset(host.name for host in hosts if host.zone == "z2")
    plans = next_plans(hosts, [each._replace(shunned=stuck) for each in standings])
    assert len(plans) == 7 and all({*plan.nodes} == {*standings[plan.partition].route.nodes} for plan in plans)


def test_moves_to_a_zone_hold_up_no_repair():
    hosts, standings = moving_to_the_third_zone(REPAIRS_AT_ONCE + 1)
    (waiting,) = (each.plan for each in standings if not each.promoting)
    hosts = changed(hosts, waiting.nodes[2], condition=Condition.DOWN, retired=True)
    (plan,) = (each for each in next_plans(hosts, standings) if each.partition == waiting.partition)
    assert waiting.nodes[2] not in plan.nodes
