"""Commits get slow on every log, for a reason other than the gateway's load. On virtual time."""

import asyncio
import os
from unittest.mock import patch

import pytest

from kestrel.counting.decode import Router
from tests.gateway.stage import ADVERTISERS, NOW, PARTITIONS
from tests.simulator.crowd import Crowd, CrowdedWorld, SavingLeader
from tests.simulator.front import EVENT
from tests.simulator.loop import VirtualLoop

BODY = "".join(EVENT % (n, ADVERTISERS[n], NOW, "x" * 5000) + " " * 10_000 for n in range(PARTITIONS)).encode()
PER_S, CALM_S, END_S = 40e6 / len(BODY), 2.0, 8.0
DECODING_SHARE = 0.3


class FarLeader(SavingLeader):
    """It could save any amount, but each commit takes a fixed time."""

    commit_s = 0.03

    def send(self, message):
        loop = self.world.loop
        for part in message.parts:
            self.free_at = max(self.free_at, loop.time() + self.commit_s)
            loop.call_at(self.free_at, self.answer, part, loop.time())


async def run(descriptor, commit_s, other_work):
    def slow_add(router, body, document, add=Router.add):
        world.work(DECODING_SHARE / PER_S)
        return add(router, body, document)

    async def lead():
        while True:
            world.work(0.005)
            await asyncio.sleep(0)
            await asyncio.sleep(lead.due - world.loop.time())
            lead.due += 0.005 / other_work

    async def ask(due):
        response = await world.ask(world.connect("fleet"), BODY)
        outcomes.append((due, response and response.status, world.loop.time() - due))

    world, outcomes, lead.due = CrowdedWorld(0, descriptor, Crowd(0, 0, False)), [], 0.0
    world.routes = [FarLeader(world, f"leader {number}") for number in range(PARTITIONS)]
    with patch.object(Router, "add", slow_add), patch("kestrel.ingest.endpoint.time", world.loop):
        tasks = [*map(asyncio.create_task, (world.ingest.run(), world.observe(), lead()))]
        async with asyncio.TaskGroup() as senders:
            for number in range(int(PER_S * END_S)):
                if (due := number / PER_S) > world.loop.time():
                    await asyncio.sleep(due - world.loop.time())
                if due > CALM_S:
                    for leader in world.routes:
                        leader.commit_s = commit_s
                senders.create_task(ask(due))
        for task in tasks:
            task.cancel()
    slowed = [status for due, status, _ in outcomes if due > CALM_S]
    return slowed.count(200) / len(slowed), world.worked_s / world.loop.time()


def simulate(commit_s, other_work):
    """Returns the share of the requests that were saved, and how busy the gateway was."""
    return on_virtual_time(run, commit_s, other_work)


def on_virtual_time(play, *arguments):
    ends = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(play(ends[0], *arguments))
    finally:
        for end in ends:
            os.close(end)


@pytest.mark.parametrize("other_work", [0.4, 0.5])
def test_a_busy_gateway_with_time_to_spare_refuses_nothing(other_work):
    """Bug 1670."""
    saved, busy = simulate(0.3, other_work)
    assert saved > 0.98 and 0.7 < busy < 0.9


def test_an_idle_cluster_whose_commits_take_half_a_second_saves_most_events():
    """Bug 1671."""
    saved, busy = simulate(0.5, other_work=0.2)
    assert saved > 0.85 and busy < 0.7


def test_an_answer_does_not_make_saving_look_quick_for_a_moment():
    """Bug 1585."""

    async def ask_once(descriptor):
        world = CrowdedWorld(0, descriptor, Crowd(0, 0, False))
        world.routes = [FarLeader(world, f"leader {number}") for number in range(PARTITIONS)]
        with patch("kestrel.ingest.endpoint.time", world.loop), patch.object(FarLeader, "commit_s", 0.8):
            await world.ask(world.connect("fleet"), BODY)
            just_after_s = world.ingest.saving_s()
            await asyncio.sleep(1)
            return just_after_s, world.ingest.saving_s()

    assert on_virtual_time(ask_once) == (pytest.approx(0.8, abs=0.05), 0)
