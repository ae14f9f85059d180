"""A stream outlives the range that it began with."""

import contextlib
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient
from kestrel.errors import Invalid
from kestrel.times import format_time, now_ms, parse_time
from tests.backup.story import DAY
from tests.serving.reading import this_minute

HOUR = DAY // 24


async def test_a_stream_that_began_over_a_week_ago_reconnects():
    starts = []

    async def gateway(request):
        """The first connection was made while its start was in range."""
        starts.append(parse_time(request.query.get("from", str(now_ms()))))
        if len(starts) > 1 and starts[-1] < now_ms() - 7 * DAY:
            return web.json_response({"detail": "a stream can hold 10,080 minutes at most"}, status=422)
        now = format_time(this_minute())
        message = {"cursor": len(starts), "stale": False, "as_of": now, "exact_until": now, "windows": []}
        return web.Response(text=f"data: {json.dumps(message)}\n\n")

    async with (
        RawTestServer(gateway) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream(this_minute() - 8 * DAY)) as stream,
    ):
        try:
            while (await anext(stream))["cursor"] < 2:
                pass
        except Invalid as error:
            raise AssertionError(f"the stream raises {error!r}") from None


async def test_a_stream_whose_start_expired_in_an_outage_goes_on_from_the_floor():
    start, starts = this_minute() - DAY, []

    async def gateway(request):
        floor = start + 60_000 * bool(starts)
        starts.append(parse_time(request.query.get("from", this_minute())))
        if starts[-1] < floor:
            return web.json_response({"type": "/problems/expired", "detail": "expired"}, status=410)
        message = {"cursor": len(starts), "stale": False, "as_of": format_time(now_ms()), "floor": format_time(floor)}
        return web.Response(text=f"data: {json.dumps(message)}\n\n")

    async with (
        RawTestServer(gateway) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream(start)) as stream,
    ):
        while (await anext(stream))["cursor"] < 2:
            pass
    assert starts[-1] == start + 60_000


@pytest.mark.parametrize(("most_hours", "kept_hours"), [(8, 8), (3, 2), (0, None)])
async def test_a_stream_without_a_start_keeps_its_minutes_as_far_as_they_fit(most_hours, kept_hours):
    now, starts = this_minute(), []

    async def gateway(request):
        """The first connection has lasted for seven hours."""
        starts.append(parse_time(request.query.get("from", now - HOUR if starts else now - 8 * HOUR)))
        if len(starts) > 1 and starts[-1] < now - most_hours * HOUR:
            return web.json_response({"detail": "the answer would be too large"}, status=422)
        windows = [{"start": format_time(starts[-1])}]
        message = {"cursor": len(starts), "stale": False, "as_of": format_time(now), "windows": windows}
        return web.Response(text=f"data: {json.dumps(message)}\n\n")

    async with (
        RawTestServer(gateway) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream()) as stream,
    ):
        with contextlib.nullcontext() if kept_hours else pytest.raises(Invalid):
            while (await anext(stream))["cursor"] < 2:
                pass
    assert starts[-1] == now - (kept_hours or 1) * HOUR
