"""`trust-disks` takes a home back in time. Its stripes keep all that they hold, and no other loss is silent."""

import asyncio
import contextlib
import logging
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.errors import Conflict, NotLeader, Unavailable
from kestrel.partition.submit import Outcome
from kestrel.serving import source
from kestrel.stripes import survivors
from kestrel.stripes.gathering import Gatherer
from kestrel.stripes.resizing import Resizer
from kestrel.timeline.timeline import Timeline
from tests.simulator import going_back, settings
from tests.simulator.checking import Broken
from tests.simulator.clients import Reader, log_of
from tests.simulator.disasters import images_of, kill_all, restart_on
from tests.simulator.oracle import receipt_of
from tests.simulator.process import call
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


def keep_the_window_open(world):
    settings.order(world, 50_000, world.settings.retention_ms)


async def cursor_at(scene, impressions):
    assert (await scene.window())[2] == impressions
    return scene.reader.cursors["acme"]


async def receipt_of_a_late_event(scene, name):
    event = scene.event(name, scene.world.start_ms - 120_000)
    log = log_of(event, scene.number, [each.number for each in scene.timeline.spread.stripes])
    result = await scene.sender._submit(replace(*scene.sender._route([event]), partition=log))
    assert list(result.outcomes) == [Outcome.PENDING]
    return receipt_of(log, result)


async def check_lost(scene, cursor, receipt):
    assert scene.timeline.has_lost(cursor)
    # A home that has just opened forgotten stripes again looks settled, until their first round marks them as broken.
    await soon(
        lambda: all(each.broken or each.number != receipt.partition for each in scene.timeline.spread.stripes), 2
    )
    await scene.settle()
    with pytest.raises(Conflict, match="lost"):
        await call(scene.world, "client", scene.leader.name, receipt, 2)


@pytest.mark.parametrize(("stripes_before", "first_round_after_s"), [(0, 0), (1, 0), (1, 3)])
def test_the_loss_waits_for_an_operator_and_its_cursors_and_receipts_get_errors(stripes_before, first_round_after_s):
    async def story(world):
        scene = SpreadScene(world)
        home = scene.number
        keep_the_window_open(world)
        await scene.spread(stripes_before)
        await scene.send("archived")
        sound_cursor = await cursor_at(scene, 1)
        await scene.leader.partitions[home].archive_all_written()
        async with scene.leader.partitions[home].stepping:
            await scene.send("before")
            early_receipt, early_cursor = await receipt_of_a_late_event(scene, "early"), await cursor_at(scene, 2)
            await asyncio.sleep(0.5)
            old = images_of(world, home)
        await scene.spread(2)
        async with scene.leader.partitions[home].stepping:
            await scene.send(*"abcd")
            receipt, cursor = await receipt_of_a_late_event(scene, "later"), await cursor_at(scene, 6)
            kill_all(world)
        restart_on(world, home, old)

        await asyncio.sleep(10)
        assert not world.routes[home].loss and await scene.reader.read("acme", confirmed=True) is None
        said = str([world.processes[name].partitions[home].replica.waiting() for name in world.routes[home].nodes])
        assert "may be missing" in said and "knows of none" not in said

        with delayed_rounds():
            await scene.trust_disks(home, old)
            assert not scene.timeline.has_lost(sound_cursor)
            await check_lost(scene, cursor, receipt)
            if stripes_before:  # The resize archived that stripe's events in files that the home has forgotten.
                await check_lost(scene, early_cursor, early_receipt)
            assert (await scene.window())[2] == (5 if stripes_before else 6)
            await scene.send("archived", "before", *"abcd")
            await scene.until(scene.closes_at + 47_000)
            await scene.end_with(6)

    def delayed_rounds():
        run = Gatherer.run

        async def later(gatherer):
            await asyncio.sleep(first_round_after_s)
            await run(gatherer)

        return patch.object(Gatherer, "run", later)

    simulate(SEED, story)


@pytest.mark.parametrize("is_confirmed", [True, False])
@pytest.mark.parametrize("stripes_before", [0, 1])
def test_no_answer_passes_over_the_events_of_forgotten_stripes(stripes_before, is_confirmed):
    async def story(world):
        scene, work = SpreadScene(world), Resizer.work

        async def slowly(*arguments):
            await asyncio.sleep(0.5)
            return await work(*arguments)

        async def claims_to_be_whole():
            with contextlib.suppress(NotLeader, Unavailable):
                if is_confirmed:
                    return bool(await source.confirmed(scene.leader, scene.number))
                return source.watermark(scene.leader.partitions[scene.number]).as_of > saved_at
            return False

        keep_the_window_open(world)
        await scene.spread(stripes_before)
        await asyncio.sleep(1)
        old = images_of(world, scene.number)
        await scene.spread(2)
        forgotten = [each.number for each in scene.timeline.spread.stripes]
        await asyncio.sleep(2)
        await scene.send(*"abcd")
        saved_at = world.true_ms()
        with patch.object(Resizer, "work", slowly):
            await going_back.go_back(world, scene.number, old, restarts_nodes=False)
            async with asyncio.timeout(20):
                while not (scene._is_led() and await claims_to_be_whole()):
                    await asyncio.sleep(0.001)
        assert [each.number for each in scene.timeline.spread.stripes if each.gathered] == forgotten
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(4)

    simulate(SEED, story)


