"""Whole nodes whose loops lose time. The meter, the leaders and the coordinator run as they ship."""

import asyncio
import contextlib
import time
from collections import Counter, defaultdict
from functools import partial

import pytest

from kestrel.cluster.records import PLANS
from kestrel.control.coordinator import REST_S
from kestrel.control.roster import NO_LEADING_S
from kestrel.load.slowness import HOLD_S
from kestrel.log.route import Plan
from kestrel.log.timing import HANDOVER_RETRY
from kestrel.meta import codec
from kestrel.partition.rate import Rate
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import Traffic
from tests.simulator.loop import OWNER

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
def test_the_slowest_hands_over_although_all_machines_lose_a_fifth(seed, share, within_s):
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
                    await asyncio.sleep(7)
                assert terms(world) == before + 1

    simulate(seed, story)


def test_status_names_a_machine_that_has_handed_over_although_most_others_lose_as_much():
    """Bug 1761."""

    async def story(world):
        async with loaded(world, machines=5):
            slow, _, well = world.plans[0].nodes
            with slowed(world, *sorted(world.processes.keys() - {well})):
                await asyncio.sleep(3)
                found = {problem.subject: problem.what for problem in (await world.status()).problems}
                assert f"partition 0 is now led by {well}" in found[f"node {slow}"]
            await asyncio.sleep(HOLD_S + 2)
            (problem,) = (await world.status()).problems
            assert (problem.severity, problem.subject) == ("notice", f"node {slow}") and "was slow" in problem.what
            await asyncio.sleep(NO_LEADING_S)
            assert world.plans[0].nodes[0] == well and not (await world.status()).problems

    simulate(0, story)


def test_the_plan_adopts_an_heir_at_once_and_only_the_coordinator_gives_the_old_leader_work_again():
    async def story(world):
        async with loaded(world, machines=4, partitions=4) as traffic:
            slow, before = world.routes[0].leader, terms(world)
            with slowed(world, slow):
                await asyncio.sleep(1.5)
                assert world.plans[0].nodes[0] == (heir := world.routes[0].leader) != slow
                await asyncio.sleep(1.5)
                (problem,) = (status := await world.status()).problems
                assert problem.subject == f"node {slow}" and "slow processor" in problem.what
                assert f"partition 0 is now led by {heir}" in problem.what
                assert [node.name for node in status.nodes if node.slow] == [slow]
            await asyncio.sleep(NO_LEADING_S - 5)
            assert slow not in {route.leader for route in world.routes.values()} and max(traffic.waits_s) < 1
            for process in world.processes.values():
                process.busy = 0.0
            await asyncio.sleep(REST_S)
            assert len({route.leader for route in world.routes.values()}) == 4 and terms(world) <= before + 3
            roster = world.processes[status.coordinator].node.control.coordinator.roster
            assert not roster.records[slow].failures and not (await world.status()).problems

    simulate(0, story)


def test_a_node_that_lost_time_while_it_built_a_fold_is_soon_trusted_again(monkeypatch):
    """Bug 1702."""

    async def story(world):
        async with loaded(world, partitions=2):
            first, other = world.routes[0].leader, world.routes[1].leader
            (new,) = world.processes.keys() - {first, other}
            node, released = world.processes[new].node, asyncio.Event()
            monkeypatch.setattr(node, "warm_up", lambda _: released.wait())
            node.partitions[1].state.fold = None
            with slowed(world, first, other):
                await asyncio.sleep(1.5)
            assert world.routes[0].leader == new
            with slowed(world, new):
                await asyncio.sleep(2.5)
            assert world.routes[0].leader != new and node.partitions[1].warming_s
            monkeypatch.undo()
            released.set()
            await asyncio.sleep(HOLD_S + 2)
            assert (status := await world.status()).state == "healthy" and not any(each.slow for each in status.nodes)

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


@pytest.mark.parametrize("seed", [0, 1, 16])
def test_a_machine_that_is_between_two_of_its_stops_is_no_heir(seed):
    """Bug 1591."""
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
                await asyncio.sleep(70)
                assert terms(world) == settled

    simulate(0, story)


