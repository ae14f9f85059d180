"""A dead partition doesn't delay a sender's other advertisers."""

import asyncio
import contextlib
import json
import time

import pytest
from aiohttp import web

from kestrel.client import AsyncClient
from kestrel.client.delivery import Parcel, encode_event
from kestrel.times import parse_duration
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
    """Writes the others' events at once. It answers when it has waited for a leader, or at the request's deadline."""

    def __init__(self):
        super().__init__(lambda each, _: "saved" if each["advertiser"] == "up" or self.back.is_set() else "refused")
        self.back, self.wait_s, self.held = asyncio.Event(), 2.1, 0

    async def _events(self, request):
        answer = await super()._events(request)
        if b'"down"' in await request.read():
            deadline_s = parse_duration(request.query.get("wait", "1h"), "wait") / 1000
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self.back.wait(), min(self.wait_s, deadline_s))
            self.held += 1
            if deadline_s < self.wait_s:
                outcomes = json.loads(answer.body)
                return web.json_response(outcomes | {"refused": [], "unconfirmed": outcomes["refused"]}, status=503)
        return answer


async def test_fresh_events_pass_the_first_requests_that_wait_for_a_leader():
    async with Holding() as gateway, AsyncClient(gateway.url, "t") as client:
        sender, gateway.wait_s = client.sender(concurrency=1), 600
        await sender.put(event(0, "down"))
        while not gateway.seen:
            await asyncio.sleep(0.01)
        await sender.put(event(1, "up"))
        deadline = time.monotonic() + 1
        while not (is_written := "e1" in gateway.written) and time.monotonic() < deadline:
            await asyncio.sleep(0.01)
        gateway.back.set()
        await sender.flush()
    assert is_written


async def test_a_deadline_doesnt_go_on_doubling_a_slow_clusters_load():
    class Slow(FakeGateway):
        async def _events(self, request):
            answer = await super()._events(request)
            if request.query.get("wait") != "300ms":
                await asyncio.sleep(0.4)
                return answer
            await asyncio.sleep(0.3)
            outcomes = json.loads(answer.body)
            return web.json_response(outcomes | {"saved": 0, "unconfirmed": [*range(outcomes["saved"])]}, status=503)

    async with Slow() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(concurrency=1)
        for number in range(4):
            await sender.put(event(number))
            await sender.flush()
    assert gateway.seen == {"e0": 2, "e1": 1, "e2": 1, "e3": 1}


async def test_a_gateway_of_the_release_before_is_seldom_asked_for_a_deadline():
    class Previous(FakeGateway):
        rejected = 0

        async def _events(self, request):
            if request.query:
                self.rejected += 1
                return web.json_response({"detail": "unknown parameter 'wait'"}, status=400)
            return await super()._events(request)

    async with Previous() as gateway, AsyncClient(gateway.url, "t") as client:
        sender = client.sender(concurrency=1)
        for number in range(10):
            await sender.put(event(number))
            await sender.flush()
    assert (gateway.rejected, len(gateway.written)) == (1, 10)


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
