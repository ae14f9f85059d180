"""When a spread partition's rounds run, and what they hold."""

import asyncio

import pytest
from msgspec.structs import replace

from kestrel.partition.intake import Submission
from kestrel.partition.submit import Part
from kestrel.stripes import gathering, reporting
from tests.simulator.process import Session
from tests.simulator.run import simulate
from tests.simulator.serving import Poller
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


def test_events_that_a_stripe_holds_when_it_is_asked_are_in_that_round(monkeypatch):
    follow, report, reported = reporting._follow, reporting._report, []
    monkeypatch.setattr(reporting, "HOLD_S", gathering.REPEAT_AFTER_S)

    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        await scene.send("a")
        await scene.window()
        (chunk,) = scene.sender._route([scene.event(name, world.start_ms) for name in "bc"])
        part = Part(
            scene.timeline.spread.stripes[0].number, chunk.rows, chunk.count, chunk.min_time, chunk.max_time, chunk.size
        )

        async def just_after_events(partition, *arguments):
            if not reported and partition.number == part.partition:
                monkeypatch.setattr(reporting, "_report", noting)
                partition.submit(Submission(part, Session("g"), partition.node.now().monotonic))
                world.later(0.1, partition.node.replication._write_now)
            return await follow(partition, *arguments)

        async def noting(*arguments):
            reported.append(await report(*arguments))
            return reported[-1]

        monkeypatch.setattr(reporting, "_follow", just_after_events)
        await asyncio.sleep(1)

    simulate(SEED, story)
    assert reported[0].stretch.events == 2


def test_a_stripes_leader_that_returns_does_not_take_the_meantime_for_a_backlog():
    async def story(world):
        scene = SpreadScene(world)
        await scene.spread(1)
        await scene.send("a")
        await scene.window()
        number = scene.timeline.spread.stripes[0].number
        first, second, third = world.plans[number].nodes
        state = world.processes[first].partitions[number].state
        assert world.routes[number].leader == first and state.gathered
        world.plans[number] = replace(world.plans[number], nodes=(second, first, third))
        world.announce()
        await asyncio.sleep(5)
        await scene.send("b")
        await asyncio.sleep(1)
        assert world.routes[number].leader == second and state.unarchived_bytes and not state.ungathered_bytes

    simulate(SEED, story)


def failed_polls(monkeypatch, round_s):
    gather, answered = gathering.Gatherer._gather, []

    async def slowly(gatherer):
        await asyncio.sleep(round_s)
        return await gather(gatherer)

    async def story(world):
        async def poll(after_s):
            await asyncio.sleep(after_s)
            polls = (Poller(world).poll("acme", world.names[0], with_cursor, 10) for with_cursor in (False, True))
            return all(await asyncio.gather(*polls))

        await (scene := SpreadScene(world)).spread(3)
        await scene.send("a")
        assert all(await asyncio.gather(*(poll(number / 4) for number in range(40))))
        with monkeypatch.context() as patch:
            patch.setattr(gathering.Gatherer, "_gather", slowly)
            answered.extend(await asyncio.gather(*(poll(number / 4) for number in range(40))))

    simulate(SEED, story, serving=True)
    return answered.count(False)


@pytest.mark.parametrize("round_s", [0.6, 1.2])
def test_polls_with_and_without_a_cursor_get_no_503_from_a_slow_leader(monkeypatch, round_s):
    assert not failed_polls(monkeypatch, round_s)
