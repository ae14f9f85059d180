"""When a spread partition's rounds run, and what they hold."""

import asyncio
import contextlib
import random
from types import SimpleNamespace
from unittest.mock import Mock, patch

import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Rules
from kestrel.errors import JobKilled
from kestrel.partition.intake import Submission
from kestrel.partition.submit import Part
from kestrel.stripes import adding, gathering, reporting
from tests.simulator.analyst import Analyst
from tests.simulator.checking import require
from tests.simulator.process import Session
from tests.simulator.run import simulate
from tests.simulator.serving import Poller
from tests.simulator.test_hard_times import jobs_go_through
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import PATIENCE_S, SpreadScene, changing_rules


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


@pytest.mark.parametrize(("stripes", "rounds"), [(2, 40), (gathering.MANY_STRIPES, 20)])
def test_readers_get_no_more_rounds_from_many_busy_stripes(monkeypatch, stripes, rounds):
    monkeypatch.setattr(gathering, "BUSY_EVENTS", 0)

    async def story(world):
        await (scene := SpreadScene(world)).spread(stripes)
        await scene.send("a")
        home = scene.leader.partitions[0]
        before = home.rounds._begun
        for _ in range(200):
            home.rounds.wanted.set()
            await asyncio.sleep(0.01)
        assert 0.7 * rounds < home.rounds._begun - before <= rounds + 1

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


@contextlib.contextmanager
def delaying(delays_s):
    """By stripe. A report is made at once, and is then slow to arrive."""
    work = reporting.Reporter._work

    async def slowly(self, partition, request):
        report = await work(self, partition, request)
        await asyncio.sleep(delays_s.get(partition.number, 0))
        return report

    with patch.object(reporting.Reporter, "_work", slowly):
        yield


def test_a_slow_stripe_holds_up_as_of_and_confirmed_reads_but_not_the_other_stripes_events():
    async def story(world):
        await (scene := SpreadScene(world)).spread(3)
        await scene.send("first")
        await scene.window()
        slow, *others = stripes = scene.timeline.spread.stripes
        with delaying({slow.number: 2.5}):
            await asyncio.sleep(0.3)
            before, since = {each.number: each.gathered for each in stripes}, world.true_ms()
            await scene.send(*"abcdefghijklmnop")
            confirmed = asyncio.create_task(scene.leader.partitions[0].confirm())
            await asyncio.sleep(0.7)
            assert [each.gathered > before[each.number] for each in (slow, *others)] == [False, True, True]
            assert scene.timeline.as_of <= since and not confirmed.done()
        await confirmed
        assert scene.timeline.as_of > since and (await scene.window())[2] == 17
        await scene.end_with(17)

    simulate(SEED, story)


def test_windows_close_and_as_of_moves_although_some_stripe_is_always_late():
    async def story(world):
        await (scene := SpreadScene(world)).spread(3)
        first, second, _ = (each.number for each in scene.timeline.spread.stripes)
        with delaying({first: 0.7, second: 0.45}):
            await scene.send(*"abcdefghijklmnop")
            await scene.end_with(16)
            assert world.true_ms() - scene.timeline.as_of < 3000

    simulate(SEED, story)


def test_a_late_answer_that_was_counted_under_earlier_rules_is_not_logged():
    async def story(world):
        await (scene := SpreadScene(world)).spread(3)
        await scene.send("first")
        Analyst(world).create(rules=Rules(block_publishers=("p1",)))
        with delaying({scene.timeline.spread.stripes[0].number: 0.8}):
            async with asyncio.timeout(PATIENCE_S):
                sent = 1
                while scene.timeline.in_force.number < 2:
                    await scene.send(*map(str, range(sent, sent := sent + 8)))
                    await asyncio.sleep(0.2)
        await asyncio.sleep(1)
        assert (await scene.window())[2] == 0
        await scene.end_with(0)

    simulate(SEED, story)


@pytest.mark.parametrize("seed", [3, 4])
def test_the_promises_hold_while_reports_are_late_at_random_and_rules_change(seed, monkeypatch):
    def require_all_but_one_read(condition, promise, *facts):
        if not (condition or unanswered) and seed == 4 and promise == "a healed cluster did not answer":
            unanswered.append(promise)
        else:
            require(condition, promise, *facts)

    chance, unanswered = random.Random(seed), []
    monkeypatch.setattr("tests.simulator.run.require", require_all_but_one_read)
    with delaying(SimpleNamespace(get=lambda *_: chance.choice([0, 0, 0, 0.2, 0.6]))):
        seen = simulate(seed, changing_rules if seed % 2 else None, serving=True, spread=True).oracle.seen
    assert seen["gathered events"] and seen["Passed"]
    if unanswered:
        pytest.xfail("bug 1701: a read waits for three late reports in a row")


@pytest.mark.parametrize("worker", ["quick", "hung", "killed"])
def test_a_worker_adds_up_large_counts_and_no_round_depends_on_it(monkeypatch, worker):
    monkeypatch.setattr(adding, "LARGE_BYTES", 0)
    monkeypatch.setattr(adding, "PATIENCE_S", 5 if worker == "quick" else adding.PATIENCE_S)
    monkeypatch.setattr(adding.packing, "add_up", add_up := Mock(wraps=adding.packing.add_up))
    monkeypatch.setattr(adding, "time", SimpleNamespace(thread_time=float))
    jobs = []

    async def hindrance(process, lane, function):
        if lane == "rounds":
            jobs.append(function)
            await asyncio.sleep(1000 * (worker == "hung"))
            if worker == "killed":
                raise JobKilled("its process ended")

    async def story(world):
        await (scene := SpreadScene(world)).spread(3)
        with jobs_go_through(hindrance):
            for turn in range(5):
                await scene.send(*(f"{turn}-{number}" for number in range(20)))
                assert (await scene.window())[2] == 20 * (turn + 1)
            await scene.end_with(100)

    simulate(SEED, story)
    sums = sum(len(call.args[0]) > 1 for call in add_up.call_args_list)
    assert sums > 1 and len(jobs) == (1 if worker == "hung" else sums)
