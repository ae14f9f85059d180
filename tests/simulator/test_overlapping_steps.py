"""A step may begin before the last has its copies, and a shard need not wait for the others."""

import asyncio
from unittest.mock import patch

import pytest

from kestrel.errors import Unavailable
from kestrel.slowpath import duties, step
from tests.simulator.checking import Broken
from tests.simulator.overlapping import counted, overlapping
from tests.simulator.process import Background
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene

STEP_EVENTS, BATCH = 10, 5


@pytest.mark.parametrize("seed", [0, 1])
def test_the_promises_hold_while_steps_overlap(seed):
    assert overlapping(seed).keys() == set(range(step.STEPS_AT_ONCE))


def test_a_step_that_lacks_the_unpublished_files_breaks_them():
    with patch.object(step, "_unpublished_files", lambda *_: []), pytest.raises(Broken, match=r"P\d"):
        for seed in range(0, 40, 2):
            overlapping(seed)


def seconds_to_catch_up(stripes, steps, at_once=step.STEPS_AT_ONCE, slow_share=0.0):
    """Each shard has that many full steps waiting. Writing one takes 1 s, or now and then 3 s, and so does copying."""
    spread, took = Background.spread_or_delete, []

    def seconds(world, events):
        return events / STEP_EVENTS * (3 if world.random.random() < slow_share else 1)

    async def run(workers, lane, function, *arguments):
        if function is step.run_step:
            await asyncio.sleep(seconds(workers.world, sum(each.count for each in arguments[0].entries if each.events)))
        return function(workers._jobs_store, *arguments)

    async def copy(background, files, *rest):
        await asyncio.sleep(seconds(background.world, sum(file.rows for file in files if file.kind == "archive")))
        return await spread(background, files, *rest)

    async def story(world):
        scene, events = SpreadScene(world), steps * STEP_EVENTS * max(1, stripes)
        keep_the_window_open(world)
        await scene.spread(stripes)
        home = scene.leader.partitions[scene.number]
        async with home.stepping:
            for first in range(0, events, size := BATCH * max(1, stripes)):
                await scene.send(*map(str, range(first, first + size)))
                await scene.window()
        began = world.loop.time()
        await home.archive_all_written()
        took.append(world.loop.time() - began)

    with (
        patch.object(Background, "run", run),
        patch.object(Background, "spread_or_delete", copy),
        patch.object(duties, "STEPS_AT_ONCE", at_once),
        patch("kestrel.fastpath.state.STEP_EVENTS", STEP_EVENTS),
    ):
        simulate(SEED, story)
    return took[0]


@pytest.mark.parametrize("stripes", [0, 3])
def test_a_backlog_takes_about_as_long_as_writing_it(stripes):
    assert seconds_to_catch_up(stripes, 15) < 0.75 * seconds_to_catch_up(stripes, 15, at_once=1)


def test_each_of_many_stripes_gets_full_steps_from_a_backlog():
    with counted() as behind:
        seconds_to_catch_up(6, 4)
    assert 4 <= behind.total() <= 8


def test_no_part_has_over_three_full_steps_if_one_stripe_got_all_events(monkeypatch):
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(6)
        home = scene.leader.partitions[scene.number]
        async with home.stepping:
            for _ in range(0, 6 * STEP_EVENTS, BATCH):
                await scene.send(*["same"] * BATCH)
                await scene.window()
        with patch.object(step, "_fold_log", wraps=step._fold_log) as folding:
            await home.archive_all_written()
        parts = [sum(each.events for each in call.args[0].stretches) for call in folding.call_args_list]
        assert max(parts) == 3 * STEP_EVENTS

    monkeypatch.setattr("kestrel.fastpath.state.STEP_EVENTS", STEP_EVENTS)
    simulate(SEED, story)


def test_steps_after_a_failed_copy_are_dropped_and_run_again_without_a_new_fold():
    async def story(world):
        scene, spread, failed = SpreadScene(world), Background.spread_or_delete, []

        async def failing_once(background, files, *rest):
            if files and not failed:
                failed.append(files)
                await asyncio.sleep(5)
                raise Unavailable("no copies")
            return await spread(background, files, *rest)

        keep_the_window_open(world)
        await scene.send("first")
        await (home := scene.leader.partitions[scene.number]).archive_all_written()
        async with home.stepping:
            for first in range(0, 60, 4):
                await scene.send(*map(str, range(first, first + BATCH)))  # The last comes again in the next batch.
        with (
            patch.object(Background, "spread_or_delete", failing_once),
            patch.object(step, "restore_fold", wraps=step.restore_fold) as restore,
            counted() as behind,
        ):
            await home.archive_all_written()
        assert behind[step.STEPS_AT_ONCE - 1] and not restore.called
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(62)

    with patch("kestrel.fastpath.state.STEP_EVENTS", STEP_EVENTS):
        simulate(SEED, story)
