"""Wrong clocks, and windows that stay open. The oracle checks that log time never runs ahead of the true time."""

import asyncio
import itertools
import random

import pytest
from msgspec.structs import replace

from kestrel.log.logtime import HALTING, Doubt
from kestrel.log.route import Plan
from kestrel.partition.submit import Outcome
from kestrel.timeline.stripes import is_stripe
from tests.simulator.disasters import kill_all, restart_on
from tests.simulator.faults import DAY_MS
from tests.simulator.process import Process
from tests.simulator.run import simulate
from tests.simulator.settings import order
from tests.simulator.test_hard_times import leading, soon
from tests.simulator.test_named_failures import SEED, Scene
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_witness import settled

FIVE_NODES = 6
"""A seed whose world has that many."""


def doubt(world, number):
    partition = leading(world, number)
    return partition and partition.replica.leader.clocks(partition.node.now()).doubt


async def jumped(world, jump_ms):
    scene = await settled(world)
    world.skew_ms = dict.fromkeys(world.names, jump_ms)
    await soon(lambda: doubt(world, scene.number) is Doubt.STEPPED)
    return scene


async def stays_doubted_until_put_back(world, scene):
    await asyncio.sleep(15)
    assert doubt(world, scene.number) is Doubt.STEPPED
    world.skew_ms.clear()
    async with asyncio.timeout(5):
        await scene.send("b")


@pytest.mark.parametrize("jump_ms", [400_000, DAY_MS])
def test_a_jump_stays_doubted_when_every_replica_has_moved(jump_ms):
    async def story(world):
        scene = await jumped(world, jump_ms)
        nodes = world.routes[scene.number].nodes
        spare = [name for name in world.names if name not in nodes]
        for plan in (*spare, nodes[0]), (*spare, nodes[1]):
            world.plans[scene.number] = Plan(scene.number, plan)
            world.announce()
            await soon(lambda plan=plan: set(world.routes[scene.number].nodes) == set(plan), 60)
            await asyncio.sleep(35)
        await stays_doubted_until_put_back(world, scene)

    simulate(FIVE_NODES, story)


@pytest.mark.parametrize("at_once", [1, 2])
def test_a_jump_stays_doubted_through_restarts_that_leave_one_replica_running(at_once):
    async def story(world):
        scene = await jumped(world, DAY_MS)
        nodes = world.routes[scene.number].nodes * 2
        for first in range(3):
            for name in nodes[first : first + at_once]:
                world.processes[name].stop()
                world.start(name)
            await asyncio.sleep(4)
        await stays_doubted_until_put_back(world, scene)

    simulate(SEED, story)


@pytest.mark.parametrize("seed", range(12))
def test_one_slow_clock_at_the_creation_stops_nothing(seed):
    async def story(world):
        scene = Scene(world)
        world.skew_ms[world.plans[scene.number].nodes[seed % 3]] = -30 * DAY_MS
        async with asyncio.timeout(10):
            await scene.send("a")

    simulate(seed, story)


def test_late_events_are_counted_while_the_clocks_are_behind():
    async def story(world):
        scene = await settled(world)
        await scene.watch_until_exact()
        world.skew_ms = dict.fromkeys(world.names, -1_800_000)
        await soon(lambda: doubt(world, scene.number) is Doubt.BEHIND)
        for name in "b", "c":
            async with asyncio.timeout(15):
                await scene.send(name)

    simulate(SEED, story)


def test_an_idle_partition_lets_go_of_its_log_although_no_window_closes():
    async def story(world):
        scene = await settled(world)
        order(world, 7_200_000, world.settings.retention_ms)
        await asyncio.sleep(40)
        log, closed_until = leading(world, scene.number).log, leading(world, scene.number).timeline.closed_until
        for _ in range(3):
            await soon(lambda last=log.last: log.base >= last, 160)
        assert leading(world, scene.number).timeline.closed_until == closed_until

    simulate(SEED, story)


async def restarted_ahead(world):
    scene = await settled(world)
    kill_all(world)
    world.skew_ms = dict.fromkeys(world.names, 3 * 3_600_000)
    restart_on(world, scene.number, {})
    return scene


def test_a_restart_with_all_clocks_ahead_is_doubted_while_live_events_contradict_it():
    async def story(world):
        scene = await restarted_ahead(world)
        for turn in range(200):
            await scene.sender.offer(scene.event(f"live{turn}", world.true_ms()))
            await asyncio.sleep(0.5)
        assert doubt(world, scene.number) is Doubt.SENDERS_DIFFER
        world.skew_ms.clear()
        async with asyncio.timeout(5):
            await scene.send("b")

    simulate(SEED, story)


