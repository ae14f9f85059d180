"""Counts changes of leader in the simulated fleet, for the tables of `journal/one-decider-for-leaders.md`.

python -m experiments.controls.handovers SEEDS [CASE...]
"""

import asyncio
import contextlib
import sys

from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_slow_machines import loaded, slowed, terms


async def changes(world, seconds, partitions=3, busy=0.4, follows_log=False, **how):
    """All machines lose time, always or only while they lead the first log."""
    async with loaded(world, partitions=partitions):
        before = terms(world)
        with contextlib.ExitStack() as stack:
            for name, process in world.processes.items():
                process.busy, log = busy, process.node.partitions[0]
                stack.enter_context(slowed(world, name, only_while=lambda e=log: e.leading or not follows_log, **how))
            await asyncio.sleep(seconds)
        return terms(world) - before


async def seconds_to_leave(world, others=0.0, **how):
    async with loaded(world):
        leader, *followers = world.plans[0].nodes
        world.processes[leader].rivals = how["share"]
        with slowed(world, *followers * bool(others), share=others), slowed(world, leader, **how):
            for tenths in range(200):
                if world.routes[0].leader != leader:
                    return tenths / 10
                await asyncio.sleep(0.1)
        return "stays"


CASES = {
    "alike": lambda world: changes(world, 25, busy=0.8, share=0.3, slice_s=0.1),
    "alike-long": lambda world: changes(world, 25, busy=0.8, share=0.4, slice_s=0.2),
    "own-waits-28": lambda world: changes(world, 100, 1, follows_log=True, share=0.28, slice_s=0.06, waits=True),
    "own-waits-60": lambda world: changes(world, 100, 1, follows_log=True, share=0.6, slice_s=0.06, waits=True),
    "quota-28": lambda world: changes(world, 100, 1, follows_log=True, share=0.28, slice_s=0.06),
    "quota-50": lambda world: changes(world, 100, 1, follows_log=True, share=0.5),
    "leave-26": lambda world: seconds_to_leave(world, share=0.26),
    "leave-33": lambda world: seconds_to_leave(world, share=0.33),
    "leave-50": lambda world: seconds_to_leave(world, share=0.5),
    "leave-50-of-20": lambda world: seconds_to_leave(world, others=0.2, share=0.5),
    "leave-50-waits": lambda world: seconds_to_leave(world, share=0.5, waits=True),
}

for name in sys.argv[2:] or CASES:
    results = []

    async def story(world, name=name, results=results):
        results.append(await CASES[name](world))

    for seed in range(int(sys.argv[1])):
        simulate(seed, story)
    print(name, *results, flush=True)
