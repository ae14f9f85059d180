"""The power fails at any moment of a commit, also between its two syncs, and the disks lose their last entries."""

import asyncio
from unittest.mock import patch

import pytest

from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.disk import Image, Log, Wal
from tests.simulator.oracle import Broken
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import soon
from tests.simulator.test_witness import settled

SEEDS = range(8)


async def cut_power(world, scene, after_s):
    """While two replicas save an event that neither the third nor the metadata store hears of. Returns those two."""
    leader = scene.leader.name
    behind, second = (name for name in world.routes[scene.number].nodes if name != leader)
    world.meta_full, world.cuts = True, {(leader, behind)}
    sending = asyncio.create_task(scene.send("b"))
    await asyncio.wait([sending], timeout=after_s)
    kill_all(world)
    sending.cancel()
    world.meta_full, world.cuts = False, set()
    return leader, second


def losing_what_was_saved(other_disk):
    async def story(world):
        scene = await settled(world)
        pair = await cut_power(world, scene, None)
        number, route = scene.number, world.routes[scene.number]
        true, images = images_of(world, number), images_of(world, number)
        for name in pair:
            images[name].lose_end(next(back for back, each in enumerate(true[name].entries[::-1], 1) if each.events))
        restart_on(world, number, images | ({world.random.choice(pair): Image()} if other_disk == "emptied" else {}))
        await asyncio.sleep(8)
        assert world.routes[number] == route
        restart_on(world, number, true)
        assert (await scene.window())[2] == 2

    return story


@pytest.mark.parametrize("other_disk", ["emptied", "zeroed"])
@pytest.mark.parametrize("seed", SEEDS[:3])
def test_a_saved_event_that_both_its_disks_have_lost_is_waited_for(seed, other_disk):
    simulate(seed, losing_what_was_saved(other_disk))


@pytest.mark.parametrize("other_disk", ["emptied", "zeroed"])
def test_the_simulator_notices_a_mark_that_is_not_synced(other_disk):
    hasty = property(lambda log: log.durable.last if log.durable.term == log.memory.term else 0)
    with patch.object(Wal, "commit", Wal.persist), patch.object(Log, "synced", hasty), pytest.raises(Broken):
        simulate(SEEDS[0], losing_what_was_saved(other_disk))


@pytest.mark.parametrize("keeps_unmarked", [False, True])
def test_a_power_cut_between_the_two_syncs_ends_by_itself(keeps_unmarked):
    unmarked = []

    async def story(world):
        scene = await settled(world)
        for disk in world.disks.values():
            disk.slow = True
        await cut_power(world, scene, world.random.uniform(0.2, 1.5))
        term, images = world.routes[scene.number].term, images_of(world, scene.number)
        for name, image in images.items():
            world.disks[name].slow = False
            unmarked.append(sum(entry.last > image.marked for entry in image.entries))
            image.lose_end(0 if keeps_unmarked else unmarked[-1])
        restart_on(world, scene.number, images)
        await soon(lambda: world.routes[scene.number].term > term, 8)
        await scene.send("b")
        assert (await scene.window())[2] == 2

    for seed in SEEDS:
        simulate(seed, story)
    assert sum(map(bool, unmarked)) >= len(SEEDS) / 2
