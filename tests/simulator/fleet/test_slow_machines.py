"""Whole nodes whose loops lose time. The meter, the leaders and the coordinator run as they ship."""

import asyncio
import contextlib
import time
from functools import partial

import pytest

from kestrel.control.coordinator import REST_S
from kestrel.control.placement import RELIEF_S
from kestrel.control.slowness import HOLD_S
from kestrel.log.pace import RELAPSE_S
from kestrel.log.timing import HAND_BACK
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import Traffic

SLICE_S = 0.04


@contextlib.asynccontextmanager
async def loaded(world, machines=3, partitions=1):
    await world.create(machines, partitions=partitions)
    await asyncio.sleep(REST_S)
    for process in world.processes.values():
        process.busy = 0.4
    traffic = Traffic(world)
    sending = asyncio.create_task(traffic.run(per_s=5, old_share=0))
    await asyncio.sleep(1)
    yield traffic
    sending.cancel()


@contextlib.contextmanager
def slowed(world, *names, slice_s=SLICE_S, **how):
    tasks = [asyncio.create_task(world.processes[name].stutter(slice_s=slice_s, **how)) for name in names]
    yield
    for task in tasks:
        task.cancel()


def terms(world):
    return sum(route.term for route in world.routes.values())


def folds(world):
    return [each.fold for process in world.processes.values() for each in process.node.partitions.values()]


@pytest.mark.parametrize(("seed", "slice_s"), [(0, SLICE_S), (1, 0.1)])
def test_a_slow_leader_and_a_slow_follower_leave_the_log_to_the_third_within_a_second(seed, slice_s):
    async def story(world):
        async with loaded(world) as traffic:
            (leader, second, third), before, warm = world.plans[0].nodes, terms(world), folds(world)
            with slowed(world, leader, second, slice_s=slice_s):
                await asyncio.sleep(1)
                assert world.routes[0].leader == third
                await asyncio.sleep(5)
            assert terms(world) == before + 1 and max(traffic.waits_s) < 1
            assert all(warm) and all(now is then for now, then in zip(folds(world), warm, strict=True))

    simulate(seed, story)


@pytest.mark.parametrize("seed", [0, 1])
@pytest.mark.parametrize(("share", "within_s"), [(0.55, 1), (0.4, 5)])
def test_the_slowest_hands_over_although_all_machines_lose_a_fifth_and_gets_its_log_back(seed, share, within_s):
    async def story(world):
        async with loaded(world, partitions=3):
            (leader, *followers), before = world.plans[0].nodes, terms(world)
            with slowed(world, *followers, slice_s=0.02, share=0.22):
                with slowed(world, leader, slice_s=0.02, share=0.22):
                    await asyncio.sleep(15)
                assert terms(world) == before
                with slowed(world, leader, share=share):
                    await asyncio.sleep(within_s)
                    assert world.routes[0].leader != leader
                with slowed(world, leader, slice_s=0.02, share=0.22):
                    await asyncio.sleep(HAND_BACK + 5)
                assert world.routes[0].leader == leader and terms(world) == before + 2

    simulate(seed, story)


def test_a_stand_in_that_leads_nothing_else_keeps_the_log():
    async def story(world):
        async with loaded(world):
            before = terms(world)
            with slowed(world, world.routes[0].leader):
                await asyncio.sleep(2)
            await asyncio.sleep(HAND_BACK + 5)
            assert terms(world) == before + 1

    simulate(0, story)


def test_status_names_a_machine_that_has_handed_over_although_most_others_lose_as_much():
    """Bug 1761."""

    async def story(world):
        async with loaded(world, machines=5):
            await asyncio.sleep(RELAPSE_S)
            slow, _, well = world.plans[0].nodes
            with slowed(world, *sorted(world.processes.keys() - {well})):
                await asyncio.sleep(3)
                found = {problem.subject: problem.what for problem in (await world.status()).problems}
                assert f"partition 0 is now led by {well}" in found[f"node {slow}"]
            await asyncio.sleep(HOLD_S + 2)
            (problem,) = (await world.status()).problems
            assert (problem.severity, problem.subject) == ("notice", f"node {slow}") and "was slow" in problem.what
            await asyncio.sleep(RELIEF_S)
            assert world.plans[0].nodes[0] == well and not (await world.status()).problems

    simulate(0, story)


