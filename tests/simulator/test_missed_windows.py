"""Windows that close during an activation are recounted at once, although another epoch's replay is unfinished."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import progress
from kestrel.epochs.beside_replay import DUTY, _Recount
from kestrel.epochs.catching_up import missed_since
from kestrel.epochs.restating import compare_totals
from kestrel.epochs.staging import _Round
from kestrel.errors import Unavailable
from kestrel.slowpath.replay import count_range
from kestrel.timeline.records import Switch
from tests.simulator import custom_rule, run, stripes
from tests.simulator.analyst import BY_PUBLISHER, Analyst
from tests.simulator.clients import ADVERTISERS, Reader
from tests.simulator.run import simulate
from tests.simulator.test_activation import activate, miss_a_closing
from tests.simulator.test_hard_times import jobs_go_through, leading, order, soon
from tests.simulator.test_named_failures import SEED, Scene

OTHER = Epoch(2, Rules(block_publishers=("p2",)))


async def progress_of(scene, number):
    (part,) = await progress._progress(scene.leader, progress.AskProgress(scene.number, [(number, False, True)]))
    return part


async def beside_a_staged_replay(world):
    scene = Scene(world)
    await scene.send("a")
    await scene.sender.send([scene.event("old", world.start_ms - 120_000) | {"publisher": "p2"}])
    order(world, OTHER)
    return scene


@pytest.mark.parametrize("replay_is", ["staged", "in a long round"])
def test_the_window_is_recounted_and_the_replay_keeps_the_earlier_ones(replay_is):
    async def story(world):
        may_count, count = asyncio.Event(), _Round.run

        async def held(*arguments, **options):
            if replay_is == "in a long round":
                await may_count.wait()
            await count(*arguments, **options)

        with patch.object(_Round, "run", held):
            scene = await beside_a_staged_replay(world)
            timeline = await miss_a_closing(world, scene, 3)
            deadline = world.loop.time() + 30
            while (await progress_of(scene, 3)).catching_up:
                assert world.loop.time() < deadline
                await asyncio.sleep(0.01)
            assert timeline.epoch_of(scene.minute).number == 3 and timeline.replay.epoch.number == 2
            assert await scene.window() == ("exact", "epoch", 0)
            may_count.set()
            order(world, OTHER, activated=True, history_only=True)
            await soon(lambda: not timeline.replay, 60)
        assert await scene.window() == ("exact", "epoch", 0)
        assert [timeline.epoch_of(scene.minute + at).number for at in (-1, 0, 1)] == [2, 3, 3]
        assert timeline.restated[2].counts == timeline.restated[3].counts == {"acme": (1, 0, 0, 0)}

    simulate(SEED, story)


@pytest.mark.parametrize("logs", [0, 2])
def test_late_events_that_come_during_the_recount_are_screened_and_counted_once(logs):
    async def story(world):
        scene, sending = await beside_a_staged_replay(world), []
        stripes.wish(world, scene.number, logs)
        await scene.until(scene.closes_at + 20_000)
        timeline = leading(world, scene.number).timeline
        assert len(timeline.spread.stripes) == logs

        async def send_late(process, lane, function):
            if function is compare_totals or (function is count_range and lane == "replay"):
                event = scene.event(f"late {len(sending)}", world.start_ms) | {"user_agent": "poison"}
                sending.append(tasks.create_task(scene.sender.send([event])))
                await asyncio.sleep(1)

        async with asyncio.TaskGroup() as tasks:
            with jobs_go_through(send_late):
                activate(world, Epoch(3, Rules(custom={custom_rule.NAME: {}})), open_from=(scene.minute,))
                await soon(lambda: timeline.epoch_of(scene.minute).number == 3, 60)
        await asyncio.sleep(10)
        assert len(sending) >= 2 and (await scene.window())[2] == 1 + len(sending)

    simulate(SEED, story, spread=bool(logs))


def test_a_replay_switches_only_if_late_events_were_screened_for_it_throughout():
    async def story(world):
        scene, custom, may_compare = Scene(world), Rules(custom={custom_rule.NAME: {}}), asyncio.Event()
        await scene.send("a")
        await scene.until(scene.closes_at + 5000)
        partition, expected = leading(world, scene.number), []
        partition.observers.append(
            lambda each: isinstance(each, Switch) and expected.append(partition.rounds.switching)
        )

        async def hold(process, lane, function):
            if function is compare_totals and lane == "audit":
                await may_compare.wait()

        with jobs_go_through(hold), patch.object(_Recount, "_publish", side_effect=Unavailable("a holder is down")):
            order(world, Epoch(2, custom), activated=True)
            await soon(lambda: partition.rounds.switching == 2)
            activate(world, Epoch(3, custom), open_from=(scene.minute,))
            await soon(lambda: DUTY in partition.trouble)
            assert (await progress_of(scene, 3)).waiting == "a holder is down"
            may_compare.set()
            await soon(lambda: expected, 60)
        assert expected[0] == 2

    simulate(SEED, story)


def test_a_window_that_the_recount_leaves_without_counts_is_listed_for_the_feed():
    async def story(world):
        scene = await beside_a_staged_replay(world)
        await asyncio.sleep(25)
        await scene.sender.send([scene.event("next a", world.start_ms + 25_000)])
        await scene.until(scene.closes_at + 65_000)
        timeline = leading(world, scene.number).timeline
        activate(world, Epoch(3, definition=BY_PUBLISHER), open_from=(scene.minute + 1,))
        await soon(lambda: timeline.epoch_of(scene.minute + 1).number == 3, 60)
        assert timeline.replay and [file.start for file in timeline.select("emptied")] == [scene.minute + 1]

    simulate(SEED, story)


class Latecomer(Analyst):
    """Each activation seems to have been on its way while the last two minutes closed."""

    def store(self, order):
        if order.activated and not (order.history_only or order.open_from):
            first = self.world.settings.closed_until(self.world.true_ms()) - 2
            if order.replay_from is None or first < order.replay_from:
                order = replace(order, open_from=(first,))
        return super().store(order)


async def missing_many_closings(world):
    world.custom_rule, analyst = world.random.random() < 0.5, Latecomer(world)
    await run._story(world, lambda _: analyst.run())
    homes = range(world.settings.partitions)
    await soon(
        lambda: all(
            (p := leading(world, n)) and missed_since(p, each) is None for n in homes for each in analyst.orders
        ),
        run.HEALED_S,
    )
    for advertiser in ADVERTISERS:
        assert await Reader(world).read(advertiser, True)


@pytest.mark.parametrize("spread", [False, True])
def test_the_promises_hold_through_faults(spread):
    recounts = 0
    for seed in range(5, 25):  # Each must keep the promises. In some, no window is missed beside a replay.
        if (recounts := recounts + simulate(seed, missing_many_closings, spread=spread).oracle.seen["CaughtUp"]) >= 3:
            return
    pytest.fail("too few windows were recounted beside a replay")
