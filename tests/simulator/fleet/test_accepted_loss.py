"""All copies of all files are lost while the nodes are down, and an operator gives each up, in any order."""

import asyncio
import contextlib

import pytest

from kestrel.errors import KestrelError
from kestrel.slowpath.loss_api import GiveUp
from kestrel.timeline.absences import Absence
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic
from tests.simulator.oracle import require


async def story(world):
    random, traffic = world.random, Traffic(world)
    await world.create(3, partitions=1)
    for _ in range(random.randint(1, 3)):
        await traffic.send(ADVERTISERS[0], days_ago=2)
        await asyncio.sleep(random.expovariate(1))
    while not world.timelines[0].select("block"):
        await asyncio.sleep(0.01)
    await asyncio.sleep(random.expovariate(5))
    await asyncio.gather(*(process.stop() for process in world.running().values()))
    paths = [path for host in world.hosts.values() for path in sorted(host.folder.glob("files/0/*"))]
    for path in paths:
        path.unlink()
    for name in world.hosts:
        world.start(name)
    names = sorted({f"0/{path.name}" for path in paths})
    random.shuffle(names)

    def is_readable():
        timeline = world.timelines[0]
        is_counted = not timeline.uncounted()
        return is_counted and all(promises.sound_copies(world, block) for block in timeline.select("block"))

    deadline, pace = world.loop.time() + 60, random.choice([1, 10, 1000])
    while not is_readable():
        require(world.loop.time() < deadline, "the windows stay unreadable", world.timelines[0].absent)
        for name in names:
            await asyncio.sleep(random.expovariate(pace))
            with contextlib.suppress(KestrelError):
                await world.on_any_node(lambda node, name=name: node.leaders.call(0, GiveUp(0, name), Absence, 90))


@pytest.mark.parametrize("seed", range(3))
def test_the_windows_can_be_read_again_once_every_file_is_given_up(seed):
    simulate(seed, story)
