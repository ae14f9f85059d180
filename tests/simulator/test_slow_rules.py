"""A custom rule that takes nearly all of its allowance must not hold a node's loop until its leaders are replaced."""

import asyncio
import traceback
from collections import Counter

import pytest

from kestrel import limits
from kestrel.counting.custom import BoundRule
from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.screening import CALL_EVENTS
from kestrel.fastpath.state import Recount, State
from kestrel.log import timing
from kestrel.partition.submit import Outcome
from kestrel.settings import MINUTE_MS
from kestrel.stripes import rules
from tests.simulator import custom_rule
from tests.simulator.analyst import BY_PUBLISHER
from tests.simulator.disasters import kill_all, restart_on
from tests.simulator.faults import DAY_MS
from tests.simulator.loop import OWNER, VirtualLoop
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, order, soon
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene

EVENTS, SCALE = 360, 16
"""Each event stands for that many."""
ON_THE_LOOP = rules.Rules.count.__code__, State.count.__code__, Recount.add.__code__


@pytest.fixture
def held_s(monkeypatch):
    """For how long the rule has run, by node and by turn of the loop."""
    held, judge = Counter(), BoundRule.try_table
    turn, run_once = 0, VirtualLoop._run_once

    def next_turn(loop):
        nonlocal turn
        turn += 1
        run_once(loop)

    def slowly(rule, table):
        if any(frame.f_code in ON_THE_LOOP for frame, _ in traceback.walk_stack(None)):
            name, world, seconds = OWNER.get().name, OWNER.get().world, 0.9 * limits.RULE_EVENT_S * SCALE * len(table)
            held[name, turn] += seconds
            world.loop.now += seconds
        return judge(rule, table)

    monkeypatch.setattr(BoundRule, "try_table", slowly)
    monkeypatch.setattr(VirtualLoop, "_run_once", next_turn)
    for module in "stripes.rules", "fastpath.state", "partition.intake":
        monkeypatch.setattr(f"kestrel.{module}.CALL_EVENTS", CALL_EVENTS // SCALE, raising=False)
    return held


async def under_the_rule(world, stripes):
    scene = SpreadScene(world)
    await scene.spread(stripes)
    order(world, Epoch(2, Rules(custom={custom_rule.NAME: {}})), activated=True)
    await soon(lambda: scene.timeline.in_force.number == 2, 20)
    await scene.until((world.true_ms() // MINUTE_MS + 1) * MINUTE_MS)  # So the events' window stays open throughout.
    return scene, [scene.event(str(number), world.true_ms()) | {"user_agent": "human"} for number in range(EVENTS)]


@pytest.mark.parametrize(("stripes", "batch"), [(1, EVENTS), (6, EVENTS), (0, 30), (0, EVENTS)])
def test_a_backlog_is_counted_with_breaks_and_so_it_is_after_a_restart(held_s, stripes, batch):
    async def story(world):
        scene, events = await under_the_rule(world, stripes)
        events[100]["user_agent"], events[250]["user_agent"] = "poison", "bot"
        await asyncio.gather(*(scene.sender.send(events[at : at + batch]) for at in range(0, EVENTS, batch)))
        await asyncio.sleep(2)
        kill_all(world)
        restart_on(world, scene.number, {})
        await asyncio.sleep(5)
        await scene.settle()
        fold, minute = scene.leader.partitions[scene.number].fold, events[0]["time"] // MINUTE_MS
        (counts,) = fold.counts(events[0]["advertiser"], minute, minute + 1)[minute].values()
        assert counts == (EVENTS - 1, 0, 1, 0)

    simulate(SEED, story)
    assert max(held_s.values()) < timing.SILENCE / 2


def test_a_recount_under_an_own_identity_takes_breaks_between_entries(held_s):
    recounts, sent = asyncio.Event(), asyncio.Event()

    async def held(process, lane, function):
        if lane == "recount":
            recounts.set()
            await sent.wait()

    async def story(world):
        scene, batch = SpreadScene(world), CALL_EVENTS // SCALE
        await scene.spread(0)
        event = scene.event("", world.true_ms()) | {"user_agent": "human"}
        events = [event | {"id": str(number), "publisher": str(number)} for number in range(EVENTS)]
        await scene.sender.send(events[:1])
        await scene.leader.spawn(scene.leader.partitions[scene.number].archive_all_written())
        order(world, Epoch(2, Rules(custom={custom_rule.NAME: {}}), definition=BY_PUBLISHER), activated=True)
        await soon(recounts.is_set, 20)
        for at in range(1, EVENTS, batch):
            await scene.sender.send(events[at : at + batch])
        sent.set()
        await soon(lambda: scene.timeline.in_force.number == 2, 20)

    with jobs_go_through(held):
        simulate(SEED, story)
    assert max(held_s.values()) < timing.SILENCE / 2 < held_s.total()


@pytest.mark.parametrize("late", [[5, 200], [EVENTS - 1]])
def test_a_batch_that_is_cut_into_entries_has_each_outcome_in_its_place(held_s, late):
    async def story(world):
        scene, events = await under_the_rule(world, 0)
        events[2]["time"] += DAY_MS
        for index in late:
            events[index]["time"] = (scene.timeline.closed_until - 1) * MINUTE_MS
        result = await scene.sender.offer(*events)
        others = {index: outcome for index, outcome in enumerate(result.outcomes) if outcome != Outcome.SAVED}
        assert others == {2: Outcome.TOO_NEW} | dict.fromkeys(late, Outcome.PENDING)

    simulate(SEED, story)