async def spread_and_stopped(world, stripes):
    """Returns the scene, and a function that offers an impression with the true time, twice a second."""
    scene = SpreadScene(world)
    await scene.send("a")
    await scene.spread(stripes)
    log = scene.timeline.spread.stripes[0].number if stripes else scene.number
    await asyncio.sleep(3)
    kill_all(world)

    async def send_live(seconds):
        for turn in range(2 * seconds):
            (chunk,) = scene.sender._route([scene.event(f"live{turn}", world.true_ms())])
            await scene.sender._submit(replace(chunk, partition=log))
            await asyncio.sleep(0.5)

    return scene, send_live


@pytest.mark.parametrize(("stripes", "warming_s"), [(1, 0), (1, 20), (0, 20)])
def test_live_impressions_contradict_the_clocks_at_any_log_however_long_it_takes_to_serve(
    monkeypatch, stripes, warming_s
):
    warm_up = Process.warm_up

    async def slowly(process, partition):
        await asyncio.sleep(warming_s if is_stripe(partition.number) == bool(stripes) else 0)
        await warm_up(process, partition)

    async def story(world):
        scene, send_live = await spread_and_stopped(world, stripes)
        monkeypatch.setattr(Process, "warm_up", slowly)
        world.skew_ms = dict.fromkeys(world.names, 3 * 3_600_000)
        restart_on(world, scene.number, {})
        await send_live(80)
        assert doubt(world, scene.number) is Doubt.SENDERS_DIFFER
        world.skew_ms.clear()
        async with asyncio.timeout(5):
            await scene.sender.send([scene.event("b", world.true_ms())])

    simulate(SEED, story)


def test_an_impression_of_the_present_at_a_stripe_outweighs_the_clocks_of_the_store():
    async def story(world):
        scene, send_live = await spread_and_stopped(world, 1)
        stopped_ms, world.start_ms = world.true_ms(), world.start_ms + 3 * 3_600_000
        restart_on(world, scene.number, {})
        await soon(lambda: doubt(world, scene.number) is Doubt.LEAP)
        home = leading(world, scene.number)
        home.replica.watch.hear_store(stopped_ms, home.node.now())
        await asyncio.sleep(20)
        assert doubt(world, scene.number) is Doubt.STORE_DIFFERS
        await send_live(2)
        assert doubt(world, scene.number) is None

    simulate(SEED, story)


@pytest.mark.parametrize("stripes", [0, 1])
def test_an_idle_partition_that_restarts_with_all_clocks_ahead_closes_no_window(stripes):
    """Bug 1022."""

    async def story(world):
        scene, _ = await spread_and_stopped(world, stripes)
        world.skew_ms = dict.fromkeys(world.names, 3 * DAY_MS)
        restart_on(world, scene.number, {})
        await asyncio.sleep(40)
        assert doubt(world, scene.number) is Doubt.UNCONFIRMED
        world.skew_ms.clear()
        async with asyncio.timeout(5):
            await scene.sender.send([scene.event("b", world.true_ms())])

    simulate(SEED, story)


@pytest.mark.parametrize("client", ["an impression", "a clock"])
def test_real_downtime_of_an_idle_spread_partition_ends_with_the_first_client(client):
    async def story(world):
        scene, send_live = await spread_and_stopped(world, 1)
        world.start_ms += 3 * 3_600_000
        restart_on(world, scene.number, {})
        await soon(lambda: doubt(world, scene.number) is Doubt.LEAP)
        await soon(lambda: doubt(world, scene.number) is Doubt.UNCONFIRMED, 15)
        if client == "a clock":
            leading(world, scene.number).replica.watch.senders.agreed_ms = world.true_ms()
        else:
            await send_live(1)
        await soon(lambda: scene.timeline.time > world.true_ms() - 5000, 2)

    simulate(SEED, story)


def test_a_misdated_event_hides_none_of_its_batch():
    async def story(world):
        scene = await restarted_ahead(world)
        for turn in range(60):
            times = world.true_ms(), world.true_ms() + 8 * 3_600_000
            await scene.sender.offer(*(scene.event(f"{turn}-{time}", time) for time in times))
            await asyncio.sleep(0.5)
        assert doubt(world, scene.number) is Doubt.SENDERS_DIFFER

    simulate(SEED, story)


