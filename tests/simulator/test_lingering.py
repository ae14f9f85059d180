"""The same faults, while gateways linger: leaders then gather their writes and their syncs."""

import asyncio

import pytest

from kestrel.times import TICK_S, until_next
from tests.simulator.clients import Sender
from tests.simulator.run import simulate

submit_at_once = Sender._submit


async def submit_after_linger(sender, chunk):
    """A gateway that a leader waits for is often slow, or has nothing more to send."""
    linger_s = TICK_S / sender.world.random.choice([1, 2])
    await asyncio.sleep(until_next(linger_s, wall_s=sender.world.true_ms() / 1000))
    return await submit_at_once(sender, chunk, linger_s)


@pytest.mark.parametrize("seed", range(6))
def test_the_promises_hold_while_gateways_linger(seed, monkeypatch):
    monkeypatch.setattr(Sender, "_submit", submit_after_linger)
    assert simulate(seed).oracle.seen["provisional"]
