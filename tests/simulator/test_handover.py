"""A leader that changes places with its standby stays ready to take over again."""

import asyncio

from kestrel.log.route import Plan
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_witness import settled


def test_a_slow_leader_keeps_its_fold_when_it_becomes_the_standby():
    async def story(world):
        scene = await settled(world)
        old, heir, third = world.plans[scene.number].nodes
        partition = world.processes[old].partitions[scene.number]
        assert partition.leading
        fold, replica = partition.fold, world.processes[heir].partitions[scene.number].replica
        receive, loop = replica.receive, asyncio.get_running_loop()

        def late(sender, message, now):
            """The new term opens before the old leader has answered."""
            if sender != old or not replica.candidate:
                receive(sender, message, now)

        replica.receive = late
        world.plans[scene.number] = Plan(scene.number, (heir, old, third))
        world.announce()
        until = loop.time() + 6
        while loop.time() < until:
            await asyncio.sleep(0.01)
            assert partition.fold is fold
        assert world.routes[scene.number].leader == heir and partition.caught_up

    simulate(SEED, story)


def test_an_heir_keeps_the_events_that_reach_it_just_before_it_serves():
    async def story(world):
        scene = await settled(world)
        old, heir, third = world.plans[scene.number].nodes
        process, results, deliver = world.processes[heir], [], world.deliver
        partition = process.partitions[scene.number]
        answer = partition.intake.answer
        partition.intake.answer = lambda part, result: (results.append(result.status), answer(part, result))
        world.deliver = lambda sender, *rest: world.later(0.15 * (sender == heir), deliver, sender, *rest)
        world.plans[scene.number] = Plan(scene.number, (heir, old, third))
        world.announce()
        while not partition.replica.leader:
            await asyncio.sleep(0.001)
        assert not partition.leading
        await scene.send("early")
        assert set(results) == {"done"}

    simulate(SEED, story)
