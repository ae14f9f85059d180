"""Lost files, as scripts and among random faults. The oracle checks every answer on the way."""

import asyncio
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Rules
from kestrel.counting.schedule import number_ranges
from kestrel.errors import Conflict, Unavailable
from kestrel.partition.submit import Outcome
from kestrel.settings import END_OF_TIME, Settings
from kestrel.slowpath.lost_files import DESCRIBED, accept_loss, describe_absences
from kestrel.timeline.absences import Absence
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Missing
from kestrel.timeline.timeline import Timeline
from tests.simulator.lost_files import lose
from tests.simulator.oracle import Broken, receipt_of
from tests.simulator.process import call
from tests.simulator.run import simulate
from tests.simulator.test_hard_times import leading, order, soon
from tests.simulator.test_named_failures import SEED, Scene

INCOMPLETE = b'"incomplete":true'


def restart_all(world):
    for name in world.names:
        world.processes[name].crash()
        world.start(name)


async def with_old_archive(world):
    """The scene's minute is exact, and further back than any fold reaches. It has one file of each kind."""
    scene = Scene(world)
    await scene.send("a", "b")
    await scene.until(scene.closes_at + world.settings.dedup_window_ms + 70_000)
    assert await scene.window() == ("exact", "close", 2)
    return scene, {ref.kind: ref for ref in leading(world, scene.number).timeline.files.values()}


async def closing_goes_on(scene):
    world, partition = scene.world, leading(scene.world, scene.number)
    await scene.sender.send([scene.event(f"live{world.true_ms()}", world.true_ms())])
    minute = world.true_ms() // 60_000
    await soon(lambda: partition.timeline.exact_until > minute, 90)


def test_late_events_wait_for_a_lost_archive_and_nothing_else_does():
    async def story(world):
        scene, files = await with_old_archive(world)
        put_back = lose(world, files["archive"])
        sending = asyncio.create_task(scene.send("a", "c"))
        await closing_goes_on(scene)
        await scene.sender.send([scene.event("elsewhere", world.start_ms - 4 * 60_000)])
        assert not sending.done() and await scene.window() == ("exact", "close", 2)
        put_back()
        await asyncio.wait_for(sending, 10)
        assert await scene.window() == ("exact", "amendment", 3)
        assert not leading(world, scene.number).timeline.absent

    simulate(SEED, story)


@pytest.mark.parametrize("pause_s", [0, 5], ids=["in one step", "in a later step"])
def test_an_on_time_copy_of_a_waiting_event_waits_with_it(pause_s):
    async def story(world):
        assert world.settings.dedup_minutes == 2
        scene, files = await with_old_archive(world)
        put_back = lose(world, files["archive"])
        await scene.sender.offer(scene.event("a", world.start_ms))
        await soon(lambda: leading(world, scene.number).timeline.absent, 15)
        await scene.sender.offer(scene.event("twice", (scene.minute + 2) * 60_000))
        await asyncio.sleep(pause_s)
        copy = asyncio.create_task(scene.sender.send([scene.event("twice", world.true_ms())]))
        await closing_goes_on(scene)
        assert not copy.done()
        put_back()
        await asyncio.wait_for(copy, 90)

    simulate(SEED, story)


@pytest.mark.parametrize("kinds", [["block"], ["index"], ["block", "index"]], ids="+".join)
def test_blocks_and_indexes_are_rebuilt(kinds):
    async def story(world):
        scene, files = await with_old_archive(world)
        for kind in kinds:
            lose(world, files[kind])
        await asyncio.wait_for(scene.send("a", "c"), 30)
        await soon(lambda: all(files[kind].name not in leading(world, scene.number).timeline.files for kind in kinds))
        await asyncio.wait_for(scene.send("b", "c", "d"), 30)
        assert await scene.window() == ("exact", "amendment", 4)

    simulate(SEED, story)


