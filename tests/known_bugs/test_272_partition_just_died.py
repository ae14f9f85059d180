"""Until a sender's first requests for a dead partition are answered, they hold up its other advertisers."""

import asyncio
import time

from kestrel.client import AsyncClient
from tests.client.fake_gateway import event
from tests.client.test_dead_partition import Holding
from tests.known_bugs.expecting import known_bug, require


@known_bug("only an answer says which advertisers have no leader")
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
    require(is_written, "the event waits")
