"""A reader's stream can be older than a poll that another task made while the stream reconnected."""

import contextlib
import json

from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient
from tests.client.test_reader_order import answer
from tests.known_bugs.expecting import known_bug, require


@known_bug("the first message after catching up is exempt, so that polls can't starve the stream")
async def test_a_stream_gives_nothing_older_than_a_poll_that_overlapped_it():
    polls = iter([3, 9])

    async def gateway(request):
        if request.path == "/v1/counts":
            return web.json_response(answer(next(polls, 9)))
        await reader.counts(0, 60_000)
        return web.Response(text=f"data: {json.dumps(answer(int(request.query.get('after', 2))))}\n\n")

    async with RawTestServer(gateway) as server, AsyncClient(f"http://127.0.0.1:{server.port}", "t") as client:
        reader = client.reader("a1")
        async with contextlib.aclosing(reader.stream()) as stream:
            require((await anext(stream))["cursor"] == 9, "it is older than the last poll")
