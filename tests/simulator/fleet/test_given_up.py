"""Giving a file up deletes nothing. A copy that turns up is listed again, and its minutes are counted again."""

import asyncio
import copy
import itertools
from unittest.mock import Mock, patch

import pytest

from kestrel.archive.query import read_counts
from kestrel.control import api
from kestrel.counting.epoch import Epoch
from kestrel.slowpath import relisting
from kestrel.slowpath.lost_files import accept_loss
from kestrel.storage.salvage import salvage
from kestrel.timeline.records import BeginEpoch, Cancel
from tests.simulator.fleet import promises
from tests.simulator.fleet.run import simulate
from tests.simulator.fleet.traffic import ADVERTISERS, DAY_MS, Traffic

ADVERTISER = ADVERTISERS[0]


class Scene:
    def __init__(self, world):
        self.world, self.traffic = world, Traffic(world)

    @property
    def leader(self):
        return self.world.processes[self.world.routes[0].leader]

    @property
    def home(self):
        return self.leader.node.partitions[0]

    @property
    def timeline(self):
        return self.home.timeline

    async def save(self, number, minute):
        """Returns the files that the event's step has added."""
        self.traffic._numbers, before = itertools.count(number), set(self.timeline.files)
        await self.traffic.send(ADVERTISER, (self.world.true_ms() - minute * 60_000 - 1000) / DAY_MS)
        await self.leader.spawn(self.home.archive_all_written())
        await asyncio.sleep(0.5)
        return {file.kind: file for name, file in self.timeline.files.items() if name not in before}

    def lose(self, ref):
        """Returns a function that puts a copy on one node."""
        holders = promises.sound_copies(self.world, ref)
        contents = promises.path_of(self.world, min(holders), ref).read_bytes()
        for name in holders:
            promises.path_of(self.world, name, ref).unlink()
        return lambda: promises.path_of(self.world, max(self.world.hosts), ref).write_bytes(contents)

    async def give_up(self, ref):
        await self.leader.spawn(accept_loss(self.leader.node.files.search, self.home, ref.name))

    async def until(self, is_so, within_s=60):
        await self.world.until(lambda _: is_so(), "the timeline is as expected", within_s)

    async def until_back(self, *refs):
        await self.until(lambda: self.timeline.given_up().keys().isdisjoint(ref.name for ref in refs))

    async def counts(self, start, end):
        files, blocks = self.leader.node.files, self.timeline.select("block")
        await self.leader.spawn(files.fetch(blocks))
        buckets = read_counts(files.store, blocks, self.timeline.schedule, ADVERTISER, None, [*range(start, end + 1)])
        return [sum(counts[0] for counts in bucket.campaigns.values()) for bucket in buckets]


async def begin(world):
    await world.create(3, partitions=1)
    return Scene(world), world.true_ms() // 60_000


def test_holders_that_return_keep_their_copies_and_the_counts_come_back():
    async def story(world):
        scene, now = await begin(world)
        files = await scene.save(1, old := now - 100)
        put_back = [scene.lose(files[kind]) for kind in ("archive", "block")]
        await scene.give_up(files["archive"])
        await scene.give_up(files["block"])
        await scene.until(lambda: scene.timeline.incomplete)
        assert await scene.counts(old, old + 1) == [0]
        for each in put_back:
            each()
        await scene.until_back(files["archive"], files["block"])
        assert await scene.counts(old, old + 1) == [1]
        assert not (scene.timeline.absent or scene.timeline.incomplete)
        await scene.save(1, old)
        await scene.save(2, old)
        assert await scene.counts(old, old + 1) == [2]
        await promises.converges(world, {"e1", "e2"}, 800)

    simulate(0, story)


def test_an_event_that_was_sent_again_while_its_archive_was_away_counts_once():
    async def story(world):
        scene, now = await begin(world)
        archive = (await scene.save(1, now))["archive"]
        put_back = scene.lose(archive)
        for name in world.hosts:
            world.processes[name].crash()
            world.start(name)
        await world.until(lambda status: "accept-loss" in str(status.problems), "it is missed")
        for later in 1, 2:
            await asyncio.sleep(60)
            await scene.save(later, now + later)
        await scene.until(lambda: scene.timeline.absent[archive.name].end <= scene.timeline.exact_until, 900)
        await scene.give_up(archive)
        await scene.until(lambda: scene.timeline.absent[archive.name].settled)
        assert await scene.counts(now, now + 3) == [0, 1, 1] and scene.timeline.incomplete
        put_back()
        await scene.until_back(archive)
        assert await scene.counts(now, now + 3) == [1, 0, 1] and not scene.timeline.incomplete
        assert scene.timeline.select("emptied", now + 1, now + 2), "the feed must hear of the window that is empty now"

    simulate(0, story)


