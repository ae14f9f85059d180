"""A sender's fresh requests all back off when they held only a dead partition's events."""

import asyncio
import contextlib
import time

from kestrel.client import AsyncClient, Undelivered
from tests.client.fake_gateway import FakeGateway, event
from tests.known_bugs.expecting import known_bug, require


@known_bug("a wholly refused request sleeps in its slot", strict=False)
async def test_a_healthy_advertisers_event_is_sent_at_once():
    def verdict(each, _):
        return "refused" if each["advertiser"] == "down" else "saved"

    async with FakeGateway(verdict) as gateway, AsyncClient(gateway.url, "t") as client:
        gateway.retry_after = "1"
        sender, put_at, longest_s = client.sender(), {}, 0.0
        for number in range(60):
            is_healthy = number == 20
            await sender.put(event(number, "up" if is_healthy else "down"))
            put_at |= {f"e{number}": time.monotonic()} if is_healthy else {}
            await asyncio.sleep(0.02)
            longest_s = max(
                [longest_s, *(time.monotonic() - put_at[each] for each in put_at.keys() - {*gateway.written})]
            )
        with contextlib.suppress(Undelivered):
            await sender.close(timeout=0)
    require(longest_s < 0.3, f"it waited {longest_s:.1f} s")