def errors_logged_in(story):
    with patch.object(logging.Logger, "error") as error:
        simulate(SEED, story)
    return [each.args[0] % each.args[1:] for each in error.call_args_list]


def test_a_question_from_before_a_step_logs_no_loss():
    """A deposed leader asks one when it wakes."""

    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        home = scene.leader.partitions[scene.number]
        async with home.stepping:
            await scene.send("a")
            outdated = Gatherer(scene.leader, home)._request(*scene.timeline.spread.seats())
        await home.archive_all_written()
        await asyncio.sleep(1)
        report = await call(world, "client", world.routes[outdated.stripe.number].leader, outdated, 2)
        assert report.stretch.lost
        await scene.end_with(1)

    assert not errors_logged_in(story)


def test_a_follower_gives_no_answer_from_before_the_round_that_heard_the_forgotten_stripes():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(0)
        await asyncio.sleep(1)
        old = images_of(world, scene.number)
        await scene.spread(2)
        await asyncio.sleep(2)
        await scene.send(*"abcd")
        await going_back.go_back(world, scene.number, old, restarts_nodes=False)
        async with asyncio.timeout(20):
            while not scene._is_led():
                await asyncio.sleep(0.001)
        home, lagging = scene.leader.partitions[scene.number], Timeline.restore(scene.timeline.snapshot())
        assert not any(each.gathered for each in lagging.spread.stripes)
        await asyncio.sleep(10)
        assert layouts.read(home.node.view.documents, home.number).version > home.lost_until
        source.watermark(home)
        with patch.object(type(home), "timeline", lagging), pytest.raises(Unavailable, match="yet to hear"):
            source.watermark(home)

    simulate(SEED, story)


def test_what_a_stripe_dropped_for_a_forgotten_step_is_reported_as_lost():
    async def story(world):
        scene = SpreadScene(world)
        keep_the_window_open(world)
        await scene.spread(1)
        async with scene.leader.partitions[scene.number].stepping:
            await scene.send("a")
            receipt, cursor = await receipt_of_a_late_event(scene, "late"), await cursor_at(scene, 1)
            await asyncio.sleep(0.5)
            old = images_of(world, scene.number)
        await scene.leader.partitions[scene.number].archive_all_written()
        async with scene.leader.partitions[scene.number].stepping:
            await scene.send("b", "c")
            await scene.trust_disks(scene.number, old)
        await check_lost(scene, cursor, receipt)
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(2)

    assert sum("are lost" in line for line in errors_logged_in(story)) == 1


def test_a_stripes_worker_does_not_go_on_from_a_step_that_its_home_has_forgotten():
    async def story(world):
        scene, run = SpreadScene(world), Gatherer.run

        async def later(gatherer):
            await asyncio.sleep(3)
            await run(gatherer)

        keep_the_window_open(world)
        await scene.spread(1)
        await asyncio.sleep(5)
        home = scene.leader.partitions[scene.number]
        async with home.stepping:
            await scene.send("a")
            await scene.window()
            await asyncio.sleep(0.5)
            old = images_of(world, scene.number)
            await scene.send("a")
            await scene.window()
        with patch("kestrel.slowpath.duties.join", side_effect=Unavailable("never published")) as join:
            home.hurry(home.state.position)
            while not join.called:
                await asyncio.sleep(0.1)
            with patch.object(Gatherer, "run", later):
                await going_back.go_back(world, scene.number, old, restarts_nodes=False)
                while not scene._is_led():
                    await asyncio.sleep(0.01)
        scene.leader.partitions[scene.number].hurry(scene.timeline.position)
        scene.reader = Reader(world)
        await scene.until(scene.closes_at + 47_000)
        await scene.end_with(1)

    simulate(SEED, story)


@pytest.mark.parametrize("seed", [0, 1, 2, 1091, 1110])
def test_a_log_goes_back_to_any_moment_while_the_others_restart_or_keep_running(seed):
    simulate(seed, going_back.story)


def test_a_home_that_ends_the_stripes_which_it_has_forgotten_is_caught():
    def drops_events(seed):
        """In some seeds the bug only stops the resize."""
        try:
            simulate(seed, going_back.story)
        except Broken as error:
            return str(error).startswith("P1: unarchived")
        return False

    with patch.object(survivors, "forgotten", lambda *_: ()):
        assert any(map(drops_events, range(40)))