def test_an_accepted_loss_keeps_counts_and_epoch_and_lets_a_replay_finish():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition, name = leading(world, scene.number), files["archive"].name
        await scene.sender.send([scene.event("before", world.start_ms - 4 * 60_000)])
        with pytest.raises(Conflict, match="not lost"):
            await accept_loss(partition.node.files.fetch, partition, name)
        lose(world, files["archive"])
        held = await scene.sender.offer(scene.event("a", world.start_ms))
        order(world, Epoch(2, Rules(block_publishers=("p1",))), activated=True)
        await closing_goes_on(scene)
        await closing_goes_on(scene)
        assert partition.timeline.replay and name in partition.trouble["replay"]

        await accept_loss(partition.node.files.fetch, partition, name)
        await soon(lambda: not partition.timeline.replay)
        assert [number for *_, number in number_ranges(partition.timeline.schedule, 0, END_OF_TIME)] == [1, 2, 1, 2]
        restart_all(world)
        assert await scene.window() == ("exact", "amendment", 2)
        assert INCOMPLETE in (await scene.reader.read("acme", True, scene.leader.name)).windows
        assert list((await scene.sender.offer(scene.event("c", world.start_ms))).outcomes) == [Outcome.LOST_ARCHIVE]
        with pytest.raises(Conflict, match=name):
            await call(world, "client", scene.leader.name, receipt_of(scene.number, held), 2)

    simulate(SEED, story)


def test_events_that_are_archived_after_their_archive_was_given_up_mark_its_minutes():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition, name = leading(world, scene.number), files["archive"].name
        lose(world, files["archive"])
        with patch("kestrel.slowpath.duties._archive", unavailable):
            await scene.sender.offer(scene.event("c", world.start_ms))
            assert not (await accept_loss(partition.node.files.fetch, partition, name)).held
        await soon(lambda: partition.timeline.absent[name].held, 90)
        assert await scene.window() == ("exact", "amendment", 2)
        assert INCOMPLETE in (await scene.reader.read("acme", True, scene.leader.name)).windows

    async def unavailable(*_):
        raise Unavailable("no step yet")

    simulate(SEED, story)


def test_late_events_stop_waiting_once_an_index_of_open_windows_is_back():
    async def story(world):
        scene = Scene(world)
        await scene.send("a", "b")
        await scene.until(scene.closes_at + 5000)
        partition = leading(world, scene.number)
        (index,) = partition.timeline.select("index")
        put_back = lose(world, index)
        await partition.propose(Missing((index.name,)))
        sending = asyncio.create_task(scene.send("a", "c"))
        await soon(lambda: partition.timeline.absent[index.name].held, 15)
        assert partition.timeline.absent[index.name].end > partition.timeline.exact_until + 1
        put_back()
        await asyncio.wait_for(sending, 10)
        assert await scene.window() == ("exact", "amendment", 3) and not partition.timeline.absent

    simulate(SEED, story)


def test_status_names_the_files_that_can_be_given_up_before_all_others():
    timeline = Timeline(Settings())
    for number, kind in enumerate(["index"] * DESCRIBED + ["books"] * DESCRIBED + ["archive"]):
        file = FileRef(f"0/{number}", kind, 1, b"", 1, 10, 11)
        timeline.absent[file.name] = Absence.of(file, timeline.settings)
    assert f"accept-loss {file.name}`" in describe_absences(timeline)[0]


def test_counts_lost_with_their_archive_are_not_served_until_both_are_given_up():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition = leading(world, scene.number)
        for ref in files.values():
            lose(world, ref)
        for kind in "archive", "block":
            await closing_goes_on(scene)
            assert await scene.reader.read("acme", True, scene.leader.name) is None
            await accept_loss(partition.node.files.fetch, partition, files[kind].name)
        await soon(lambda: list(partition.timeline.absent) == [files["archive"].name])
        with patch.object(world.oracle, "answered"):
            assert INCOMPLETE in (await scene.reader.read("acme", True, scene.leader.name)).windows

    simulate(SEED, story)


def test_a_replay_over_a_lost_archive_can_be_cancelled_before_it_is_activated():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition = leading(world, scene.number)
        lose(world, files["archive"])
        order(world, Epoch(2))
        await soon(lambda: files["archive"].name in partition.trouble.get("replay", ""))
        order(world, Epoch(2), cancelled=True)
        await soon(lambda: not partition.timeline.replay)

    simulate(SEED, story)


async def lose_a_recent_archive(world):
    """A minute is still open, and no process that folded its events is left."""
    scene = Scene(world)
    await scene.until((scene.minute + 1) * 60_000)
    start_ms = world.true_ms()
    await scene.sender.send([scene.event(name, start_ms) for name in "ab"])
    await soon(lambda: leading(world, scene.number).timeline.select("archive"), 40)
    (archive,) = leading(world, scene.number).timeline.select("archive")
    put_back = lose(world, archive)
    restart_all(world)
    await asyncio.wait_for(scene.sender.send([scene.event(name, start_ms) for name in "bc"]), 20)
    assert await scene.reader.read("acme", True, scene.leader.name) is None
    return scene, leading(world, scene.number), archive, put_back


