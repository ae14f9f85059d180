"""HAProxy answers 503 for a path without a backend, which is no outage of the cluster."""

import asyncio
from contextlib import suppress
from uuid import uuid4

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from kestrel.client import AsyncClient
from kestrel.loading.kafka import Topic
from kestrel.loading.mapping import Mapping
from kestrel.loading.rejects import Rejects
from kestrel.loading.relay import Relay
from tests.cluster import event
from tests.loading.test_kafka import brokers  # noqa: F401


@pytest.mark.parametrize(("make_ids", "campaign"), [(True, "c1"), (False, "c1 ")])
async def test_events_pass(shared_cluster, brokers, tmp_path, make_ids, campaign):  # noqa: F811
    asked, delivered, stop = asyncio.Event(), asyncio.Event(), asyncio.Event()

    async def proxy(request):
        asked.set()
        if request.path != "/v1/events":
            return web.Response(status=503, text="No server is available to handle this request.")
        url, body = shared_cluster.gateways[0] + request.path, await request.read()
        async with aiohttp.request("POST", url, data=body, headers=request.headers) as reply:
            if body:
                delivered.set()
            return web.Response(status=reply.status, body=await reply.read())

    app = web.Application()
    app.router.add_route("*", "/{path:.*}", proxy)
    brokers.produce([event("e1", uuid4().hex, campaign)])
    async with Server(app) as server, AsyncClient([str(server.make_url(""))], shared_cluster.token("ingest")) as client:
        topic = Topic("events", {"bootstrap.servers": brokers.address, "group.id": "g"})
        relay = Relay(topic, client.transport, Mapping(make_ids=make_ids), Rejects(tmp_path / "rejects"), 8, print)
        task = asyncio.create_task(relay.run(stop))
        try:
            await asyncio.wait_for(asked.wait(), 60)
            with suppress(TimeoutError):
                await asyncio.wait_for(delivered.wait(), 60)
        finally:
            stop.set()
            await task
            await topic.close()
    assert delivered.is_set()
