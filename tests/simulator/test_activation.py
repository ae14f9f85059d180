"""What happens beside an epoch's activation: closings, late events, previews and further orders."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from kestrel.cluster import changes
from kestrel.counting.epoch import Epoch, Rules
from kestrel.epochs import orders, progress
from kestrel.epochs.restating import compare_totals
from kestrel.epochs.staging import staged_view
from kestrel.errors import Unavailable
from kestrel.serving.source import watermark
from kestrel.settings import MINUTE_MS, Change, Settings
from kestrel.slowpath.replay import count_range
from kestrel.slowpath.subtotals import subtotal_archive, subtotal_tail
from kestrel.times import format_time
from tests.previews import preview
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import jobs_go_through, leading, order, soon
from tests.simulator.test_named_failures import SEED, Scene

BLOCK = Rules(block_publishers=("p1",))


def activate(world, epoch, **fields):
    world.oracle.rules[epoch.number] = epoch.rules
    world.documents[orders.key_of(epoch.number)] = msgspec.json.encode(orders.Order(epoch, activated=True, **fields))
    world.announce()


def delaying(functions, seconds):
    async def delay(process, lane, function):
        if function in functions:
            await asyncio.sleep(seconds)

    return jobs_go_through(delay)


@pytest.mark.parametrize("beside", ["nothing", "a later epoch", "a staged replay", "its own replay"])
def test_a_window_that_closes_during_an_activation_is_counted_again(beside):
    async def story(world):
        scene, number = Scene(world), 2
        await scene.send("a")
        timeline = leading(world, scene.number).timeline
        if beside == "a staged replay":
            order(world, Epoch(2))
            number = 3
        await scene.until(scene.closes_at - 1000)
        with delaying((subtotal_archive, subtotal_tail), 10):
            own = {"replay_from": scene.minute + 1} if beside == "its own replay" else {}
            activate(world, Epoch(number, BLOCK), open_from=(timeline.closed_until,), **own)
            await soon(lambda: timeline.closed_until > scene.minute)
            assert timeline.epoch_of(scene.minute).number == 1
            if beside == "a later epoch":
                activate(world, Epoch(3), open_from=(timeline.closed_until,))
            await soon(lambda: timeline.in_force.number >= number, 60)
        if beside == "a staged replay":
            with pytest.raises(Unavailable, match="epoch 3 has yet to recount"):
                await progress._beginnings(scene.leader, progress.AskBeginnings(scene.number))
            order(world, Epoch(2), cancelled=True)
        await soon(lambda: timeline.epoch_of(scene.minute).number == number, 60)
        assert await scene.window() == ("exact", "epoch", 0)
        assert timeline.epoch_of(scene.minute - 1).number == 1
        await asyncio.sleep(20)
        assert not timeline.replay and timeline.in_force.number == (2 if beside in ("nothing", "its own replay") else 3)
        known = await progress._beginnings(scene.leader, progress.AskBeginnings(scene.number))
        assert known.first_minutes[number] == scene.minute

    simulate(SEED, story)


async def miss_a_closing(world, scene, number):
    """Returns the timeline once that epoch is in force. The scene's minute has closed during its activation."""
    timeline = leading(world, scene.number).timeline
    await scene.until(scene.closes_at - 1000)
    with delaying((subtotal_archive, subtotal_tail), 10):
        activate(world, Epoch(number, BLOCK), open_from=(timeline.closed_until,))
        await soon(lambda: timeline.in_force.number == number, 60)
    return timeline


def test_a_recount_of_missed_windows_takes_no_replay_back():
    async def story(world):
        scene, shown = Scene(world), {}
        await scene.send("a")
        partition = leading(world, scene.number)
        partition.observers.append(lambda _: shown.update({bool(partition.timeline.replay): watermark(partition)}))
        timeline = await miss_a_closing(world, scene, 2)
        await soon(lambda: timeline.epoch_of(scene.minute).number == 2, 60)
        assert shown[True].replayed_through == shown[False].replayed_through

    simulate(SEED, story)


@pytest.mark.parametrize(("replay_from", "open_from"), [(None, (100,)), (109, (100,)), (100, ()), (50, ())])
async def test_an_order_notes_the_open_windows_that_it_does_not_replay(replay_from, open_from):
    async def call(*_):
        return 100

    view = SimpleNamespace(settings=SimpleNamespace(partitions=1))
    node = SimpleNamespace(leaders=SimpleNamespace(call=call), view=view)
    order = await progress.with_open_minutes(node, orders.Order(Epoch(2), replay_from, activated=True))
    assert order.open_from == open_from


