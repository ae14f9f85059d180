"""While a dead partition's advertisers back off, the others' fresh events are sent."""

import asyncio
import contextlib
import time

import pytest

from kestrel.client import AsyncClient, Undelivered
from tests.client.fake_gateway import FakeGateway, event


@pytest.mark.parametrize(("concurrency", "dead"), [(4, 1), (1, 1), (4, 3)])
async def test_a_healthy_advertisers_event_does_not_wait_out_the_others_refusal(concurrency, dead):
    refused = []

    def verdict(each, _):
        if each["advertiser"] == "up":
            return "saved"
        refused.append(each["id"])
        return "refused"

    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.retry_after = "25"
        sender, began = client.sender(concurrency=concurrency), time.monotonic()
        for number in range(30):
            await sender.put(event(number, f"down{number % dead}"))
            await asyncio.sleep(0.02)
            while not refused:
                await asyncio.sleep(0.1)
        await sender.put(event(30, "up"))
        while not sender.stats.saved and time.monotonic() - began < 20:
            await asyncio.sleep(0.02)
        stats = sender.stats
        with contextlib.suppress(Undelivered):
            await sender.close(timeout=0)
    assert (stats.saved, stats.waiting) == (1, 30)
    assert len(refused) < 30, "it did not back off"
