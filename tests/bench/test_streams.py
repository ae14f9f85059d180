import asyncio
from contextlib import AsyncExitStack, closing

import pytest

from kestrel.bench.events import Shape
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Load, Plan
from kestrel.bench.readers import Stream
from kestrel.bench.wire import Gateway
from kestrel.hints import AVOID_COMMENT

PLAN = Plan(Load(Shape(advertisers=2, campaigns=5), 1000, 100, 10, streams=1, queries=0), seed=1, start=0)


@pytest.mark.parametrize(("advises", "counted"), [(True, "streams_moved"), (False, "streams_broken")])
async def test_a_stream_that_leaves_on_advice_is_not_broken(advises, counted):
    resumed = asyncio.Event()

    async def first(reader, writer):
        with closing(writer):
            if b"/readyz" in await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 503 No\r\nContent-Length: 0\r\n\r\n")
            elif advises:
                writer.write(b"HTTP/1.1 200 OK\r\n\r\n" + AVOID_COMMENT + b"\n\n")
                await resumed.wait()

    async def second(reader, writer):
        with closing(writer):
            if b"/readyz" in await reader.readuntil(b"\r\n\r\n"):
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
            else:
                resumed.set()

    measures = Measures()
    async with AsyncExitStack() as stack:
        servers = [await stack.enter_async_context(await asyncio.start_server(g, "127.0.0.1")) for g in (first, second)]
        gateways = [Gateway(f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}", "t") for server in servers]
        following = asyncio.create_task(Stream(PLAN, 0, measures).run(gateways))
        await resumed.wait()
        following.cancel()
    assert measures.sums == {counted: 1}
