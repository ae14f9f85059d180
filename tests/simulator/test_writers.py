"""A busy stripe's parts stay with the node that has its fold, while that keeps up."""

import asyncio
import contextlib
import itertools
import math
from unittest.mock import patch

import pytest

from kestrel.errors import Unavailable
from kestrel.log.route import Plan
from kestrel.slowpath import remote_archiver, step, striped_counting, writers
from kestrel.slowpath.archiver import LocalArchiver
from kestrel.storage.store import Unfetchable
from tests.simulator import process
from tests.simulator.handing_over import handing_over
from tests.simulator.process import Background
from tests.simulator.run import simulate
from tests.simulator.test_named_failures import SEED
from tests.simulator.test_stripes import SpreadScene


@pytest.fixture
def small_steps(monkeypatch):
    async def leave_files_in_place(node, partition):
        await asyncio.Future()

    monkeypatch.setattr("tests.simulator.run.keep", leave_files_in_place)
    monkeypatch.setattr(writers, "LEAST_ROWS", 1)
    monkeypatch.setattr("kestrel.fastpath.state.STEP_EVENTS", 8)


class Busy(SpreadScene):
    """Two stripes get new ids all the time, and old ones again. It watches the first stripe's jobs."""

    def __init__(self, world):
        super().__init__(world)
        self.jobs, self.delays_s, self.ids = [], {}, set()

    @contextlib.asynccontextmanager
    async def running(self):
        async def run(workers, lane, function, *arguments):
            if function in (step.run_step, step.seal_ids) and arguments[0].partition == self.stripe:
                await asyncio.sleep(self.delays_s.get(workers.process.name, 0))
                self.jobs.append((workers.process.name, function))
            return await real(workers, lane, function, *arguments)

        async def send():
            for number in itertools.count(0, 8):
                if sending.is_set():
                    return
                await self.send(*(ids := [str(each) for each in (*range(number, number + 8), number // 2)]))
                self.ids.update(ids)
                await asyncio.sleep(0.5)

        await self.spread(2)
        real, sending, self.stripe = Background.run, asyncio.Event(), self.timeline.spread.stripes[0].number
        with patch.object(Background, "run", run):
            sender = asyncio.create_task(send())
            await asyncio.sleep(3)
            yield
            sending.set()
            await sender
            await self.until(self.closes_at + 1000)
            await self.leader.partitions[self.number].archive_all_written()
        assert (await self.window())[2] == len(self.ids) and not self.leader.partitions[self.number].state.differences

    @property
    def stripes_leader(self):
        return self.world.routes[self.stripe].leader

    async def hand_over(self):
        old, *others = sorted(self.world.plans[self.stripe].nodes, key=lambda name: name != self.stripes_leader)
        self.world.plans[self.stripe] = Plan(self.stripe, (*others, old))
        self.world.announce()
        async with asyncio.timeout(10):
            while self.stripes_leader != others[0]:
                await asyncio.sleep(0.05)
        return old

    async def writers_during(self, seconds):
        self.jobs.clear()
        await asyncio.sleep(seconds)
        return {name for name, _ in self.jobs}


def test_handovers_need_no_new_fold_and_the_writer_seals(small_steps):
    async def story(world):
        async with (scene := Busy(world)).running():
            with patch.object(step, "restore_fold", wraps=step.restore_fold) as restore:
                writer = await scene.hand_over()
                assert await scene.writers_during(3) == {writer}
                await scene.hand_over()
                assert await scene.writers_during(3) == {writer}
            assert not restore.called
            async with asyncio.timeout(120):
                while (writer, step.seal_ids) not in scene.jobs:
                    await asyncio.sleep(0.1)
            await asyncio.sleep(2)
            assert await scene.writers_during(3) == {writer} != {scene.stripes_leader}

    simulate(SEED, story)


@pytest.mark.parametrize("part_s", [4, 1000])
def test_the_leader_takes_over_from_a_writer_that_is_slow_or_hangs(part_s, small_steps, monkeypatch):
    async def call(network, node, request, reply_type, timeout, bulk=False):
        """With the real time-out. The simulator's own ends after 5 s."""
        return await process.call(network.world, network.process.name, node, request, timeout)

    async def story(world):
        async with (scene := Busy(world)).running():
            scene.delays_s[await scene.hand_over()] = part_s
            await asyncio.sleep(3 * writers.BEHIND_S)
            assert await scene.writers_during(3) == {scene.stripes_leader}

    monkeypatch.setattr(process.Network, "call", call)
    simulate(SEED, story)


def test_a_writer_is_not_blamed_for_anothers_delay(small_steps):
    async def story(world):
        async with (scene := Busy(world)).running():
            writer = await scene.hand_over()
            async with scene.leader.partitions[scene.number].stepping:
                await asyncio.sleep(2 * writers.BEHIND_S)
            assert await scene.writers_during(5) == {writer}

    simulate(SEED, story)


def test_a_frozen_writer_is_not_waited_for(small_steps):
    async def story(world):
        async with (scene := Busy(world)).running():
            await scene.hand_over()
            (writer := world.processes[scene.jobs[-1][0]]).paused = True
            await asyncio.sleep(2 * writers.SILENT_S)
            assert await scene.writers_during(writers.SILENT_S) == {scene.stripes_leader}
            world.loop.resume(writer)

    simulate(SEED, story)


def test_the_leader_takes_over_from_a_writer_whose_files_it_cannot_fetch_for_a_closing(small_steps):
    async def story(world):
        def count(store, job):
            if lacking := tuple(file.name for file in job.files if file.share[0] == 0 and file.holders == (writer,)):
                raise Unfetchable(f"{writer} can't be reached", lacking)
            return real(store, job)

        async with (scene := Busy(world)).running():
            writer, real = await scene.hand_over(), striped_counting.count_shares
            with patch.object(striped_counting, "count_shares", count):
                while not scene.timeline.closings:
                    await asyncio.sleep(0.1)
                assert scene.jobs[-1][0] == writer
                await asyncio.sleep(1.5 * writers.BEHIND_S)
                assert not scene.timeline.closings

    simulate(SEED, story)


def test_only_the_node_that_did_the_part_is_asked_to_seal(small_steps):
    """Another may have a fold from an attempt that lacked a file, and its run would lack those ids."""

    async def story(world):
        async def seal(archiver, sealing):
            if sealing.partition == scene.stripe:
                asked.append(archiver.node.name)
                raise Unavailable("the step process ended")

        async with (scene := Busy(world)).running():
            writer, asked = await scene.hand_over(), []
            with patch.object(LocalArchiver, "seal", seal):
                async with asyncio.timeout(120):
                    while not asked:
                        await asyncio.sleep(0.1)
                await asyncio.sleep(2)
            assert asked == [writer]

    simulate(SEED, story)


def test_a_failure_as_a_former_leader_does_not_count_against_a_later_term(small_steps, monkeypatch):
    async def story(world):
        async def write_part(archiver, job):
            if job.partition == scene.stripe and archiver.node.name == writer and failures:
                raise failures.pop()
            return await real(archiver, job)

        async with (scene := Busy(world)).running():
            writer, real, failures = await scene.hand_over(), LocalArchiver.write_part, [Unavailable("once")]
            with patch.object(LocalArchiver, "write_part", write_part):
                await asyncio.sleep(5)
                assert not failures
                while scene.stripes_leader != writer:
                    await scene.hand_over()
                failures.append(Unavailable("again"))
                monkeypatch.setattr(writers, "LEAST_ROWS", math.inf)
                await asyncio.sleep(5)
            assert not failures and scene.stripes_leader == writer

    monkeypatch.setattr(remote_archiver, "FAILING_S", 4)
    simulate(SEED, story)


def test_the_promises_hold_while_former_leaders_write():
    assert handing_over(2)["former"]
