"""How long a resize stops impressions. Steps and loading take time here in proportion to their events."""

import asyncio
import contextlib
from collections import Counter, defaultdict
from itertools import count, pairwise
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.archive import keys, refold
from kestrel.partition.submit import MOVED, Outcome
from kestrel.slowpath.step import run_step
from kestrel.stripes import loading, tails
from kestrel.timeline import records
from tests.simulator import stripes
from tests.simulator.clients import log_of
from tests.simulator.process import Background
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene

STEP_EVENTS_PER_S, STEP_BYTES = 100, 4000


@contextlib.contextmanager
def steps_at_a_small_scale():
    """A full step takes a second, as it does with the real sizes."""

    async def run(workers, lane, function, *arguments):
        if function is run_step:
            await asyncio.sleep(0.02 + sum(e.count for e in arguments[0].entries if e.events) / STEP_EVENTS_PER_S)
        return function(workers._jobs_store, *arguments)

    with (
        patch.object(Background, "run", run),
        patch("kestrel.fastpath.state.STEP_BYTES", STEP_BYTES),
        patch.object(tails, "PIECE_BYTES", STEP_BYTES // 6),
    ):
        yield


async def flood(scene, events_per_s, saved_at):
    """It sends no event twice, and notes when any are saved. Only a log that has stopped may refuse any."""
    world, sending = scene.world, set()

    async def offer(events, log):
        result = await scene.sender._submit(replace(*scene.sender._route(events), partition=log))
        if result.status == "done" and Outcome.REFUSED not in result.outcomes:
            saved_at.append(world.loop.time())
        elif result.status in ("done", "refused") and result.reason != MOVED:
            world.fail(AssertionError(f"events were refused: {result.reason}"))

    for number in count():
        logs = stripes.destinations(scene.timeline)
        events = [scene.event(f"{number}-{index}", world.true_ms()) for index in range(events_per_s // 20)]
        for log in logs or [scene.number]:
            if own := [each for each in events if log_of(each, scene.number, logs) == log]:
                sending.add(asyncio.create_task(offer(own, log)))
        await asyncio.sleep(0.05)


BUSY, OVERLOADED = 40, 360


@pytest.mark.parametrize(
    ("counts", "events_per_s", "most_s"),
    [((0, 3), BUSY, 0.5), ((1, 3), BUSY, 0.5), ((1, 0), BUSY, 1), ((0, 1, 3, 4), OVERLOADED, 0.5)],
    ids=str,
)
def test_a_resize_is_quick_and_its_pause_short_however_long_the_backlog_is(counts, events_per_s, most_s):
    async def story(world):
        scene, saved_at, moments, observe = SpreadScene(world), [], {}, world.oracle.merger.took_effect

        def watch(log, entry, record, timeline):
            observe(log, entry, record, timeline)
            moments[type(record)] = world.loop.time()

        def announce_at_once():
            for name in world.names:
                world.deliver(name, name, lambda process: process.view.refresh())

        world.announce = announce_at_once
        await scene.spread(counts[0])
        world.oracle.merger.took_effect = watch
        sending = asyncio.create_task(flood(scene, events_per_s, saved_at))
        await asyncio.sleep(8)
        for wished in counts[1:]:
            moments.clear()
            stripes.wish(world, scene.number, wished)
            async with asyncio.timeout(2 if wished else 10):
                while records.Opened not in moments:
                    await asyncio.sleep(0.05)
            await asyncio.sleep(1)
            assert min(each for each in saved_at if each > moments[records.Opened]) - moments[records.Drained] < most_s
            assert all(world.routes[each].term == 2 for each in stripes.destinations(scene.timeline))
        if events_per_s == OVERLOADED:
            home = scene.leader.partitions[scene.number]
            with patch("kestrel.limits.UNARCHIVED_BYTES", home.state.unarchived_bytes):  # No one log holds that much.
                assert len(scene.timeline.spread.retiring) == 3 and home.pressure().level < 1
        sending.cancel()
        assert max(later - earlier for earlier, later in pairwise(saved_at)) < most_s

    with steps_at_a_small_scale():
        simulate(SEED, story)


@pytest.mark.parametrize(
    ("before", "after", "events_per_s"), [(0, 3, BUSY), (1, 3, BUSY), (1, 0, BUSY), (0, 3, 160), (1, 3, 160)]
)
def test_the_pause_is_short_although_nodes_follow_the_metadata_store_late(before, after, events_per_s):
    async def story(world):
        scene, saved_at, moments, observe = SpreadScene(world), [], {}, world.oracle.merger.took_effect

        def watch(log, entry, record, timeline):
            observe(log, entry, record, timeline)
            moments[type(record)] = world.loop.time()

        await scene.spread(before)
        world.oracle.merger.took_effect = watch
        sending = asyncio.create_task(flood(scene, events_per_s, saved_at))
        await asyncio.sleep(8)
        await scene.spread(after)
        await asyncio.sleep(1)
        sending.cancel()
        assert min(each for each in saved_at if each > moments[records.Opened]) - moments[records.Drained] < 1
        assert max(later - earlier for earlier, later in pairwise(saved_at)) < 1

    with steps_at_a_small_scale():
        simulate(SEED, story)


def test_stripes_whose_steps_fall_behind_go_on_until_one_log_could_take_their_place():
    async def story(world):
        scene, saved_at = SpreadScene(world), []
        await scene.spread(1)
        sending = asyncio.create_task(flood(scene, 160, saved_at))
        await asyncio.sleep(6)
        stripes.wish(world, scene.number, 0)
        await asyncio.sleep(12)
        sending.cancel()
        sending = asyncio.create_task(flood(scene, 20, saved_at))
        await scene.settle()
        await asyncio.sleep(1)
        assert max(later - earlier for earlier, later in pairwise([*saved_at, world.loop.time()])) < 1
        sending.cancel()

    with steps_at_a_small_scale():
        simulate(SEED, story)


def test_a_partition_returns_to_one_log_even_if_steps_come_quicker_than_it_loads_their_ids():
    async def story(world):
        scene, load = SpreadScene(world), loading.Loader.load

        async def slowly(loader, *history):
            await asyncio.sleep(1)
            return await load(loader, *history)

        async def keep_stepping():
            while True:
                await scene.leader.partitions[scene.number].archive_all_written()
                await asyncio.sleep(0.3)

        await scene.spread(1)
        tasks = asyncio.create_task(flood(scene, 20, [])), scene.leader.spawn(keep_stepping())
        with patch.object(loading.Loader, "load", slowly):
            await scene.spread(0)
        assert all(task.cancel() for task in tasks)

    with steps_at_a_small_scale():
        simulate(SEED, story)


def test_a_slow_follower_does_not_set_the_pace_at_which_new_stripes_load():
    async def story(world):
        scene, run, done = SpreadScene(world), Background.run, Counter()
        lanes = defaultdict(asyncio.Lock)

        async def one_at_a_time(workers, lane, *job):
            if lane == "ids":
                async with lanes[name := workers.process.name]:
                    await asyncio.sleep(0.3 if name == slow else 0.02)
                done[name == slow] += 1
            return await run(workers, lane, *job)

        await scene.settle()
        slow = next(name for name in world.routes[scene.number].nodes if name != scene.leader.name)
        async with scene.leader.partitions[scene.number].stepping:
            for number in range(80):
                await scene.send(str(number))
            with patch.object(Background, "run", one_at_a_time):
                stripes.wish(world, scene.number, 2)
                while not scene.timeline.spread.stripes:
                    await asyncio.sleep(0.05)
        assert done[True] < 15 and 80 <= done.total() < 100

    with steps_at_a_small_scale(), patch.object(tails, "PIECE_BYTES", 1):
        simulate(SEED, story)


def test_a_home_that_takes_its_stripes_place_keeps_its_fold_and_has_only_the_last_steps_ids_left_to_load():
    async def story(world):
        scene, loaded_in_pause = SpreadScene(world), []

        def watch(fold, some, is_wanted):
            if scene.timeline.spread.is_draining:
                loaded_in_pause.extend(some)
            keys.remember(fold, some, is_wanted)

        await scene.spread(2)
        await scene.send(*map(str, range(50)))
        await scene.window()
        fold = scene.leader.partitions[scene.number].fold
        with patch.object(loading, "remember", watch):
            await scene.spread(0)
        assert scene.leader.partitions[scene.number].fold is fold and not any(loaded_in_pause)
        await scene.send(*map(str, range(60)))
        await scene.end_with(60)

    with steps_at_a_small_scale():
        simulate(SEED, story)


def test_each_event_is_read_once_for_all_new_stripes_and_their_first_steps():
    async def story(world):
        scene, read, keys_with_shares = SpreadScene(world), [], keys.keys_with_shares

        def watch(events, *others):
            read.append(len(events))
            return keys_with_shares(events, *others)

        await scene.send(*map(str, range(30)))
        await scene.leader.partitions[scene.number].archive_all_written()
        await scene.send(*map(str, range(30, 50)))
        with patch.object(keys, "keys_with_shares", watch), patch.object(refold, "keys_with_shares", watch):
            await scene.spread(4)
            await scene.send(*map(str, range(60)))
            await scene.window()
            await scene.leader.partitions[scene.number].archive_all_written()
        assert sum(read) == 50
        await scene.end_with(60)

    with steps_at_a_small_scale(), patch.object(loading, "PIECE_ROWS", 16):
        simulate(SEED, story)