def test_a_log_goes_back_to_a_leader_that_has_recovered_and_no_plan_changes():
    async def story(world):
        async with loaded(world, machines=4, partitions=4) as traffic:
            slow, plans, before = world.routes[0].leader, world.plans, terms(world)
            with slowed(world, slow):
                await asyncio.sleep(3)
                heir, (problem,) = world.routes[0].leader, (status := await world.status()).problems
                assert problem.subject == f"node {slow}" and "slow processor" in problem.what
                assert f"partition 0 is now led by {heir}" in problem.what
                assert [node.name for node in status.nodes if node.slow] == [slow]
                await asyncio.sleep(5)
                assert terms(world) == before + 1
            await asyncio.sleep(HAND_BACK + 1)
            assert world.routes[0].leader == slow and max(traffic.waits_s) < 1
            for process in world.processes.values():
                process.busy = 0.0
            await asyncio.sleep(RELIEF_S + 5)
            assert terms(world) == before + 2 and world.plans == plans
            roster = world.processes[status.coordinator].node.control.coordinator.roster
            assert not roster.records[slow].failures and not (await world.status()).problems

    simulate(0, story)


def test_a_stand_in_becomes_the_planned_leader_if_the_machine_stays_slow():
    async def story(world):
        async with loaded(world):
            (slow, *_), before = world.plans[0].nodes, terms(world)
            with slowed(world, slow):
                await asyncio.sleep(RELIEF_S - 5)
                assert world.plans[0].nodes[0] == slow
                await asyncio.sleep(10)
                assert world.plans[0].nodes[0] == world.routes[0].leader != slow and terms(world) == before + 1

    simulate(0, story)


@pytest.mark.parametrize("slice_s", [SLICE_S, 0.1, 0.6])
def test_nothing_moves_while_all_are_slow_alike(slice_s):
    async def story(world):
        async with loaded(world, partitions=3):
            before = terms(world)
            with slowed(world, *world.processes, slice_s=slice_s, share=0.5):
                await asyncio.sleep(15)
                assert terms(world) == before or slice_s > 0.5
                assert not any(route.relieved for route in world.routes.values())

    simulate(0, story)


def handovers_among_machines_that_stop_alike(seed):
    """These stops are nearly as far apart as the meter's window is long."""
    moves = []

    async def story(world):
        async with loaded(world, partitions=3):
            before = terms(world)
            for process in world.processes.values():
                process.busy = 0.8
            with slowed(world, *world.processes, slice_s=0.1, share=0.3):
                await asyncio.sleep(25)
            moves.append(terms(world) - before)

    simulate(seed, story)
    return moves[0]


@pytest.mark.parametrize("seed", [1, 16])
def test_a_machine_that_is_between_two_of_its_stops_is_no_heir(seed):
    """Bug 1591. It remains with some seeds: see the known bugs."""
    assert handovers_among_machines_that_stop_alike(seed) == 0


def test_neither_a_hot_log_nor_one_hiccup_moves_a_leader():
    async def story(world):
        async with loaded(world):
            leader, before = world.processes[world.routes[0].leader], terms(world)
            leader.busy = 1.0
            for _ in range(5):
                await asyncio.sleep(2)
                with slowed(world, leader.name, slice_s=0.15):
                    await asyncio.sleep(0.1)
            assert terms(world) == before

    simulate(0, story)


def test_a_log_stops_moving_if_each_machine_is_slow_only_while_it_leads():
    async def story(world):
        async with loaded(world):
            before = terms(world)
            with contextlib.ExitStack() as quotas:
                for name, process in world.processes.items():
                    partition = process.node.partitions[0]
                    quotas.enter_context(slowed(world, name, only_while=lambda each=partition: each.leading))
                await asyncio.sleep(5)
                assert before < (settled := terms(world)) <= before + 4
                await asyncio.sleep(RELIEF_S + 10)
                assert terms(world) == settled

    simulate(0, story)


def test_a_log_does_not_go_to_and_fro_if_a_mild_loss_follows_it():
    """Bug 1630. The loss shows too late for the short trial."""

    async def story(world):
        async with loaded(world, partitions=3):
            before, idle_at = world.routes[0].term, dict.fromkeys(world.processes, 0.0)

            def is_full(name):
                is_leader = world.processes[name].node.partitions[0].leading
                idle_at[name] = idle_at[name] if is_leader else time.monotonic()
                return is_leader and time.monotonic() > idle_at[name] + 5

            with contextlib.ExitStack() as loads:
                for name in world.processes:
                    loads.enter_context(slowed(world, name, share=0.26, only_while=partial(is_full, name)))
                await asyncio.sleep(55)
            assert before < world.routes[0].term <= before + 4

    simulate(0, story)


def test_a_stand_in_that_is_stopped_hands_over_at_once():
    async def story(world):
        async with loaded(world) as traffic:
            with slowed(world, slow := world.routes[0].leader):
                await asyncio.sleep(2)
                heir = world.routes[0].leader
                assert heir != slow
                await world.processes[heir].stop()
                assert world.routes[0].leader != heir and max(traffic.waits_s) < 1

    simulate(0, story)
