"""One slow clock at a cluster's creation stops partitions."""

import asyncio

from tests.backup.story import DAY
from tests.known_bugs.expecting import known_bug, require
from tests.simulator import run
from tests.simulator.run import simulate
from tests.simulator.world import World


class WithOneSlowClock(World):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.skew_ms[self.plans[0].nodes[2]] = -30 * DAY


@known_bug("a new log can take its first time from the wrong clock")
def test_a_new_cluster_outvotes_one_slow_clock(monkeypatch):
    async def story(world):
        await asyncio.sleep(15)
        world.skew_ms.clear()
        await asyncio.sleep(30)
        partitions = (process.partitions.get(0) for process in world.processes.values())
        behind_ms = world.true_ms() - max(each.timeline.time for each in partitions if each)
        require(behind_ms < 5000, f"log time stands {behind_ms / DAY:.0f} days back")

    monkeypatch.setattr(run, "World", WithOneSlowClock)
    for seed in range(12):
        simulate(seed, story)
