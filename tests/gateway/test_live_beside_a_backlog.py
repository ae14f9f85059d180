"""Ad servers with one request in flight and four due each second, beside a crowd's backlog, on virtual time."""

import asyncio
import math
import os
from unittest.mock import patch

import pytest

from kestrel.counting.decode import Router
from kestrel.load import window
from tests.gateway.stage import ADVERTISERS, NOW, PARTITIONS
from tests.gateway.test_overload_by_a_surge import body_of, send
from tests.simulator import crowd
from tests.simulator.crowd import DECODE_S, SERVE_S, Crowd, CrowdedWorld
from tests.simulator.front import EVENT
from tests.simulator.loop import VirtualLoop

BACKLOG, SERVERS = Crowd(400, 300_000, repeats_whole=True), 100


async def send_backlog(world, senders, _):
    await asyncio.sleep(1)
    lines, _ = BACKLOG.lines()
    for _ in range(BACKLOG.senders):
        senders.create_task(world.send_backlog("crowd", lines, b"".join(lines)))


async def run(descriptor, seed, add_senders):
    def slow_add(router, body, document, add=Router.add):
        world.work(SERVE_S + len(body) * DECODE_S)
        return add(router, body, document)

    world, answers = CrowdedWorld(seed, descriptor, BACKLOG), []
    with patch.object(Router, "add", slow_add), patch("kestrel.ingest.endpoint.time", world.loop):
        jobs = world.ingest.run(), world.observe(), world.read_bodies(), world.save()
        tasks = [*map(asyncio.create_task, jobs)]
        async with asyncio.TaskGroup() as senders:
            for _ in range(SERVERS):
                senders.create_task(send(world, body_of([*range(PARTITIONS)] * 4), 0, answers))
            await add_senders(world, senders, answers)
        for task in tasks:
            task.cancel()
    return answers, sum(size for at, size in world.acknowledged if 3 < at < 8) / 5 / BACKLOG.capacity


def simulate(seed, add_senders=send_backlog):
    """Returns the live requests' longest delay, and the share of the capacity that the backlog got."""
    ends = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            answers, share = runner.run(run(ends[0], seed, add_senders))
    finally:
        for end in ends:
            os.close(end)
    assert not any(answer["refused"] for _, _, answer in answers)
    return max(answered - due for due, answered, _ in answers), share


@pytest.mark.parametrize("seed", range(2))
def test_live_senders_keep_up_and_the_backlog_gets_the_rest(seed):
    delay_s, share = simulate(seed)
    assert delay_s < 1 and share > 0.5


def test_they_fall_behind_if_long_bodies_keep_their_usual_window():
    with patch.object(window, "LIVE_SHARE", math.inf):
        assert simulate(0)[0] > 1


async def send_long_live_bodies(world, senders, answers):
    body = "".join(EVENT % (n, ADVERTISERS[n % PARTITIONS], NOW, "x" * 11_000) for n in range(9)).encode()
    for _ in range(20):
        senders.create_task(send(world, body, 0, answers))


@pytest.mark.parametrize("seed", range(2))
def test_a_steady_stream_of_long_bodies_is_no_backlog_even_if_commits_are_slow(seed):
    """Bug 1581. The load is about four fifths of the capacity."""
    with patch.object(crowd, "ROUND_TRIP_S", 0.14):
        assert simulate(seed, send_long_live_bodies)[0] < 1
