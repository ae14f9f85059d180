import asyncio
import ssl
from collections.abc import AsyncIterator, Iterator

import pytest

from kestrel.errors import NotFound, Unavailable
from kestrel.http import server
from kestrel.http.api import Access, Api, Exchange
from kestrel.http.messages import Download, Feed, Request, Response, json_response
from kestrel.http.sockets import SocketBatch
from tests.gateway.harness import Running, running


class Site:
    """Endpoints of every kind, with nothing behind them."""

    def __init__(self, tls: ssl.SSLContext | None = None) -> None:
        self.api = Api()
        self.server = server.Server(self.api, tls)
        self.batch = SocketBatch(self.server)
        self.revoked: set[str] = set()
        self.feeds: list[Feed] = []
        self.pulled = 0
        self.api.revoked = lambda: self.revoked
        self.api.query_names = {
            **dict.fromkeys(["GET /v1/mine", "GET /v1/of/{advertiser}", "GET /v1/feed"], ("advertiser",)),
            "GET /v1/download": ("absent", "chunks", "broken"),
        }
        self.api.route_direct("POST", "/v1/direct", self, Access.INGEST)
        self.api.route("POST", "/v1/echo", self.echo)
        self.api.route("GET", "/open", self.hello, Access.PUBLIC)
        self.api.route("GET", "/v1/mine", self.whose, Access.ADVERTISER)
        self.api.route("GET", "/v1/of/{advertiser}", self.whose, Access.ADVERTISER)
        self.api.route("GET", "/v1/feed", self.feed, Access.ADVERTISER)
        self.api.route("GET", "/v1/download", self.download)
        self.api.route("GET", "/v1/bug", self.bug)

    def form_of(self, request: Request) -> None:
        pass

    def may_batch(self, request: Request) -> bool:
        return True

    def admit(self, upload) -> None:
        upload.proceed()

    def failed(self, caller, error) -> None:
        pass

    def handle(self, exchange: Exchange, body: bytes) -> None:
        asyncio.get_running_loop().call_later(0.05 if body == b"slow" else 0, exchange.respond, Response(body))

    async def read_batch(self) -> None:
        def read() -> None:
            self.batch.read(exchanges := [], bodies := [], 1 << 30)
            for exchange, body in zip(exchanges, bodies, strict=True):
                self.handle(exchange, body)

        asyncio.get_running_loop().add_reader(self.batch.fileno(), read)
        await asyncio.Event().wait()

    async def echo(self, request: Request) -> Response:
        return Response(request.body)

    async def hello(self, request: Request) -> Response:
        return Response(b"hello")

    async def whose(self, request: Request) -> Response:
        return json_response(request.advertiser)

    async def feed(self, request: Request) -> Feed:
        self.feeds.append(Feed())
        self.feeds[-1].send(b"first")
        return self.feeds[-1]

    async def download(self, request: Request) -> Download:
        async def chunks() -> AsyncIterator[bytes]:
            if "absent" in request.query:
                raise NotFound("no such thing")
            for _ in range(int(request.query.get("chunks", 3))):
                self.pulled += 1
                yield b"x" * 65_536
            if "broken" in request.query:
                raise Unavailable("the disk went away")

        return Download(chunks())

    async def bug(self, request: Request) -> Response:
        raise ZeroDivisionError("private detail")


@pytest.fixture
def site() -> Site:
    return Site()


@pytest.fixture
def web(site: Site, monkeypatch: pytest.MonkeyPatch) -> Iterator[Running]:
    monkeypatch.setattr(server, "_SWEEP_S", 0.02)
    with running(site.api, site.read_batch, server=site.server) as handle:
        yield handle