@pytest.mark.parametrize(("share", "waits", "most"), [(0.28, False, 1), (0.28, True, 0), (0.6, True, 0)])
def test_a_loss_that_follows_a_log_moves_it_once_if_mild_and_never_if_its_own_work_causes_it(share, waits, most):
    """Bugs 1763 and 2090."""

    async def story(world):
        async with loaded(world):
            before, how = terms(world), {"slice_s": 0.06, "share": share, "waits": waits}
            with contextlib.ExitStack() as loads:
                for name, process in world.processes.items():
                    partition = process.node.partitions[0]
                    loads.enter_context(slowed(world, name, only_while=lambda each=partition: each.leading, **how))
                await asyncio.sleep(10)
                assert terms(world) <= before + most
                assert most or not (await world.status()).problems

    simulate(0, story)


def test_a_leader_leaves_a_core_that_other_programs_crowd():
    async def story(world):
        async with loaded(world):
            crowded = world.processes[world.routes[0].leader]
            crowded.rivals = 0.5
            with slowed(world, crowded.name, waits=True):
                await asyncio.sleep(2)
            assert world.routes[0].leader != crowded.name

    simulate(0, story)


def test_no_leader_moves_under_a_steady_load_while_the_machines_speeds_drift(monkeypatch):
    """Bug 1811. Virtual cores that share real ones take longer for the same work now and then."""
    steps_s, clocks_s = defaultdict(lambda: 180e-6), defaultdict(float)

    def thread_time():
        name = getattr(OWNER.get(), "name", "")
        clocks_s[name] += steps_s[name]
        return clocks_s[name]

    monkeypatch.setattr(time, "thread_time", thread_time)
    monkeypatch.setattr(Rate, "per_second", lambda *_: 50_000.0)

    async def story(world):
        async with loaded(world, machines=4, partitions=6):
            before, plans = terms(world), world.plans
            steps_s[Counter(route.leader for route in world.routes.values()).most_common(1)[0][0]] = 260e-6
            await asyncio.sleep(30)
            assert terms(world) == before and world.plans == plans

    simulate(0, story)


def test_a_log_does_not_go_to_and_fro_if_a_mild_loss_follows_it():
    """Bug 1630. The loss shows only after some seconds."""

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


def test_an_heir_that_is_stopped_hands_over_at_once():
    async def story(world):
        async with loaded(world) as traffic:
            with slowed(world, slow := world.routes[0].leader):
                await asyncio.sleep(2)
                heir = world.routes[0].leader
                assert heir != slow
                await world.processes[heir].stop()
                assert world.routes[0].leader != heir and max(traffic.waits_s) < 1

    simulate(0, story)


def test_a_plan_does_not_move_a_log_to_a_machine_that_has_just_become_slow():
    async def story(world):
        async with loaded(world):
            (leader, slow, third), before = world.plans[0].nodes, terms(world)
            with slowed(world, slow):
                await asyncio.sleep(0.5)
                world.etcd.commit({}, {f"{PLANS}0": codec.encode(Plan(0, (slow, leader, third)))})
                await asyncio.sleep(5)
                assert terms(world) == before and world.plans[0].nodes[0] == leader

    simulate(0, story)


def test_a_move_to_a_slow_machine_is_not_put_off_for_good(monkeypatch):
    """The coordinator may never hear that it is slow, and would then stop all balancing."""
    monkeypatch.setattr("kestrel.control.pulse.Pulse.slow_for_status", lambda *_: None)

    async def story(world):
        async with loaded(world):
            (leader, slow, third), before = world.plans[0].nodes, terms(world)
            with slowed(world, slow):
                await asyncio.sleep(1)
                world.etcd.commit({}, {f"{PLANS}0": codec.encode(Plan(0, (slow, leader, third)))})
                await asyncio.sleep(HANDOVER_RETRY + 3)
                assert terms(world) > before and world.plans[0].nodes[0] == world.routes[0].leader

    simulate(0, story)


@pytest.mark.parametrize("drains", [False, True])
def test_a_leader_that_must_leave_hands_over_although_both_followers_are_slow(drains):
    async def story(world):
        async with loaded(world):
            leader, *followers = world.plans[0].nodes
            with slowed(world, *followers):
                await asyncio.sleep(2)
                if drains:
                    world.drain(leader)
                    await asyncio.sleep(2)
                else:
                    await world.processes[leader].stop()
                assert world.routes[0].leader != leader

    simulate(0, story)
