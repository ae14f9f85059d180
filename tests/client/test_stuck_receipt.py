"""An unanswerable receipt holds up only its own events."""

import json

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient, BufferFull
from tests.client.fake_gateway import event


async def gateway(request):
    """Every event is late. A receipt is named after its advertiser, and that of `down` never comes due."""
    if request.method == "GET":
        return web.json_response({"saved": request.path.rpartition("/")[2] != "down"})
    events = [json.loads(line) for line in (await request.read()).splitlines()]
    outcomes = {"saved": 0, "pending": list(range(len(events))), "refused": [], "unconfirmed": [], "rejected": []}
    return web.json_response(outcomes | {"receipt": events[0]["advertiser"]}, status=202)


async def test_counted_events_leave_the_buffer_behind_one_that_is_not_counted():
    async with RawTestServer(gateway) as server, AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client:
        sender = client.sender(buffer_bytes=5000)
        await sender.put(event(0, "down"))
        await sender.flush()
        try:
            for number in range(100):
                await sender.put(event(number, "up"), timeout=5)
        except BufferFull:
            raise AssertionError(f"the buffer stays full of events that are counted: {sender.stats}") from None


async def test_as_many_stuck_receipts_as_a_sender_follows_do_not_stop_it(monkeypatch):
    monkeypatch.setattr("kestrel.client.receipts.OUTSTANDING", 20)
    async with RawTestServer(gateway) as server, AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client:
        sender = client.sender()
        for number in range(25):
            await sender.put(event(number, "down"))
            await sender.flush(timeout=20)
        assert sender.stats.waiting + sender.stats.pending == 25
