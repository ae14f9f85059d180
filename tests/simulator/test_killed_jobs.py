"""Every job above some size is killed, as on a machine with little memory. Smaller ones get the work done."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest

from kestrel.counting.epoch import Rules
from kestrel.errors import JobKilled
from kestrel.slowpath import replay
from kestrel.slowpath.step import run_step
from tests.simulator.analyst import Analyst
from tests.simulator.process import Background
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import PATIENCE_S, SpreadScene


@contextlib.contextmanager
def killing(job, is_too_large):
    run, killed = Background.run, []

    async def run_or_kill(workers, lane, function, *arguments):
        if function is job and is_too_large(*arguments):
            killed.append(lane)
            workers.die()
            raise JobKilled(f"the {lane} process ended")
        return await run(workers, lane, function, *arguments)

    with patch.object(Background, "run", run_or_kill):
        yield
    assert killed


@pytest.mark.parametrize("stripes", [0, 2])
def test_steps_halve_until_they_fit(stripes):
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("first")
        await scene.spread(stripes)
        for batch in range(40):
            await scene.send(f"{batch}-a", f"{batch}-b")
            await asyncio.sleep(0.2)
        await scene.end_with(81)

    with (
        patch("kestrel.fastpath.state.STEP_EVENTS", 64),
        killing(run_step, lambda step: sum(each.count for each in step.entries if each.events) > 8),
    ):
        simulate(SEED, story, spread=False)


def test_a_replays_tasks_halve_until_they_fit():
    async def story(world):
        scene, analyst = SpreadScene(world), Analyst(world)
        await scene.sender.send([scene.event(str(n), world.start_ms - 60_000 * (1 + n % 8)) for n in range(80)])
        await asyncio.sleep(15)
        order = analyst.create(scene.minute - 8, Rules(("p1",)))
        async with asyncio.timeout(PATIENCE_S):
            while not ((staged := scene.timeline.replay) and staged.rounds):
                await asyncio.sleep(0.1)
        assert (staged.epoch.number, staged.events) == (order.epoch.number, 80)

    def is_too_large(partition, settings, files, epoch, after, through, start, end, *_):
        return any(min(end, file.end) - max(start, file.start) > 2 for file in files)

    with patch.object(replay, "TASK_RECORDS", 100), killing(replay.count_range, is_too_large):
        simulate(SEED, story)


def test_ids_are_sealed_while_memory_is_short_since_that_frees_it():
    async def story(world):
        scene = SpreadScene(world)
        await scene.send("a", "b")
        for process in world.processes.values():
            process.full = f"memory: {process.name} has no room for more ids"
        await scene.end_with(2)
        await asyncio.sleep(5)
        assert scene.timeline.runs

    simulate(SEED, story)
