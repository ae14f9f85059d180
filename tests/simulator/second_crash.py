"""Crashes that their machine outlives, above all beside a dead machine, and with disks that have gone back.

`python -m tests.simulator.second_crash FIRST END` runs a range of seeds.
"""

import asyncio
import sys

from tests.simulator import run
from tests.simulator.faults import Faults

REBOOT_CHANCE = 0.2
WENT_ON = "takeover after a second crash"


class SecondCrashes(Faults):
    """All the usual faults, of which three give their turns to a second crash."""

    def __init__(self, world):
        super().__init__(world)
        for disk in world.disks.values():
            disk.reboots = lambda: self.random.random() < REBOOT_CHANCE
        self.kill_workers = self.strand_a_commit = self.roll_back_a_follower = self.second_crash

    async def second_crash(self, _):
        """Two replicas commit without the third. One of them dies for a while, and the other restarts at once."""
        world, route = self.world, self.random.choice(list(self.world.routes.values()))
        behind = self.random.choice([node for node in route.nodes if node != route.leader])
        dead, restarted = self.random.sample([node for node in route.nodes if node != behind], 2)
        outrunning = asyncio.create_task(self._outrun_the_witness(route, behind))
        await asyncio.sleep(self.random.choice([0, self.random.uniform(0, 1)]))
        put_back = self.take_snapshot(world.disks[restarted])
        await outrunning
        self._kill(dead)
        self._kill(restarted)
        if self.random.random() < 0.6 and self._may_harm(restarted):
            self._lost_disk = restarted
            put_back()
        world.start(restarted)
        term = world.routes[route.partition].term
        await asyncio.sleep(self.random.uniform(2, 6))
        went_on = world.routes[route.partition].term > term and not world.processes[dead].alive
        world.oracle.seen[WENT_ON] += went_on
        world.start(dead)

    def take_snapshot(self, disk):
        """Returns a function that puts it back."""
        images = disk.backup()
        return lambda: setattr(disk, "images", images)


async def story(world):
    await run._story(world, faults=SecondCrashes)


if __name__ == "__main__":
    for seed in range(*map(int, sys.argv[1:])):
        print(f"seed {seed} passed, with {run.simulate(seed, story).oracle.seen[WENT_ON]} such takeovers", flush=True)
