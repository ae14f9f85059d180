"""New stripes open while the logs before them still hold events. Each rule for that has a script, and a bug for it."""

import asyncio
import contextlib
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.archive import keys
from kestrel.cluster.layouts import Layout
from kestrel.errors import Unavailable
from kestrel.fastpath.state import State
from kestrel.fastpath.stripe import StripeState
from kestrel.partition.home import Home
from kestrel.partition.resizing import Resizing
from kestrel.partition.submit import Outcome
from kestrel.stripes import tails
from kestrel.timeline.effects import stripes as effects
from tests.simulator import stripes
from tests.simulator.checking import Broken
from tests.simulator.clients import Reader, log_of
from tests.simulator.disasters import images_of, kill_all
from tests.simulator.going_back import go_back
from tests.simulator.run import simulate
from tests.simulator.test_home_goes_back import keep_the_window_open
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import PATIENCE_S, SpreadScene


class RetiringScene(SpreadScene):
    def without_steps(self):
        return patch.object(Home, "next_step", side_effect=Unavailable("no step may run"))

    async def wait_for(self, condition):
        async with asyncio.timeout(PATIENCE_S):
            while not (self._is_led() and condition()):
                await asyncio.sleep(0.02)

    async def open(self, count):
        stripes.wish(self.world, self.number, count)
        await self.wait_for(lambda: len(self.timeline.spread.stripes) == count and self.timeline.spread.retiring)
        while not await self.reader.read("acme", confirmed=True):
            await asyncio.sleep(0.1)

    async def outcome_of(self, event):
        log = log_of(event, self.number, stripes.destinations(self.timeline))
        while (
            result := await self.sender._submit(replace(*self.sender._route([event]), partition=log))
        ).status != "done":
            await asyncio.sleep(0.1)
        return result.outcomes[0] if result.outcomes else Outcome.SAVED

    async def end_late_with(self, impressions):
        await self.until(self.closes_at + 47_000)
        await self.end_with(impressions)


async def resends_across_three_resizes_and_a_power_cut(scene):
    ids = []
    with scene.without_steps():
        for count in 2, 3, 1:
            ids += [f"{count}-{index}" for index in range(6)]
            await scene.send(*ids)
            await scene.open(count)
        await asyncio.sleep(6)
        kill_all(scene.world)
        for name in scene.world.names:
            scene.world.start(name)
        await scene.send(*ids, "new")
        assert (await scene.window())[2] == 19 and len(scene.timeline.spread.retiring) == 3
    await scene.settle()
    await scene.end_late_with(19)


async def an_on_time_copy_of_a_late_event_that_is_not_yet_counted(scene):
    await scene.wait_for(lambda: not scene.timeline.closings)
    with scene.without_steps():
        assert await scene.outcome_of(scene.event("a", scene.world.start_ms - 60_000)) == Outcome.PENDING
        await scene.open(2)
        assert await scene.outcome_of(scene.event("a", scene.world.start_ms)) == Outcome.PENDING


async def _losing_a_stripes_events(scene, meanwhile, restarts_nodes=False):
    await scene.spread(1)
    await scene.send("kept")
    await asyncio.sleep(0.5)
    old = images_of(scene.world, log := scene.timeline.spread.stripes[0].number)
    with scene.without_steps():
        for name in "abcd":
            await scene.send(name)
            await scene.window()
        cursor = scene.reader.cursors["acme"]
        async with meanwhile():
            await go_back(scene.world, log, old, restarts_nodes)
            await scene.wait_for(lambda: scene.timeline.has_lost(cursor))
    await scene.send(*"abc")
    await scene.settle()
    assert (await scene.window())[2] == 4
    await scene.end_late_with(4)


async def a_retiring_stripe_that_loses_events(scene, restarts_nodes=False):
    @contextlib.asynccontextmanager
    async def opened():
        await scene.open(2)
        yield

    await _losing_a_stripes_events(scene, opened, restarts_nodes)


