"""A dead partition doesn't delay a sender's other advertisers."""

import asyncio
import contextlib
import time

import pytest

from kestrel.client import AsyncClient
from kestrel.client.delivery import Parcel, encode_event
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


class Holding(FakeGateway):
    """Writes the others' events at once, and answers when it has waited for a leader, unless one is `back`."""

    def __init__(self):
        super().__init__(lambda each, _: "saved" if each["advertiser"] == "up" or self.back.is_set() else "refused")
        self.back, self.wait_s, self.held = asyncio.Event(), 2.1, 0

    async def _events(self, request):
        answer = await super()._events(request)
        if b'"down"' in await request.read():
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.back.wait(), self.wait_s)
            self.held += 1
        return answer


@pytest.mark.parametrize("concurrency", [1, 4])
async def test_requests_that_wait_for_a_leader_leave_room_for_fresh_events(concurrency):
    async with Holding() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(concurrency=concurrency)
        await sender.put(event("first", "up"))
        await sender.put(event("second", "down"))
        await asyncio.to_thread(wait_until, lambda: gateway.held)
        gateway.wait_s = 600
        for number in range(10):
            await sender.put(event(2 * number, "down"))
            await sender.put(event(2 * number + 1, "up"))
            await asyncio.to_thread(wait_until, lambda name=f"e{2 * number + 1}": name in gateway.written, timeout=8)
        gateway.back.set()
        await sender.flush()
        assert len(gateway.written) == 22


@pytest.mark.parametrize(("advertisers", "is_overload"), [(["up", "down"], False), (["down"], True)])
async def test_only_a_request_that_was_held_and_refused_whole_buys_a_gateway_patience(advertisers, is_overload):
    """Otherwise, while a partition is down, each request to a frozen gateway would wait 10 s."""
    async with Waiting(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.wait_s, noted = 0.3, []
        client.transport._patience.note = lambda took_s, status: noted.append(status)
        await Parcel.of([encode_event(event(0, name)) for name in advertisers]).attempt(client.transport)
    assert noted == [429 if is_overload else 200]
