import asyncio

from kestrel.files import garbage
from kestrel.files.files import ROUND_S, Files
from kestrel.slowpath import compaction
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_stripes import resized
from tests.simulator.fleet.traffic import ADVERTISERS, Traffic


def test_a_stripes_merged_archive_is_not_collected_however_long_its_copies_take(monkeypatch):
    spread = Files.spread

    async def spread_slowly(self, refs, *arguments):
        copied = await spread(self, refs, *arguments)
        await asyncio.sleep(4 * ROUND_S * any(ref.share and ref.level for ref in refs))
        return copied

    async def story(world):
        await world.create(3, partitions=1)
        world.spread(0, 2)
        await resized(world, 2)
        traffic = Traffic(world)
        while not (merged := [ref for ref in promises.listed_files(world).values() if ref.share and ref.level]):
            assert world.loop.time() < 300, "nothing was merged"
            await traffic.send(ADVERTISERS[0], days_ago=1)
            await asyncio.sleep(1.5)
        assert all(len(promises.sound_copies(world, ref)) == 3 for ref in merged)

    monkeypatch.setattr(Files, "spread", spread_slowly)
    monkeypatch.setattr(garbage, "WRITER_ROUNDS", 2)
    monkeypatch.setattr(compaction, "MOST_INPUTS", 2)
    simulate(0, story)
