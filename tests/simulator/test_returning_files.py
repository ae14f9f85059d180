"""Counts come back as soon as the files allow."""

import asyncio

import pytest
from msgspec.structs import replace

from kestrel.counting.epoch import Epoch
from kestrel.files.drafts import staged_blocks
from kestrel.slowpath.lost_files import accept_loss, describe_absences
from kestrel.timeline.records import Book, Rewrite, Switch
from tests.simulator import settings
from tests.simulator.run import simulate
from tests.simulator.test_activation import BLOCK
from tests.simulator.test_hard_times import leading, order, soon
from tests.simulator.test_lost_files import lose, lose_a_recent_archive, restart_all
from tests.simulator.test_named_failures import SEED, Scene


@pytest.mark.parametrize("archived", [False, True])
@pytest.mark.parametrize("restarts", [False, True])
def test_open_windows_are_served_once_their_archive_is_back(archived, restarts):
    """The event `b` is in the lost archive, and is sent again while that is away."""

    async def story(world):
        scene, partition, _, put_back = await lose_a_recent_archive(world)
        if archived:
            partition.state.hurry_until = partition.log.last
            await soon(lambda: not partition.state.unarchived_events)
        put_back()
        await asyncio.sleep(5)
        if restarts:
            restart_all(world)
            await asyncio.sleep(8)
        answer = await scene.reader.read("acme", True, scene.leader.name)
        assert answer and b'"impressions":3' in answer.windows and b'"closed":false' in answer.windows
        await scene.until((scene.minute + 2) * 60_000 + 10_000)
        assert not leading(world, scene.number).timeline.absent
        assert b'"impressions":3' in (await scene.reader.read("acme", True, scene.leader.name)).windows
        assert not leading(world, scene.number).state.differences

    simulate(SEED, story)


def test_a_lost_block_of_a_staged_replay_is_counted_again():
    async def story(world):
        scene = Scene(world)
        await scene.sender.send(
            [scene.event("a", world.start_ms), scene.event("b", world.start_ms) | {"publisher": "p2"}]
        )
        await scene.until(scene.closes_at + 5000)
        order(world, Epoch(2, BLOCK))
        timeline = (partition := leading(world, scene.number)).timeline
        await soon(lambda: timeline.replay and timeline.replay.rounds)
        (block,) = staged_blocks(timeline)
        # No longer a draft, as in a replay that has run for a while.
        await partition.propose(Rewrite((block.name,), (block := replace(block, first=0, last=0),)))
        lose(world, block)
        await soon(lambda: block.name not in timeline.files)
        order(world, Epoch(2, BLOCK), activated=True)
        await soon(lambda: timeline.epoch_of(scene.minute).number == 2 and not timeline.absent, 120)
        assert (await scene.window())[::2] == ("exact", 1)

    simulate(SEED, story)


@pytest.mark.parametrize("ending", ["a copy returns", "it is given up"])
def test_a_replay_waits_for_a_staged_block_whose_raw_records_have_expired(ending):
    async def story(world):
        scene, retention_ms = Scene(world), 300_000
        await scene.sender.send([scene.event("a", world.start_ms)])
        await scene.until(scene.closes_at + 5000)
        order(world, Epoch(2, BLOCK))
        timeline = (partition := leading(world, scene.number)).timeline
        await partition.propose(Book("acme", 0, "rates", b"x"))
        await soon(lambda: timeline.replay and timeline.replay.rounds)
        (block,) = staged_blocks(timeline)
        await partition.propose(Rewrite((block.name,), await partition.node.files.spread([block], world.names)))
        await asyncio.sleep(420)
        settings.order(world, world.settings.lateness_ms, retention_ms, (world.true_ms() - retention_ms) // 60_000)
        await soon(lambda: timeline.floor > scene.minute, 120)

        put_back = lose(world, block)
        await soon(lambda: block.name in timeline.absent)
        await asyncio.sleep(30)
        assert not timeline.replay.forgone_until and "accept-loss" in describe_absences(timeline)[0]
        if ending == "it is given up":
            await accept_loss(partition.node.files.fetch, partition, block.name)
            await soon(lambda: not timeline.absent and block.name not in timeline.files)
            assert timeline.replay.forgone_until > scene.minute
            return
        put_back()
        partition.observers.append((records := []).append)
        order(world, Epoch(2, BLOCK), activated=True)
        await soon(lambda: not timeline.replay and not timeline.absent, 120)
        assert [each.restated.counts for each in records if isinstance(each, Switch)] == [{"acme": (1, 0, 0, 0)}]

    simulate(SEED, story)
