"""Files may wait long to be published. If their holders have left or restarted meanwhile, they are made again."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.log.route import Plan
from kestrel.slowpath import duties
from kestrel.storage.store import DamagedFile
from tests.simulator.disk import Disk
from tests.simulator.failing_calls import Calls
from tests.simulator.process import Background, Process
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import PATIENCE_S, SpreadScene

ADDED = "a0", "a1", "a2"


async def until(condition):
    async with asyncio.timeout(PATIENCE_S):
        while not condition():
            await asyncio.sleep(0.05)


async def move(world, log, nodes):
    world.plans[log] = Plan(log, tuple(nodes))
    world.announce()
    await until(lambda: world.routes[log].leader == nodes[0] and set(world.routes[log].nodes) == set(nodes))
    await until(lambda: all(map(world.recovered, nodes)))


async def stripe_on_added_machines(scene):
    world = scene.world
    for name in ADDED:
        world.names.append(name)
        world.disks[name] = Disk(Calls(world))
        world.processes[name] = Process(world, name)
    await scene.spread(1)
    await move(world, log := scene.timeline.spread.stripes[0].number, ADDED)
    return log


async def drain(world, log):
    await move(world, log, world.names[:3])


async def restart_in_turn(world, log):
    for name in ADDED:
        world.processes[name].stop()
        world.start(name)
        await until(lambda: all(map(world.recovered, ADDED)))


@pytest.mark.parametrize("change", [drain, restart_in_turn])
def test_a_part_is_made_again_if_its_holders_have_changed(change):
    async def story(world):
        scene, run_parts, made, go_on = SpreadScene(world), duties.run_parts, [], asyncio.Event()

        async def slowly(*arguments):
            parts = await run_parts(*arguments)
            made.extend(file for part in parts for file in part.files)
            if made:
                await go_on.wait()
            return parts

        keep_the_window_open(world)
        log = await stripe_on_added_machines(scene)
        home = scene.leader.partitions[scene.number]
        with patch.object(duties, "run_parts", slowly):
            await scene.send("a", "b")
            await until(lambda: made)
        assert all(set(file.holders) == set(ADDED) for file in made)
        await change(world, log)
        go_on.set()
        await home.archive_all_written()
        assert not {file.name for file in made} & home.timeline.files.keys()
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(2)

    simulate(SEED, story)


def test_a_stripes_damaged_part_is_made_again_and_leaves_the_homes_replica_alone():
    """Bug 1420."""

    async def story(world):
        scene, spread, damaged = SpreadScene(world), Background.spread_or_delete, []

        async def once_damaged(background, files, *rest):
            if not damaged and any(file.share for file in files):
                damaged.append(files[0].name)
                raise DamagedFile(files[0].name)
            return await spread(background, files, *rest)

        keep_the_window_open(world)
        await scene.spread(1)
        home = scene.leader.partitions[scene.number]
        with patch.object(Background, "spread_or_delete", once_damaged):
            await scene.send("a", "b")
            await scene.window()
            await home.archive_all_written()
        assert damaged and home.leading and damaged[0] not in home.timeline.files
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(2)

    simulate(SEED, story)
