"""A stripe's lost archive is put back on the home's leader, which is none of its holders."""

import asyncio

from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic


def test_saving_goes_on_and_the_holders_get_their_copies():
    async def story(world):
        await world.create(9, partitions=1)
        world.spread(0, 2)
        await world.until(lambda status: status.partitions[0].logs == 2, "the partition is spread")
        traffic, leader = Traffic(world), world.processes[world.routes[0].leader]
        home = leader.node.partitions[0]
        await asyncio.gather(*(traffic.send(ADVERTISERS[0]) for _ in range(8)))
        await leader.spawn(home.archive_all_written())
        await asyncio.sleep(1)
        ref = next(each for each in home.timeline.select("archive") if leader.name not in each.holders)
        contents = promises.path_of(world, ref.holders[0], ref).read_bytes()
        for name in promises.sound_copies(world, ref):
            promises.path_of(world, name, ref).unlink()
        for name in ref.holders:  # The stripe's new fold lacks the archive, so its return calls for another.
            world.processes[name].crash()
            world.start(name)
        await world.until(lambda status: "accept-loss" in str(status.problems), "it is missed")
        async with asyncio.timeout(20):
            await asyncio.gather(*(traffic.send(ADVERTISERS[0]) for _ in range(8)))

        (path := promises.path_of(world, leader.name, ref)).parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(contents)
        for _ in range(40):
            async with asyncio.timeout(20):
                await asyncio.gather(*(traffic.send(ADVERTISERS[0]) for _ in range(4)))
            await asyncio.sleep(0.5)
        await world.until(lambda _: {*ref.holders} <= {*promises.sound_copies(world, ref)}, "it is spread")

    simulate(0, story)
