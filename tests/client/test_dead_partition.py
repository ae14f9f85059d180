"""A dead partition doesn't delay a sender's other advertisers."""

import asyncio
import time

from kestrel.client import AsyncClient
from tests.client.fake_gateway import FakeGateway, event
from tests.cluster import wait_until


class Waiting(FakeGateway):
    """A request for the partition that is down waits for a leader, once `wait_s` is set."""

    wait_s = 0.0

    async def _events(self, request):
        await asyncio.sleep(self.wait_s * (b'"down"' in await request.read()))
        return await super()._events(request)


def verdict(each, seen):
    """The last event's first try fails, as at a gateway that has died."""
    return "refused" if each["advertiser"] == "down" or (each["id"] == "e-1" and not seen) else "saved"


async def test_a_healthy_advertisers_retry_passes_a_dead_partitions_backlog(tmp_path):
    async with Waiting(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(queue_dir=tmp_path, batch_bytes=1000)
        for number in range(2000):
            await sender.put(event(number, "down" if number % 2 else "up"))
        await asyncio.to_thread(wait_until, lambda: len(gateway.seen) == number + 1)
        gateway.wait_s = 2.5
        await sender.put(event(-1, "up"))
        deadline = time.monotonic() + 8
        while not (is_saved := "e-1" in gateway.written) and time.monotonic() < deadline:
            await asyncio.sleep(0.02)
        await sender.close(timeout=0)
    assert is_saved, "the event still waits after 8 s"
