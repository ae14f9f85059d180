"""Whole disks go back to before a resize. They hold the old stripes' logs, which the metadata store calls ended."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.partition.intake import Intake
from kestrel.stripes import ending
from tests.simulator import going_back
from tests.simulator.disasters import images_of, kill_all
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import PATIENCE_S, SpreadScene
from tests.simulator.upsets import HarmlessUpsets, installed, require_closing


def stripes_of(scene):
    return [each.number for each in scene.timeline.spread.stripes]


async def snapshot_with(scene, events):
    """The images of the home and of its stripes, while those events are saved and not yet archived."""
    async with scene.leader.partitions[scene.number].stepping:
        await scene.send(*events)
        await asyncio.sleep(0.5)
        return images_of(scene.world, scene.number), {log: images_of(scene.world, log) for log in stripes_of(scene)}


def put_back(world, of_stripes):
    assert of_stripes.keys() <= world.routes.ended.keys()
    kill_all(world)
    for stripe, images in of_stripes.items():
        for name, image in images.items():
            world.disks[name].images[stripe] = image


async def until_deleted(world, logs):
    async with asyncio.timeout(2 * PATIENCE_S):
        while any(each.wal.log(log).last for each in world.processes.values() for log in logs):
            await asyncio.sleep(0.1)


def counted(scene):
    return sorted(
        event["id"] for _, event, _, _, duplicate in scene.world.oracle.records[scene.number] if not duplicate
    )


@pytest.mark.parametrize(("before", "after"), [(1, 2), (2, 3), (3, 0)])
def test_trust_disks_keeps_the_events_that_those_disks_hold(before, after):
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(before)
        await scene.send("archived")
        await scene.leader.partitions[scene.number].archive_all_written()
        of_home, of_stripes = await snapshot_with(scene, ["archived", *"abcdef"])
        await scene.spread(after)
        await scene.send("a", "b")
        put_back(world, of_stripes)
        await scene.trust_disks(scene.number, of_home)
        await scene.send("new")
        assert (await scene.window())[2] == 8
        await until_deleted(world, of_stripes)
        await scene.send("archived", "a", "c")
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(8)

    simulate(SEED, story)


def test_so_it_does_if_the_home_has_forgotten_that_those_stripes_ever_opened():
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("first")
        await asyncio.sleep(0.5)
        of_home = images_of(world, scene.number)
        await scene.spread(2)
        _, of_stripes = await snapshot_with(scene, "abcd")
        await scene.spread(3)
        put_back(world, of_stripes)
        await scene.until(scene.closes_at + 5000)
        await scene.trust_disks(scene.number, of_home)
        await until_deleted(world, of_stripes)
        await scene.send("late")
        await scene.end_with(6)

    simulate(SEED, story)


def test_a_log_stays_and_raises_an_alarm_while_its_events_are_refused():
    async def story(world):
        scene, write = SpreadScene(world), Intake.write

        def refusing(intake, leader, now, load, terms, screened=None):
            return write(intake, leader, now, load, terms._replace(takes_impressions=False), screened)

        await scene.spread(1)
        of_home, of_stripes = await snapshot_with(scene, "abcd")
        await scene.spread(2)
        put_back(world, of_stripes)
        with patch.object(Intake, "write", refusing):
            await scene.trust_disks(scene.number, of_home)
            await asyncio.sleep(30)
            assert sum("did not take them all" in str(each.troubles) for each in world.processes.values()) == 3
            assert not counted(scene)
        await until_deleted(world, of_stripes)
        await scene.send("new")
        await scene.end_with(5)
        assert not any(each.troubles for each in world.processes.values())

    simulate(SEED, story)


async def amid_faults(world):
    """Nodes crash, pause and are cut off, and the partition is resized, while the events are sent again."""
    scene, random, world.starts_skewed = SpreadScene(world), world.random, False
    world.collect = lambda names: None  # Disks that go back have their old files again.
    names = sorted(f"e{number}" for number in range(20))
    with installed(world):
        keep_the_window_open(world)
        before, after = random.sample(range(1, 5), 2)
        await scene.spread(before)
        of_home, of_stripes = await snapshot_with(scene, names)
        await scene.spread(random.choice([0, after, after]))
        await scene.send(*random.sample(names, 5))
        await asyncio.sleep(2)
        put_back(world, of_stripes)
        await going_back.go_back(world, scene.number, of_home, restarts_nodes=True)
        await HarmlessUpsets(world).run(world.loop.time() + 20)
        await until_deleted(world, of_stripes)
        await require_closing(world)  # The oracle checks each answer against its records.
        assert [name for name in counted(scene) if name in names] == names


@pytest.mark.parametrize("seed", [0, 1, 1001])
def test_they_count_once_whatever_happens_meanwhile(seed):
    simulate(seed, amid_faults)


def test_without_a_loss_the_logs_go_and_nothing_is_sent_again():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(2)
        _, of_stripes = await snapshot_with(scene, "abcd")
        await scene.spread(3)
        await until_deleted(world, of_stripes)
        put_back(world, of_stripes)
        for name in world.names:
            world.start(name)
        await until_deleted(world, of_stripes)
        await scene.end_with(4)

    with patch.object(ending, "_cut") as cut:
        simulate(SEED, story)
    assert not cut.called
