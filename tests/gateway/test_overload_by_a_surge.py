"""One advertiser's own senders overload its partition, on virtual time. Other ad servers mix all partitions."""

import asyncio
import json
import math
import os
from unittest.mock import patch

import pytest

from kestrel.load.surges import SurgeLimit
from tests.gateway.stage import ADVERTISERS, NOW, PARTITIONS
from tests.gateway.test_slow_commits import on_virtual_time
from tests.simulator.crowd import SAVE_S, Crowd, CrowdedWorld
from tests.simulator.front import EVENT
from tests.simulator.loop import VirtualLoop

PAD, CALM_S, END_S, EVERY_S = 1000, 1.0, 9.0, 0.25
CAPACITY = 1 / (SAVE_S * PARTITIONS * (PAD + 50))
"""Of a partition, in events a second."""


def body_of(partitions):
    return "".join(EVENT % (n, ADVERTISERS[each], NOW, "x" * PAD) for n, each in enumerate(partitions)).encode()


async def send(world, body, start, answers, until=END_S):
    """It has a request due four times a second, and one in flight."""
    sender, due = world.connect("fleet"), start + world.random.uniform(0, EVERY_S)
    while world.loop.time() < until:
        await asyncio.sleep(due - world.loop.time())
        response = await world.ask(sender, body)
        answers.append((due, world.loop.time(), json.loads(response.body)))
        due += EVERY_S


async def run(descriptor, seed, load, pause_s):
    world, mixed, surging = CrowdedWorld(seed, descriptor, Crowd(0, 0, False, shares_core=False)), [], []
    with patch("kestrel.ingest.endpoint.time", world.loop):
        ingesting = asyncio.create_task(world.ingest.run())
        async with asyncio.TaskGroup() as senders:
            for _ in range(60):
                senders.create_task(send(world, body_of([*range(PARTITIONS)] * 6), 0, mixed))
            for _ in range(round(load * CAPACITY * EVERY_S / 40)):
                senders.create_task(send(world, body_of([0] * 40), CALM_S, surging))
            await asyncio.sleep(3)
            world.routes[0].free_at += pause_s
        ingesting.cancel()
    return mixed, surging


def simulate(seed, load, pause_s=0.0):
    """Returns the mixed requests and the advertiser's own, each with when it was due and answered."""
    ends = os.pipe()
    try:
        with asyncio.Runner(loop_factory=VirtualLoop) as runner:
            return runner.run(run(ends[0], seed, load, pause_s))
    finally:
        for end in ends:
            os.close(end)


@pytest.mark.parametrize(("seed", "load"), [(0, 1.1), (1, 2.5), (2, 4)])
def test_other_senders_keep_up_and_the_partition_stays_busy(seed, load):
    mixed, surging = simulate(seed, load)
    assert not any(answer["refused"] or answer["unconfirmed"] for _, _, answer in mixed)
    assert max(answered - due for due, answered, _ in mixed) < 1.25
    assert max(answered - due for due, answered, _ in mixed if due > CALM_S + 4) < 0.35
    saved = sum(answer["saved"] for _, answered, answer in surging if END_S - 5 < answered < END_S)
    assert saved / 5 + 60 * 6 / EVERY_S > 0.85 * CAPACITY


def test_with_credit_alone_they_fall_behind():
    with patch.object(SurgeLimit, "most_bytes", lambda *_: math.inf):
        mixed, _ = simulate(0, 2.5)
    assert max(answered - due for due, answered, _ in mixed) > 2


@pytest.mark.parametrize("pause_s", [0.3, 0.6])
def test_a_leaders_pause_is_no_surge(pause_s):
    mixed, surging = simulate(0, 0.1, pause_s)
    assert not any(answer["refused"] for _, _, answer in mixed + surging)


def test_mixed_requests_are_no_surge_although_one_partition_has_four_fifths_of_some():
    async def play(descriptor):
        world, answers = CrowdedWorld(0, descriptor, Crowd(0, 0, False, shares_core=False)), []
        with patch("kestrel.ingest.endpoint.time", world.loop), patch.object(SurgeLimit, "most_bytes", lambda *_: 0):
            await send(world, body_of([0] * 32 + [1, 2] * 4), END_S - 1, answers)
            await send(world, body_of([0] * 40), 0, own := [], until=END_S + 1)
        return answers, own

    mixed, own = on_virtual_time(play)
    assert mixed and not any(answer["refused"] for _, _, answer in mixed)
    assert own and all(answer["refused"] for _, _, answer in own)