@pytest.mark.parametrize("ahead_ms", [9000, 40_000, 3_600_000])
@pytest.mark.parametrize("is_resent", [False, True])
def test_events_from_between_the_right_time_and_the_wrong_one_hide_no_live_ones(ahead_ms, is_resent):
    async def story(world):
        scene = await restarted_ahead(world)
        await soon(lambda: doubt(world, scene.number) is Doubt.LEAP)
        odd = [scene.event(f"odd{number}", world.true_ms() + number * ahead_ms) for number in (1, 2)]
        await scene.sender.offer(*odd)
        for turn in range(200):
            await scene.sender.offer(scene.event(f"live{turn}", world.true_ms()), *odd * is_resent)
            await asyncio.sleep(0.5)
        assert doubt(world, scene.number) is Doubt.SENDERS_DIFFER

    simulate(SEED, story)


def test_real_downtime_ends_by_itself_while_many_senders_resend_their_batches():
    async def story(world):
        scene, draw = await settled(world), random.Random(SEED)
        kill_all(world)
        stopped_ms, world.start_ms = world.true_ms(), world.start_ms + 3 * 3_600_000
        restart_on(world, scene.number, {})
        await soon(lambda: doubt(world, scene.number) is Doubt.LEAP)
        began, times = world.loop.time(), [stopped_ms + draw.randrange(60_000) for _ in range(100)]
        for time in itertools.takewhile(lambda _: doubt(world, scene.number) in HALTING, itertools.cycle(times)):
            await scene.sender.offer(scene.event("old", time))
            await asyncio.sleep(0.2)
            assert world.loop.time() < began + 90
        async with asyncio.timeout(5):
            await scene.sender.send([scene.event("newest", max(times))])

    simulate(SEED, story)


@pytest.mark.parametrize("speed", [0, 0.2, 30], ids=["resent", "crawling", "racing"])
@pytest.mark.parametrize("lives", [False, True])
def test_real_downtime_ends_by_itself_under_a_backlog(speed, lives):
    async def story(world):
        scene = await settled(world)
        kill_all(world)
        stopped_ms, world.start_ms = world.true_ms(), world.start_ms + 3 * 3_600_000
        restart_on(world, scene.number, {})
        await soon(lambda: doubt(world, scene.number) is Doubt.LEAP)
        began = world.loop.time()
        while doubt(world, scene.number) in HALTING:
            await scene.sender.offer(
                scene.event("old", stopped_ms + int(1000 + speed * 1000 * (world.loop.time() - began)))
            )
            if lives:
                await scene.sender.offer(scene.event("live", world.true_ms()))
            await asyncio.sleep(0.3)
            assert world.loop.time() < began + 12
        assert doubt(world, scene.number) is (None if lives else Doubt.UNCONFIRMED)
        for hours in -1, 1, 2, 3:  # A sender that keeps its order, and states no clock.
            async with asyncio.timeout(15):
                await scene.sender.send([scene.event(f"hour{hours}", stopped_ms + max(hours * 3_600_000, -1000))])
        assert doubt(world, scene.number) is None

    simulate(SEED, story)


@pytest.mark.parametrize("seed", [1002, 1007, 1012])
def test_the_promises_hold_with_one_clock_a_month_wrong_from_the_start(seed):
    assert simulate(seed).oracle.seen["provisional"]


async def unconfirmed(world, stripes):
    """After three hours of downtime. Returns a function that offers an event of some age, and gives its outcome."""
    scene, _ = await spread_and_stopped(world, stripes)
    world.start_ms += 3 * 3_600_000
    restart_on(world, scene.number, {})
    await soon(lambda: doubt(world, scene.number) is Doubt.UNCONFIRMED, 30)
    log = scene.timeline.spread.stripes[0].number if stripes else scene.number

    async def offer(age_ms):
        (chunk,) = scene.sender._route([scene.event(f"aged{age_ms}", world.true_ms() - age_ms)])
        result = await scene.sender._submit(replace(chunk, partition=log))
        assert result.status == "done"
        return result.outcomes[0] if result.outcomes else Outcome.SAVED

    return offer


@pytest.mark.parametrize("stripes", [0, 1])
def test_a_misdated_event_does_not_block_the_sender_that_could_confirm_a_gap(stripes):
    """Bug 1360. A sender that keeps its order would resend a refused event for ever."""

    async def story(world):
        offer = await unconfirmed(world, stripes)
        assert [await offer(400 * DAY_MS), await offer(-400 * DAY_MS)] == [Outcome.TOO_OLD, Outcome.TOO_NEW]

    simulate(SEED, story)


def test_the_event_that_confirms_a_gap_is_saved_at_its_first_try():
    """Bug 1361."""

    async def story(world):
        offer = await unconfirmed(world, 0)
        assert [await offer(3_600_000), await offer(0)] == [Outcome.SAVED, Outcome.SAVED]

    simulate(SEED, story)