async def without_a_recent_archive(world):
    """The same, once its windows have closed."""
    scene, partition, archive, put_back = await lose_a_recent_archive(world)
    await scene.until(partition.timeline.absent[archive.name].end * 60_000 + 10_000)
    return scene, leading(world, scene.number), archive, put_back


def test_status_names_accept_loss_only_while_an_archive_of_open_windows_is_away():
    async def story(world):
        _, partition, archive, put_back = await lose_a_recent_archive(world)

        def advises_loss():
            return f"accept-loss {archive.name}" in str(describe_absences(partition.timeline))

        assert advises_loss()
        put_back()
        await soon(lambda: not describe_absences(partition.timeline), 5)
        put_back = lose(world, archive)
        await soon(advises_loss, 5)
        put_back()
        await soon(lambda: not partition.timeline.absent, 300)

    simulate(SEED, story)


def test_status_names_accept_loss_only_for_the_lost_one_of_two_archives_with_the_same_minutes():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition, first = leading(world, scene.number), files["archive"]
        await scene.sender.send([scene.event("next", world.start_ms + 60_000)])
        (second,) = (file for file in partition.timeline.select("archive") if file.name != first.name)
        put_back = lose(world, first)
        lose(world, second)
        await partition.propose(Missing((first.name, second.name)))
        put_back()
        await soon(lambda: f"accept-loss {first.name}" not in str(describe_absences(partition.timeline)), 5)
        assert f"{first.name} is back" in str(describe_absences(partition.timeline))
        assert f"accept-loss {second.name}" in str(describe_absences(partition.timeline))
        lose(world, first)
        await soon(lambda: f"accept-loss {first.name}" in str(describe_absences(partition.timeline)), 5)

    simulate(SEED, story)


async def recent_archive_returns(world):
    scene, partition, _, put_back = await without_a_recent_archive(world)
    put_back()
    await soon(lambda: not partition.timeline.absent)
    answer = await scene.reader.read("acme", True, scene.leader.name)
    assert b'"impressions":3' in answer.windows and not partition.state.differences


def test_events_are_saved_without_a_recent_archive_and_counted_once_it_is_back():
    simulate(SEED, recent_archive_returns)


def test_the_windows_of_a_recent_archive_that_is_given_up_count_what_is_left():
    async def story(world):
        scene, partition, archive, _ = await without_a_recent_archive(world)
        await accept_loss(partition.node.files.fetch, partition, archive.name)
        await soon(lambda: partition.timeline.absent[archive.name].settled)
        with patch.object(world.oracle, "answered"):
            windows = (await scene.reader.read("acme", True, scene.leader.name)).windows
        assert b'"impressions":2' in windows and INCOMPLETE in windows

    simulate(SEED, story)


def test_counts_that_outlast_their_archive_are_not_marked():
    async def story(world):
        scene, files = await with_old_archive(world)
        partition = leading(world, scene.number)
        lose(world, files["archive"])
        await accept_loss(partition.node.files.fetch, partition, files["archive"].name)
        await closing_goes_on(scene)
        assert await scene.window() == ("exact", "close", 2) and not partition.timeline.incomplete

    simulate(SEED, story)


def test_minutes_with_waiting_events_do_not_expire():
    async def story(world):
        scene, files = await with_old_archive(world)
        timeline = leading(world, scene.number).timeline
        lose(world, files["archive"])
        await scene.sender.offer(scene.event("a", world.start_ms))
        await closing_goes_on(scene)
        brief = replace(timeline, settings=replace(timeline.settings, retention_ms=1))
        assert brief.expirable() <= scene.minute < replace(brief, absent={}).expirable()

    simulate(SEED, story)


def test_a_planted_bug_that_serves_windows_folded_without_their_archive_is_caught():
    with patch.object(Timeline, "check_counted", lambda *_: None), pytest.raises(Broken, match="P3"):
        simulate(SEED, recent_archive_returns)


def test_a_planted_bug_that_calls_held_events_saved_is_caught_among_random_faults():
    with patch.object(Timeline, "holding", lambda *_: []), pytest.raises(Broken, match="P3"):
        for seed in range(7, 400, 10):
            simulate(seed)
