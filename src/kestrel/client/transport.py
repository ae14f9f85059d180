"""HTTP to a set of gateways. The only module that knows aiohttp, which it imports on the first request."""

from __future__ import annotations

import asyncio
import io
import ssl
from collections.abc import AsyncGenerator, AsyncIterator, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, urlencode

import msgspec

from kestrel.client.access import Access
from kestrel.client.backoff import Backoff
from kestrel.client.errors import error_for
from kestrel.client.gateways import Gateways
from kestrel.errors import Invalid, KestrelError, Overloaded, Unavailable, Unconfirmed, Unreachable

if TYPE_CHECKING:
    import aiohttp

CONNECT_S = 3.0
ANSWER_S = 15.0
"""A gateway that is silent for this long is taken for hung, and the request goes to another."""

Query = Mapping[str, str | int | None]


def segment(name: str) -> str:
    """A user's text as one segment of a URL's path."""
    return quote(name, safe="").replace(".", "%2E")


@dataclass(frozen=True)
class Request:
    method: str
    path: str
    query: Query | None = None
    body: bytes | None = None
    content_type: str = "application/json"
    silence: float = ANSWER_S


@dataclass(frozen=True)
class Reply:
    gateway: str
    status: int
    body: bytes
    retry_after: float

    def error(self) -> KestrelError:
        return error_for(self.status, self.body, self.gateway)

    def json(self) -> Any:
        try:
            return msgspec.json.decode(self.body) if self.body else None
        except msgspec.DecodeError as error:
            raise KestrelError(f"{self.gateway} did not answer with JSON; is it a Kestrel gateway?") from error


class Transport:
    def __init__(self, access: Access) -> None:
        self.access = access
        self.gateways = Gateways(access.gateways)
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def exchange(self, request: Request) -> Reply:
        """One attempt at one gateway. Raises Unreachable if nothing was sent, and Unconfirmed if no answer came."""
        async with self._open(request) as (gateway, response):
            return await self._read(gateway, response)

    async def lines(self, request: Request, timeout: float = 0.0) -> AsyncGenerator[bytes]:
        """A streamed answer's whole lines, as they arrive. Tries other gateways only until one has begun to answer."""
        backoff = Backoff(timeout)
        begun = False
        while True:
            try:
                async with self._open(request) as (gateway, response):
                    if response.status != 200:
                        raise (await self._read(gateway, response)).error()
                    unfinished: list[bytes] = []
                    async for data in response.content.iter_any():
                        begun = True
                        *ended, rest = data.split(b"\n")
                        for line in ended:
                            yield b"".join([*unfinished, line])
                            unfinished.clear()
                        unfinished.append(rest)
                    return
            except (Unavailable, Overloaded) as error:
                if begun or not await self.pause(error, backoff):
                    raise

    async def call(self, request: Request, timeout: float, repeatable: bool = True) -> Reply:
        """Tries gateways until one succeeds. A request that isn't `repeatable` is retried only if it had no effect."""
        backoff = Backoff(timeout)
        retried = (Unavailable, Overloaded) if repeatable else (Unreachable, Overloaded)
        while True:
            retry_after = 0.0
            try:
                reply = await self.exchange(request)
                if reply.status < 300:
                    return reply
                retry_after = reply.retry_after
                raise reply.error()
            except retried as error:
                if not await self.pause(error, backoff, retry_after):
                    raise

    async def pause(self, error: KestrelError, backoff: Backoff, retry_after: float = 0.0) -> bool:
        """Waits until the next attempt is due. False if there should be none."""
        if isinstance(error, Unreachable):
            if self.gateways.any_ready:
                return backoff.time_left > 0
            if not self.gateways.ever_answered:
                return False  # More likely a wrong address than an outage, so say it at once.
        delay = backoff.next_delay(retry_after)
        if delay >= backoff.time_left:
            return False
        await asyncio.sleep(delay)
        return True

    @asynccontextmanager
    async def _open(self, request: Request) -> AsyncIterator[tuple[str, aiohttp.ClientResponse]]:
        import aiohttp
        from yarl import URL

        gateway = self.gateways.choose()
        query = urlencode({key: value for key, value in (request.query or {}).items() if value is not None})
        url = URL(f"{URL(gateway)}{request.path}" + (f"?{query}" if query else ""), encoded=True)
        try:
            # aiohttp's own read timeout starts only once the body is sent, which a hung gateway never lets happen.
            async with asyncio.timeout(request.silence + CONNECT_S):
                response = await self._connect().request(
                    request.method,
                    url,
                    data=None if request.body is None else _payload(request.body),
                    headers={} if request.body is None else {"Content-Type": request.content_type},
                    timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S, sock_read=request.silence),
                    allow_redirects=False,
                )
            async with response:
                self.gateways.answered(gateway)
                yield gateway, response
        except aiohttp.ClientConnectorCertificateError as error:
            self.gateways.failed(gateway)
            raise Unreachable(
                f"{gateway} has a certificate that is not trusted ({error.certificate_error}); "
                "name its authority's certificate with KESTREL_CA_FILE, or ca_file in Python"
            ) from error
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            self.gateways.failed(gateway)
            raise Unreachable(
                f"can't connect to {gateway}; check that the cluster is running and that the address is right"
            ) from error
        except (aiohttp.ClientError, TimeoutError) as error:
            self.gateways.failed(gateway)
            raise Unconfirmed(f"{gateway} stopped answering ({str(error) or 'timed out'})") from error

    async def _read(self, gateway: str, response: aiohttp.ClientResponse) -> Reply:
        retry_after = response.headers.get("Retry-After", "")
        return Reply(
            gateway,
            response.status,
            await response.read(),
            retry_after=float(retry_after) if retry_after.isdecimal() else 0.0,
        )

    def _connect(self) -> aiohttp.ClientSession:
        import aiohttp

        if self._session is None:
            ca_file = self.access.ca_file
            try:
                trust = ssl.create_default_context(cafile=ca_file) if ca_file else True
            except OSError as error:
                raise Invalid(f"can't read {ca_file} as a PEM certificate: {error.strerror}") from error
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=trust, limit=0),
                headers={"Authorization": f"Bearer {self.access.token}"},
            )
        return self._session


def _payload(body: bytes) -> Any:
    # aiohttp warns about large plain bytes, and writes a file object in pieces.
    return body if len(body) <= 2**20 else io.BytesIO(body)
