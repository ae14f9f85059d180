"""Two sound replicas that reach each other get a leader, whatever the third does."""

import asyncio

import pytest

from kestrel.log.messages import Handover, Pull
from kestrel.log.route import Plan
from tests.simulator.disasters import kill_all
from tests.simulator.lasting_faults import PATIENCE_S
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_witness import settled


@pytest.mark.parametrize("seed", range(1001, 1201, 5))
def test_saving_goes_on_beside_a_hung_disk_or_cut_links(seed):
    simulate(seed)


@pytest.mark.parametrize("middle", range(3))
def test_after_a_crash_of_all_the_replica_that_reaches_both_others_takes_over(middle):
    async def story(world):
        scene = await settled(world)
        nodes = list(world.routes[scene.number].nodes)
        name = nodes.pop(middle)
        world.cuts = {tuple(nodes), tuple(nodes[::-1])}
        kill_all(world)
        for each in world.names:
            world.start(each)
        await soon(lambda: leading(world, scene.number), 5)
        assert scene.leader.name == name

    simulate(SEED, story)


def test_a_leader_with_a_hung_disk_and_one_follower_gives_way():
    async def story(world):
        scene = await settled(world)
        old = scene.leader.name
        world.cuts = {(world.plans[scene.number].nodes[2], old)}
        await asyncio.sleep(2)
        world.disks[old].hung = True
        await soon(lambda: scene.leader.name != old, 6)
        await scene.send("b")

    simulate(SEED, story)


def test_a_takeover_goes_on_without_a_longest_log_that_never_arrives():
    async def story(world):
        scene = await settled(world)
        old = scene.leader
        replica = old.partitions[scene.number].replica
        others = [name for name in replica.route.nodes if name != old.name]
        world.cuts = {(old.name, name) for name in others} | {tuple(others), tuple(others[::-1])}
        await asyncio.sleep(3)
        receive = replica.receive
        replica._may_campaign = lambda: False
        replica.receive = lambda sender, message, now: isinstance(message, Pull) or receive(sender, message, now)
        deliver = world.deliver
        world.deliver = lambda sender, *rest: world.later(0.05 * (sender != old.name), deliver, sender, *rest)
        world.cuts = set()
        replica.fence()
        await soon(lambda: scene.leader is not old, 6)
        assert (await scene.window())[2] == 1

    simulate(SEED, story)


@pytest.mark.parametrize("delay_s", [0, 0.001, 0.003, 0.01, 0.03, 0.1, 0.3])
def test_saving_goes_on_if_the_heirs_disk_hangs_during_a_handover(delay_s):
    async def story(world):
        scene = await settled(world)
        old, nodes = scene.leader.name, world.routes[scene.number].nodes
        heir = next(name for name in nodes if name != old)
        replica = world.processes[heir].partitions[scene.number].replica
        receive, invited = replica.receive, asyncio.Event()

        def note(sender, message, now):
            if isinstance(message, Handover):
                invited.set()
            receive(sender, message, now)

        replica.receive = note
        world.plans[scene.number] = Plan(scene.number, (heir, *(name for name in nodes if name != heir)))
        world.announce()
        await invited.wait()
        await asyncio.sleep(delay_s)
        world.disks[heir].hung = True
        for number in range(30):
            async with asyncio.timeout(PATIENCE_S):
                await scene.send(f"e{number}")
            await asyncio.sleep(1)

    simulate(SEED, story)
