"""A full leader waits for cores because of its own load, and that counts as a slow machine."""

import asyncio
import contextlib

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.test_slow_machines import loaded, slowed, terms


@known_bug("only a handover shows that a loss follows the log")
def test_a_log_moves_at_most_once_if_a_mild_loss_follows_it():
    async def story(world):
        async with loaded(world):
            before = terms(world)
            with contextlib.ExitStack() as loads:
                for name, process in world.processes.items():
                    partition = process.node.partitions[0]
                    slowing = slowed(world, name, slice_s=0.06, share=0.28, only_while=lambda e=partition: e.leading)
                    loads.enter_context(slowing)
                await asyncio.sleep(10)
            require(terms(world) <= before + 1, f"the log moved {terms(world) - before} times")

    simulate(0, story)
