"""Ad servers with one request in flight and four due each second, beside a crowd's backlog, on virtual time."""

import asyncio
import math
import os
from unittest.mock import patch

import pytest

from kestrel.counting.decode import Router
from kestrel.ingest import window
from tests.gateway.stage import PARTITIONS
from tests.gateway.test_overload_by_a_surge import body_of, send
from tests.simulator.crowd import DECODE_S, SERVE_S, Crowd, CrowdedWorld
from tests.simulator.loop import VirtualLoop

BACKLOG, SERVERS = Crowd(400, 300_000, repeats_whole=True), 100


async def run(descriptor, seed):
    def slow_add(router, body, document, add=Router.add):
        world.work(SERVE_S + len(body) * DECODE_S)
        return add(router, body, document)

    world, (lines, _), answers = CrowdedWorld(seed, descriptor, BACKLOG), BACKLOG.lines(), []
    with patch.object(Router, "add", slow_add), patch("kestrel.ingest.endpoint.time", world.loop):
        jobs = world.ingest.run(), world.observe(), world.read_bodies(), world.save()
        tasks = [*map(asyncio.create_task, jobs)]
        async with asyncio.TaskGroup() as senders:
            for _ in range(SERVERS):
                senders.create_task(send(world, body_of([*range(PARTITIONS)] * 4), 0, answers))
            await asyncio.sleep(1)
            for _ in range(BACKLOG.senders):
                senders.create_task(world.send_backlog("crowd", lines, b"".join(lines)))
        for task in tasks:
            task.cancel()
    return answers, sum(size for at, size in world.acknowledged if 3 < at < 8) / 5 / BACKLOG.capacity


def simulate(seed):
    """Returns the live requests' longest delay, and the share of the capacity that the backlog got."""
    ends = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            answers, share = runner.run(run(ends[0], seed))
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
