"""`flush()` ends while other threads `put`."""

import itertools

from kestrel.client import AsyncClient
from kestrel.errors import Unavailable
from tests.client.fake_gateway import FakeGateway, event


async def test_flush_waits_only_for_earlier_events():
    def show_an_ad(*_):
        if is_serving:
            sender.offer(event(next(numbers)))
        return "saved"

    async with FakeGateway(show_an_ad) as gateway, AsyncClient(gateway.url, "t") as client:
        sender, numbers, is_serving = client.sender(), itertools.count(1), True
        await sender.put(event(0))
        try:
            await sender.flush(timeout=3)
        except Unavailable:
            raise AssertionError(f"flush timed out, while {sender.stats.saved} events were saved") from None
        finally:
            is_serving = False
