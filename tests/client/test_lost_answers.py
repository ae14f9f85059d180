"""A write takes effect, and its connection ends before the answer. aiohttp would repeat a PUT or DELETE unseen."""

import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from kestrel.client import AsyncClient
from kestrel.errors import Unconfirmed
from kestrel.hints import IF_DONE, VERSION_HEADER


class LosesAnAnswer:
    """Takes writes by version, as a gateway does, and hangs up on the first."""

    def __init__(self) -> None:
        self.writes = 0

    async def handle(self, request: web.BaseRequest) -> web.Response:
        await request.read()
        version = request.headers.get(VERSION_HEADER, str(self.writes))
        if version not in (str(self.writes), IF_DONE):
            return web.json_response({"detail": "outdated", "version": self.writes}, status=412)
        if version != IF_DONE:
            self.writes += 1
            if self.writes == 1:
                request.transport.close()
        return web.json_response({})


@pytest.mark.parametrize("method", ["PUT", "DELETE", "POST"])
async def test_a_write_takes_effect_once(method):
    gateway = LosesAnAnswer()
    async with RawTestServer(gateway.handle) as server, AsyncClient(str(server.make_url("")), "t") as client:
        await client.call(method, "/v1/thing", {})
    assert gateway.writes == 1


@pytest.mark.parametrize("method", ["PUT", "DELETE", "POST"])
async def test_a_write_that_must_not_be_repeated_is_left_in_doubt(method):
    gateway = LosesAnAnswer()
    async with RawTestServer(gateway.handle) as server, AsyncClient(str(server.make_url("")), "t") as client:
        with pytest.raises(Unconfirmed):
            await client.call(method, "/v1/thing", {}, repeatable=False)
    assert gateway.writes == 1
