"""No closing queues behind work whose length new rules decide, and no replay waits for live events to pause."""

import asyncio
import itertools
from collections import defaultdict
from unittest.mock import patch

import pytest

from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import beside_replay, last_round
from kestrel.slowpath.replay import count_range, screen_range
from tests.simulator import custom_rule
from tests.simulator.run import simulate
from tests.simulator.test_activation import activate
from tests.simulator.test_hard_times import jobs_go_through, leading, order, soon
from tests.simulator.test_missed_windows import beside_a_staged_replay
from tests.simulator.test_named_failures import SEED, Scene
from tests.simulator.test_stripes import SpreadScene
from tests.simulator.test_unpublished import move

SLOW_RULE = Rules(custom={custom_rule.NAME: {}})
SLOW_S = 200


def one_job_at_a_time(seconds):
    """As real workers take them. `seconds(lane, function)` says how long each takes, even if its caller gives up."""
    lanes = defaultdict(asyncio.Lock)

    async def run(process, lane, function):
        async with lanes[process.name, lane]:
            await asyncio.sleep(seconds(lane, function))

    async def obstacle(process, lane, function):
        await asyncio.shield(process.spawn(run(process, lane, function)))

    return jobs_go_through(obstacle)


def test_stripes_close_a_window_while_a_new_rule_is_tried_on_the_open_ones():
    trying = asyncio.Event()

    def seconds(lane, function):
        if function is screen_range and lane != "replay":
            trying.set()
            return SLOW_S
        return 0

    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        for log in scene.number, scene.timeline.spread.stripes[0].number:
            await move(world, log, ["n0", "n1", "n2"])
        await scene.until((minute := world.true_ms() // 60_000 + 1) * 60_000)
        await scene.sender.send([scene.event(name, world.true_ms()) | {"user_agent": "human"} for name in "abcdefgh"])
        with one_job_at_a_time(seconds):
            order(world, Epoch(2, SLOW_RULE), activated=True)
            await soon(trying.is_set)
            await soon(lambda: scene.timeline.closed_until > minute, SLOW_S / 2)
            await soon(lambda: scene.timeline.exact_until > minute, 10)

    simulate(SEED, story)


def test_a_slow_rule_gives_up_its_last_round_and_switches_once_late_events_have_ended():
    held = []

    def seconds(lane, function):
        if function is count_range and lane != "replay":
            held.append(lane)
            return SLOW_S
        return 3 * (function is count_range)

    async def story(world):
        scene, epoch, waits = Scene(world), Epoch(2, SLOW_RULE), []
        await scene.until(scene.closes_at + 5000)
        order(world, epoch)
        timeline = leading(world, scene.number).timeline
        await soon(lambda: timeline.replay and timeline.replay.rounds)

        async def send_late():
            began = world.loop.time()
            await scene.sender.send([scene.event(f"late {began}", world.start_ms) | {"user_agent": "human"}])
            waits.append(world.loop.time() - began)

        with one_job_at_a_time(seconds):
            order(world, epoch, activated=True)
            while not held:
                await send_late()
            for _ in range(10):
                await send_late()
        assert max(waits) < 20 and timeline.replay
        await soon(lambda: not timeline.replay, 60)
        assert (await scene.window())[2] == len(waits) and timeline.epoch_of(scene.minute).number == 2

    simulate(SEED, story)


def test_a_recount_of_missed_windows_that_gives_up_its_last_round_counts_no_record_twice():
    async def story(world):
        scene, count, sent, held = await beside_a_staged_replay(world), beside_replay._Recount._count, [], []
        await scene.until(scene.closes_at + 20_000)
        timeline = leading(world, scene.number).timeline

        async def slowly(recount, lane):
            await count(recount, lane)
            if lane == "replay" and len(sent) < 3:
                sent.append(scene.event(f"late {len(sent)}", world.start_ms) | {"user_agent": "human"})
                await scene.sender.send(sent[-1:])

        def with_a_slow_last_task(*arguments):
            return [*plan_tasks(*arguments), (scene.minute + 1, scene.minute + 1)]

        async def last_task_hangs(node, task, lane):
            if task.start == task.end and lane == "recount":
                held.append(task)
                await asyncio.sleep(SLOW_S)
            return await run_task(node, task, lane)

        run_task, plan_tasks = beside_replay.staging.run_task, beside_replay.plan_tasks
        with (
            patch.object(beside_replay._Recount, "_count", slowly),
            patch.object(beside_replay, "plan_tasks", with_a_slow_last_task),
            patch.object(beside_replay.staging, "run_task", last_task_hangs),
        ):
            activate(world, Epoch(3, SLOW_RULE), open_from=(scene.minute,))
            await soon(lambda: timeline.epoch_of(scene.minute).number == 3, SLOW_S / 2)
        assert held and (await scene.window())[2] == 1 + len(sent)

    simulate(SEED, story)


@pytest.mark.parametrize("rules", [Rules(("p2",)), SLOW_RULE], ids=["built in", "custom"])
def test_a_replay_switches_however_many_live_events_are_archived_during_each_round(rules):
    async def keep_archiving(scene, home):
        for batch in itertools.count():
            now = scene.world.true_ms()
            await scene.sender.send([scene.event(f"{batch}-{n}", now) | {"user_agent": "human"} for n in range(10)])
            home.state.hurry_until = home.state.position
            await asyncio.sleep(0.5)

    async def story(world):
        scene, epoch = Scene(world), Epoch(2, rules)
        await scene.send("a")
        order(world, epoch)
        home = leading(world, scene.number)
        await soon(lambda: home.timeline.replay and home.timeline.replay.rounds)
        sending = asyncio.create_task(keep_archiving(scene, home))
        with one_job_at_a_time(lambda lane, function: 3 * (lane == "replay" and function is count_range)):
            order(world, epoch, activated=True)
            await soon(lambda: not home.timeline.replay, 200)
        sending.cancel()

    with patch.object(last_round, "HELD_RECORDS", 5):
        simulate(SEED, story)