@pytest.mark.parametrize(
    ("raised", "closed", "first"),
    [(False, [], 990), (False, [995], 995), (True, [], 985), (True, [0], 985), ("by 0.3.0", [], 985)],
)
async def test_an_order_that_no_leader_answers_reaches_no_closed_window(raised, closed, first):
    async def call(*_):
        raise Unavailable("no leader")

    change = Change(1, 120 * MINUTE_MS, 10_000 * MINUTE_MS, 0, closed_until=985)
    documents = {changes.KEY: msgspec.json.encode(change)} if raised else {}
    if raised == "by 0.3.0":  # Its second change left the lateness as it was.
        times = (995, "10m"), (998, "2h")
        made = [{"at": format_time(at * MINUTE_MS + 500), "before": {"lateness": was}} for at, was in times]
        documents[changes.KEY] = msgspec.json.encode(msgspec.to_builtins(change) | {"closed_until": 0, "history": made})
    node = SimpleNamespace(
        leaders=SimpleNamespace(call=call),
        view=SimpleNamespace(settings=Settings(1, lateness_ms=10 * MINUTE_MS), documents=documents),
        api=SimpleNamespace(now_ms=lambda: 1000 * MINUTE_MS + 500),
        partitions={each: SimpleNamespace(timeline=SimpleNamespace(closed_until=each)) for each in closed},
    )
    assert (await progress.with_open_minutes(node, orders.Order(Epoch(2), activated=True))).open_from == (first,)


def test_orders_that_come_together_each_give_their_notice_to_their_own_advertisers():
    async def story(world):
        scene = Scene(world)
        await scene.send("a")
        timeline = leading(world, scene.number).timeline
        for number, rules, notice in (
            (2, BLOCK, "blocked"),
            (3, BLOCK, "for another"),
            (4, Rules(), ""),
            (5, Rules(), "also"),
        ):
            activate(world, Epoch(number, rules), notice=notice)
        await soon(lambda: timeline.in_force.number == 5)
        assert timeline.changed == {2: ("acme",)}

    simulate(SEED, story)


@pytest.mark.parametrize("earlier", [0, 1])
def test_a_replay_reports_the_late_events_that_came_while_it_was_compared(earlier):
    async def story(world):
        scene, comparing = Scene(world), asyncio.Event()
        await scene.sender.send([scene.event("valid", world.start_ms) | {"publisher": "p2"}] * earlier)
        await scene.until(scene.closes_at + 5000)
        timeline = leading(world, scene.number).timeline

        async def delay(process, lane, function):
            if function is compare_totals and process is scene.leader:
                comparing.set()
                await asyncio.sleep(20)

        with jobs_go_through(delay):
            order(world, Epoch(2, BLOCK), activated=True, notice="fraud")
            await soon(lambda: comparing.is_set() and timeline.replay.rounds and timeline.replay.governs)
            await asyncio.sleep(5)
            await scene.send("late")
            assert await scene.window() == ("exact", "amendment", earlier + 1)
            await soon(lambda: not timeline.replay, 90)
        assert timeline.changed == {2: ("acme",)}
        assert timeline.restated[2].counts == {"acme": (earlier + 1, 0, earlier, 0)}

    simulate(SEED, story)


def test_late_events_are_counted_during_a_slow_preview():
    async def slow_rule(process, lane, function):
        if function is count_range:  # The simulator ends a call to a node after 5 s, and a step has no such limit.
            await asyncio.sleep(20 if lane == "step" else 3)

    async def story(world):
        scene = Scene(world)
        await scene.send("first")
        await scene.until(scene.closes_at + 5000)
        order(world, Epoch(2))
        partition = leading(world, scene.number)
        await soon(lambda: partition.timeline.replay and partition.timeline.replay.rounds)
        with jobs_go_through(slow_rule):
            await scene.send("second")
            previewing = partition.node.spawn(staged_view(partition.node, partition, partition.timeline.replay))
            while not previewing.done():
                began = world.loop.time()
                await scene.send(f"late at {began}")
                assert world.loop.time() - began < 12
                await asyncio.sleep(3)
        assert not await partition.node.workers.run("audit", preview, *previewing.result()), "the rules are the same"

    simulate(SEED, story)