async def new_folds_that_ask_for_a_retiring_stripes_lost_events(scene):
    with patch.object(tails, "PIECE_BYTES", 1):
        await a_retiring_stripe_that_loses_events(scene, restarts_nodes=True)


async def a_stripe_that_loses_events_while_planned_ones_follow_it(scene):
    @contextlib.asynccontextmanager
    async def planned():
        with patch.object(Resizing, "is_warm", lambda *_: False):
            stripes.wish(scene.world, scene.number, 2)
            await scene.wait_for(lambda: len(scene.leader.partitions[scene.number].resizing.caught_up_at) == 3)
            yield

    await _losing_a_stripes_events(scene, planned)


async def a_home_that_forgets_two_resizes(scene):
    await scene.spread(1)
    await asyncio.sleep(0.5)
    old = images_of(scene.world, scene.number)
    with scene.without_steps():
        for count in 2, 3:
            await scene.send(*(f"{count}-{index}" for index in range(6)))
            await scene.open(count)
        await scene.send("2-0", "3-0", "new")
        await go_back(scene.world, scene.number, old, restarts_nodes=True)
    await asyncio.sleep(5)
    await scene.settle()
    scene.reader = Reader(scene.world)
    await scene.end_late_with(13)


async def an_order_to_grow_while_a_return_to_one_log_waits_for_steps(scene):
    await scene.spread(1)
    with scene.without_steps():
        await scene.send("a")
        await scene.window()
        stripes.wish(scene.world, scene.number, 0)
        await scene.wait_for(lambda: scene.timeline.spread.resize)
        await asyncio.sleep(1)
        await scene.open(2)
        await scene.send("a", "b")
        assert (await scene.window())[2] == 2


def tails_that_yield_no_ids():
    return patch.object(tails, "divide_events", lambda *job: [b""] * job[2])


def deleting_retiring_stripes():
    return patch.object(Layout, "sets", property(lambda self: (self.stripes, self.planned)))


def keys_that_are_never_late():
    return patch.object(tails, "divide_events", lambda *job: keys.divide_events(*job[:3]))


def a_stripe_that_minds_only_its_own_late_events():
    return patch.object(StripeState, "_may_owe_late_counts", State._may_owe_late_counts)


def successors_that_keep_the_ids_of_lost_events():
    def alone(timeline, seat):
        seat.stripe.broken = True
        effects.recount_all(timeline)

    return patch.object(effects, "_break", alone)


BUGS = {
    resends_across_three_resizes_and_a_power_cut: [tails_that_yield_no_ids, deleting_retiring_stripes],
    an_on_time_copy_of_a_late_event_that_is_not_yet_counted: [
        keys_that_are_never_late,
        a_stripe_that_minds_only_its_own_late_events,
    ],
    a_retiring_stripe_that_loses_events: [successors_that_keep_the_ids_of_lost_events],
    a_stripe_that_loses_events_while_planned_ones_follow_it: [successors_that_keep_the_ids_of_lost_events],
    new_folds_that_ask_for_a_retiring_stripes_lost_events: [],
    a_home_that_forgets_two_resizes: [],
    an_order_to_grow_while_a_return_to_one_log_waits_for_steps: [],
}


def play(script, seed=SEED):
    async def story(world):
        scene = RetiringScene(world)
        await scene.wait_for(lambda: scene.timeline.closed_until == scene.minute)
        keep_the_window_open(world)
        async with asyncio.timeout(200):
            await script(scene)

    simulate(seed, story)


@pytest.mark.parametrize("script", BUGS)
def test_the_counts_are_right_after(script):
    play(script)


@pytest.mark.parametrize(("script", "bug"), [(script, bug) for script, bugs in BUGS.items() for bug in bugs])
def test_a_planted_bug_is_caught(script, bug):
    with bug(), pytest.raises((Broken, AssertionError), match=r"P\d|PENDING"):
        play(script)
