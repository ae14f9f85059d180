"""Two HTTP layers in front of the same ingest code, with leaders that save everything at once. It stops by itself.

python experiments/gateway/servers.py aiohttp --dir DIR &  python experiments/gateway/load.py --dir DIR --rate 12000
"""

import argparse
import asyncio
import contextlib
import gc
import json
import os
import resource
from pathlib import Path
from types import SimpleNamespace

import uvloop
from aiohttp import web
from kestrel.http.beat import Beat

from kestrel.http.api import Access, Api, Sender
from kestrel.http.messages import Request, Response
from kestrel.http.server import Server
from kestrel.http.tokens import Kind, Tokens
from kestrel.ingest.dispatch import Dispatcher
from kestrel.ingest.endpoint import Ingest
from kestrel.ingest.receipts import Receipts
from kestrel.ingest.rejections import Rejections
from kestrel.partition.submit import Result, Submitted
from kestrel.settings import Settings

SECRET = "an experiment's secret"


class InstantLeaders:
    def leader_of(self, partition):
        return f"n{partition % 3}"

    def doubt(self, partition):
        pass

    async def call(self, node, submit, reply_type, timeout):
        return Submitted([Result("done")] * len(submit.parts))


class Acknowledge:
    """The HTTP layer alone."""

    answer = Response(b'{"saved":33,"pending":[],"refused":[],"unconfirmed":[],"rejected":[],"receipt":null}')

    def admit(self, sender, size):
        pass

    def handle(self, exchange, sender, request, body):
        exchange.respond(self.answer)

    def repeating(self, sender, request):
        return lambda exchange, body: exchange.respond(self.answer)

    async def run(self):
        await asyncio.Event().wait()


async def on_httptools(ingest, port):
    api = Api()
    api.tokens = Tokens(SECRET)
    api.route_direct("POST", "/v1/events", ingest, Access.INGEST)
    server = Server(api)
    await server.listen("127.0.0.1", port)
    await server.run()


async def on_aiohttp(ingest, port):
    """Its fastest form: the low-level server, no router, no access log, and each token verified only once."""
    tokens, known, loop = Tokens(SECRET), {}, asyncio.get_running_loop()
    shared = Request("POST", "/v1/events", {}, {}, {}, b"", None)

    async def handle(request):
        if (authorization := request.headers["Authorization"]) not in known:
            known[authorization] = tokens.read(authorization.removeprefix("Bearer ")).id
        answered, sender = loop.create_future(), Sender(known[authorization], id(request.transport))
        ingest.handle(SimpleNamespace(respond=answered.set_result), sender, shared, await request.content.read())
        response = await answered
        return web.Response(body=response.body, status=response.status, content_type=response.content_type)

    await loop.create_server(web.Server(handle, access_log=None), "127.0.0.1", port, backlog=4096)


async def main(args):
    leaders, settings = InstantLeaders(), Settings()
    ingest = Ingest(
        settings,
        Dispatcher(leaders, leaders, settings.partitions),
        Receipts(SECRET, leaders, "", str),
        Rejections(Path("/nonexistent")),
        Beat(),
    )
    ingest = Acknowledge() if args.bare else ingest
    listing = {"gateways": [f"http://127.0.0.1:{args.port}"], "nodes": [{"pid": os.getpid()}]}
    (args.dir / "cluster.json").write_text(json.dumps(listing | {"admin_token": Tokens(SECRET).mint(Kind.ADMIN)}))
    gc.freeze()
    gc.set_threshold(50_000, 20, 100)
    serve = on_aiohttp if args.layer == "aiohttp" else on_httptools
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(asyncio.gather(ingest.run(), serve(ingest, args.port)), args.seconds)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("layer", choices=["httptools", "aiohttp"])
    parser.add_argument("--bare", action="store_true", help="acknowledge without decoding")
    parser.add_argument("--dir", type=Path, required=True)
    parser.add_argument("--port", type=int, default=12000)
    parser.add_argument("--seconds", type=float, default=20)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    uvloop.run(main(parser.parse_args()))
