"""A reader doesn't go back between calls that overlap, and neither starves the other."""

import asyncio
import contextlib
import itertools
import json

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient
from tests.client.test_reader_order import answer


@contextlib.asynccontextmanager
async def reader_of(gateway):
    async with RawTestServer(gateway) as server, AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client:
        yield client.reader("a1")


async def test_a_stream_gives_nothing_older_than_a_poll_that_overlapped_it():
    polls = iter([3, 9])

    async def gateway(request):
        if request.path == "/v1/counts":
            return web.json_response(answer(next(polls, 9)))
        await reader.counts(0, 60_000)
        return web.Response(text=f"data: {json.dumps(answer(int(request.query.get('after', 2))))}\n\n")

    async with reader_of(gateway) as reader, contextlib.aclosing(reader.stream()) as stream:
        assert (await anext(stream))["cursor"] == 9


async def test_a_poll_that_another_has_passed_asks_again():
    calls = itertools.count()

    async def gateway(request):
        if next(calls) == 0:
            await reader.counts(0, 60_000)
            return web.json_response(answer(2))
        return web.json_response(answer(9))

    async with reader_of(gateway) as reader:
        assert (await reader.counts(0, 60_000))["cursor"] == 9


async def test_steady_polls_neither_starve_a_stream_nor_cost_it_windows():
    versions, given, starts = itertools.count(10), [], []

    async def gateway(request):
        if request.path == "/v1/counts":
            return web.json_response(answer(next(versions)))
        await (response := web.StreamResponse()).prepare(request)
        with contextlib.suppress(ConnectionError):
            for minute in range(60):
                message = answer(next(versions))
                message["windows"][0]["start"] = minute
                await asyncio.sleep(0.02)
                await response.write(f"data: {json.dumps(message)}\n\n".encode())
        return response

    async def poll():
        while len(starts) < 10:
            given.append((await reader.counts(0, 60_000))["cursor"])

    async with reader_of(gateway) as reader, contextlib.aclosing(reader.stream()) as stream:
        polling = asyncio.create_task(poll())
        while len(starts) < 10:
            given.append((message := await anext(stream))["cursor"])
            starts += [window["start"] for window in message["windows"]]
        await polling
    assert given == sorted(given)
    assert starts == list(range(len(starts)))


async def test_a_stream_says_that_it_is_stale_while_a_poll_that_it_has_passed_hangs():
    calls, passed, hangs, released = itertools.count(), asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def gateway(request):
        if request.path != "/v1/counts":
            await (response := web.StreamResponse()).prepare(request)
            with contextlib.suppress(ConnectionError):
                while True:
                    await response.write(f"data: {json.dumps(answer(9))}\n\n".encode())
                    await asyncio.sleep(0.1)
            return response
        if next(calls) == 0:
            await passed.wait()
            return web.json_response(answer(2))
        hangs.set()
        await released.wait()
        return web.json_response(answer(9))

    async with reader_of(gateway) as reader, contextlib.aclosing(reader.stream()) as stream:
        poll = asyncio.create_task(reader.counts(0, 60_000))
        assert not (await anext(stream))["stale"]
        passed.set()
        await hangs.wait()
        try:
            assert (await asyncio.wait_for(anext(stream), 20))["stale"] and not poll.done()
        finally:
            released.set()
        assert (await poll)["cursor"] == 9
        while (await anext(stream))["stale"]:
            pass
