"""One reader never goes from exact back to provisional."""

import asyncio
import contextlib
import json

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient
from kestrel.times import parse_time
from tests.client.fake_gateway import FakeGateway


def answer(version):
    window = {"start": "2027-01-01T00:00:00Z", "kind": "exact" if version == 9 else "provisional", "version": version}
    return {"cursor": version, "stale": False, "as_of": window["start"], "windows": [window | {"campaigns": {}}]}


async def gateway(request):
    """The window has turned exact since the stream's second message was sent."""
    if request.path == "/v1/counts":
        return web.json_response(answer(9))
    messages = [answer(version) for version in [2, 3, 9] if version >= int(request.query.get("after", 0))]
    return web.Response(text="".join(f"data: {json.dumps(each)}\n\n" for each in messages))


async def test_a_stream_gives_nothing_older_than_the_same_readers_poll():
    async with RawTestServer(gateway) as server, AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client:
        reader = client.reader("a1")
        async with contextlib.aclosing(reader.stream()) as stream:
            await anext(stream)
            assert (await reader.counts(0, 60_000))["windows"][0]["kind"] == "exact"
            while not (windows := (await anext(stream))["windows"]):
                pass
    assert windows[0]["kind"] == "exact", f"after the exact window came {windows[0]}"


async def test_a_message_that_lay_in_buffers_is_not_called_fresh(monkeypatch):
    def message(second):
        fields = {"cursor": second, "stale": False, "age_ms": 5, "as_of": f"2027-01-01T00:00:{second:02}Z"}
        return f"data: {json.dumps(fields)}\n\n".encode()

    clock = 0
    monkeypatch.setattr("kestrel.client.reader.uptime", lambda: clock, raising=False)
    async with FakeGateway() as fake, AsyncClient(fake.url, "t") as client:
        fake.streams = [[message(0), message(1), message(2)], [message(20)]]
        async with contextlib.aclosing(client.reader("a1").stream()) as stream:
            await anext(stream)
            clock = 2
            assert (await anext(stream))["age_ms"] == 1005
            clock = 20
            assert (await anext(stream))["cursor"] == 20


async def test_a_first_message_that_waited_for_a_busy_program_is_not_called_fresh(monkeypatch):
    clock, cursors = [0], [1, 2]

    async def slow(request):
        clock[0] = 5
        fields = {"cursor": cursors.pop(0), "stale": False, "age_ms": 5, "as_of": "2027-01-01T00:00:00Z"}
        return web.Response(text=f"data: {json.dumps(fields)}\n\n")

    monkeypatch.setattr("kestrel.client.reader.uptime", lambda: clock[0])
    async with (
        RawTestServer(slow) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream()) as stream,
    ):
        first = await anext(stream)
        assert (first["stale"], first["age_ms"]) == (True, 5005)


async def test_a_program_that_is_busy_in_short_spells_gets_its_messages(monkeypatch):
    clock, asked = [0.0], []

    async def gateway(request):
        asked.append(request)
        for _ in range(6 if len(asked) == 1 else 0):
            clock[0] += 0.6
            await asyncio.sleep(0.5)
        fields = {"cursor": len(asked), "stale": False, "age_ms": 5, "as_of": "2027-01-01T00:00:00Z"}
        return web.Response(text=f"data: {json.dumps(fields)}\n\n")

    monkeypatch.setattr("kestrel.client.reader.uptime", lambda: clock[0])
    monkeypatch.setattr("kestrel.client.reader.SILENCE_S", 60)
    async with (
        RawTestServer(gateway) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream()) as stream,
    ):
        assert (await anext(stream))["cursor"] == 1


@pytest.mark.parametrize(("by_clocks", "age"), [(4500, 4500), (1000, 1000), (-60_000, 4500), (60_000, 4500)])
async def test_a_first_message_is_charged_all_the_stalls_that_it_may_have_met(monkeypatch, by_clocks, age):
    clock, sent = [0.0], "2027-01-01T00:00:00Z"

    async def gateway(request):
        for stall in 4, 0.5:
            await asyncio.sleep(0.5)
            clock[0] += stall
        fields = {"cursor": 1, "stale": False, "age_ms": 0, "as_of": sent}
        return web.Response(text=f"data: {json.dumps(fields)}\n\n")

    monkeypatch.setattr("kestrel.client.reader.uptime", lambda: clock[0])
    monkeypatch.setattr("kestrel.client.reader.now_ms", lambda: parse_time(sent) + by_clocks, raising=False)
    monkeypatch.setattr("kestrel.client.reader.SILENCE_S", 60)
    async with (
        RawTestServer(gateway) as server,
        AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client,
        contextlib.aclosing(client.reader("a1").stream()) as stream,
    ):
        first = await anext(stream)
    assert (first["stale"], first["age_ms"]) == (age > 3000, age)