def test_late_events_that_waited_are_counted_once_the_last_of_their_archives_is_back():
    async def story(world):
        scene, now = await begin(world)
        first, second = [(await scene.save(number, now - 100))["archive"] for number in (1, 2)]
        put_back = [scene.lose(first), scene.lose(second)]
        await scene.save(2, now - 100)
        await scene.save(3, now - 100)
        await scene.give_up(first)
        await scene.give_up(second)
        put_back[0]()
        await scene.until_back(first)
        assert await scene.counts(now - 100, now - 99) == [2] and scene.timeline.incomplete
        assert scene.timeline.absent[second.name].held
        put_back[1]()
        await scene.until_back(second)
        assert await scene.counts(now - 100, now - 99) == [3] and not scene.timeline.incomplete

    simulate(0, story)


@pytest.mark.parametrize("is_refilled", [False, True])
def test_a_block_comes_back_without_its_archive_and_nothing_counts_twice(is_refilled):
    async def story(world):
        scene, now = await begin(world)
        files = await scene.save(1, old := now - 100)
        other = await scene.save(2, old)
        put_back = scene.lose(files["block"])
        scene.lose(lost := (other if is_refilled else files)["archive"])
        if is_refilled:
            scene.lose(other["block"])
        await scene.give_up(lost)
        for block in [files["block"], other["block"]][: 1 + is_refilled]:
            await scene.give_up(block)
        await scene.until(lambda: list(scene.timeline.absent) == [lost.name])
        assert await scene.counts(old, old + 1) == [1]
        assert bool(scene.timeline.given_up_blocks[files["block"].name].refilled) == is_refilled
        put_back()
        await scene.until_back(files["block"])
        assert await scene.counts(old, old + 1) == [1 if is_refilled else 2] and scene.timeline.incomplete

    simulate(0, story)


def test_a_copy_gets_its_own_copies_while_it_waits_for_a_replay(monkeypatch):
    async def idle(*_):
        return False

    async def story(world):
        scene, now = await begin(world)
        archive = (await scene.save(1, now - 100))["archive"]
        put_back = scene.lose(archive)
        await scene.give_up(archive)
        assert await scene.leader.spawn(scene.home.propose(BeginEpoch(Epoch(2), now - 200)))
        put_back()
        await asyncio.sleep(90)
        assert archive.name in scene.timeline.given_up() and len(promises.sound_copies(world, archive)) == 3
        assert await scene.leader.spawn(scene.home.propose(Cancel(2)))
        await scene.until_back(archive)

    monkeypatch.setattr("kestrel.epochs.following.ReplayFollower.follow", idle)
    simulate(0, story)


def test_an_archive_that_was_given_up_is_written_again_from_salvage():
    async def story(world):
        scene, now = await begin(world)
        archive = (await scene.save(1, now - 100))["archive"]
        images = {name: copy.deepcopy(world.hosts[name].disk.images) for name in world.hosts}
        await scene.save(2, now - 200)
        await asyncio.sleep(2)
        for name in world.hosts:
            world.processes[name].crash()
            world.hosts[name].disk.images = images[name]
            world.start(name)
        del world.timelines[0]
        await world.until(lambda status: "trust-disks 0 " in str(status.problems), "it is offered")
        await world.on_any_node(lambda node: api._trust_disks(node, Mock(params={"partition": "0"})))
        await world.until_healthy()
        put_back = scene.lose(archive)
        await scene.give_up(archive)
        put_back()
        salvage(world.processes[max(world.hosts)].node.files.store, 0, 0, [archive.name])
        promises.path_of(world, max(world.hosts), archive).unlink()
        await scene.until_back(archive)
        promises.check_events(world, {"e1"})
        assert await scene.counts(now - 100, now - 99) == [1]

    simulate(0, story)


def test_a_stripes_archive_comes_back_and_the_stripe_takes_late_events_again():
    async def story(world):
        scene, now = await begin(world)
        world.spread(0, 2)
        await world.until(lambda status: status.partitions[0].logs == 2, "the partition is spread")
        archive = (await scene.save(1, old := now - 100))["archive"]
        put_back = scene.lose(archive)
        await scene.give_up(archive)
        await asyncio.sleep(70)
        put_back()
        await scene.until_back(archive)
        assert archive.share and [each.share for each in scene.timeline.select("archive")] == [archive.share]
        await asyncio.sleep(70)
        for number in range(1, 6):
            await scene.save(number, old)
        assert await scene.counts(old, old + 1) == [5]

    simulate(0, story)


def test_an_archive_is_not_copied_over_and_over_while_another_of_its_minutes_is_awaited():
    async def story(world):
        scene, now = await begin(world)
        first, second = [(await scene.save(number, now - 100))["archive"] for number in (1, 2)]
        put_back = [scene.lose(first), scene.lose(second)]
        await scene.give_up(first)
        await scene.until(lambda: second.name in scene.timeline.absent)
        with patch.object(relisting, "reindex", wraps=relisting.reindex) as copying:
            put_back[0]()
            await asyncio.sleep(60)
            put_back[1]()
            await scene.until_back(first)
        assert copying.call_count == 1 and await scene.counts(now - 100, now - 99) == [2]

    simulate(0, story)
