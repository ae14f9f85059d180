"""HTTP to a set of gateways. The only module that knows aiohttp, which it imports on the first request."""

from __future__ import annotations

import asyncio
import io
import math
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterator, Mapping
from contextlib import asynccontextmanager, closing, contextmanager
from dataclasses import dataclass, field, replace
from email.utils import formatdate
from typing import TYPE_CHECKING, Any
from urllib.parse import quote, urlencode

import msgspec

from kestrel.client.access import Access
from kestrel.client.backoff import Backoff
from kestrel.client.errors import error_for
from kestrel.client.gateways import Gateways
from kestrel.client.haste import Haste
from kestrel.client.watchdog import LEADERLESS_S, READY_S, Patience, Watchdog
from kestrel.errors import Invalid, KestrelError, Outdated, Overloaded, Unavailable, Unconfirmed, Unreachable
from kestrel.hints import AVOID_COMMENT, AVOID_HEADER, IF_DONE, VERSION_HEADER
from kestrel.net.tls import trusting

if TYPE_CHECKING:
    import aiohttp

CONNECT_S = 3.0
ANSWER_S = 15.0
"""A request that has no answer for this long goes to another gateway, even if its own seems ready."""
_HELD_S = 0.2
STUCK_S = 1.0
"""After this long without a success, requests state the clock. Until then their heads stay alike, and so cheap."""
IDLE_S = 60.0
"""So they do at first, and after this long without an answer. A cluster that was stopped meanwhile waits for that."""

Query = Mapping[str, str | int | list[str] | None]


def segment(name: str) -> str:
    """A user's text as one segment of a URL's path."""
    return quote(name, safe="").replace(".", "%2E")


@dataclass
class Request:
    method: str
    path: str
    query: Query | None = None
    body: bytes | None = None
    content_type: str = "application/json"
    silence: float = ANSWER_S
    version: int | str | None = None
    """Of what it changes."""
    in_doubt: bool = field(default=False, init=False)
    """A copy of it may have taken effect. The transport sets this."""

    @property
    def headers(self) -> dict[str, str]:
        headers = {} if self.body is None else {"Content-Type": self.content_type}
        return headers if self.version is None else headers | {VERSION_HEADER: str(self.version)}


@dataclass(frozen=True)
class Reply:
    gateway: str
    status: int
    body: bytes
    retry_after: float

    def error(self) -> KestrelError:
        return error_for(self.status, self.body, self.gateway)

    def json(self) -> Any:
        return self._decoded(msgspec.json.decode) if self.body else None

    def json_lines(self) -> Any:
        return self._decoded(msgspec.json.Decoder().decode_lines)

    def _decoded(self, decode: Callable[[bytes], Any]) -> Any:
        try:
            return decode(self.body)
        except msgspec.DecodeError as error:
            raise KestrelError(f"{self.gateway} did not answer with JSON; is it a Kestrel gateway?") from error


class _Left(Unconfirmed):
    """The request was broken off, since another gateway has proved better."""


class Transport:
    def __init__(self, access: Access) -> None:
        self.access = access
        self.gateways = Gateways(access.gateways)
        self.haste = Haste()
        self.cluster: str | None = None
        """The id of the only cluster that may take its events."""
        self.states_clock = True
        """Whether its requests may confirm the time to a cluster that doubts its own clocks."""
        self._patience = Patience()
        self._probes: dict[str, asyncio.Task[None]] = {}
        self._failing_since, self._answered_at = math.inf, -math.inf
        self._unavailable: str | None = None
        """The gateway that gave the latest answer, if that was a 503."""
        self._session: aiohttp.ClientSession | None = None

    async def close(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        if self._session is not None:
            await self._session.close()
            self._session = None

    async def exchange(self, request: Request, repeatable: bool = True) -> Reply:
        """One attempt. Raises Unreachable if nothing was sent, and Unconfirmed if no answer came.

        A `repeatable` request moves on by itself from a gateway that proves slow or silent.
        """
        moves = len(self.gateways) - 1 if repeatable else 0
        while True:
            try:
                async with self._open(request, movable=moves > 0) as (gateway, response):
                    return await self._read(gateway, response)
            except _Left:
                request.in_doubt = True
                moves -= 1

    async def lines(self, request: Request, timeout: float = 0.0) -> AsyncGenerator[bytes]:
        """A streamed answer's whole lines, as they arrive. Tries other gateways only until one has begun to answer."""
        backoff = Backoff(timeout)
        begun = False
        while True:
            try:
                async with self._open(request, movable=True) as (gateway, response):
                    if response.status != 200:
                        raise (await self._read(gateway, response)).error()
                    unfinished: list[bytes] = []
                    with self._watching(gateway, response.close) as watchdog:
                        async for data in response.content.iter_any():
                            begun = True
                            if response.content_type == "text/event-stream":
                                watchdog.heard()
                            *ended, rest = data.split(b"\n")
                            for end in ended:
                                if (line := b"".join([*unfinished, end])) == AVOID_COMMENT:
                                    watchdog.doubt()
                                yield line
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
                reply = await self.exchange(request, repeatable)
                if reply.status < 300:
                    return reply
                retry_after = reply.retry_after
                raise reply.error()
            except Outdated:
                if not (request.in_doubt and isinstance(request.version, int)):
                    raise
                # The new version may be that copy's own, and a later write may have corrected it since.
                request = replace(request, version=IF_DONE)
            except retried as error:
                request.in_doubt |= not isinstance(error, Unreachable | Overloaded)
                if not await self.pause(error, backoff, retry_after):
                    raise

    async def pause(self, error: KestrelError, backoff: Backoff, retry_after: float = 0.0) -> bool:
        """Waits until the next attempt is due. False if there should be none."""
        if isinstance(error, Unreachable):
            if self.gateways.any_ready:
                return backoff.time_left > 0
            if not self.gateways.ever_answered and math.isfinite(backoff.time_left):
                return False  # More likely a wrong address than an outage, so say it at once.
        delay = backoff.next_delay(retry_after)
        if delay >= backoff.time_left:
            return False
        await asyncio.sleep(delay)
        return True

    @contextmanager
    def _watching(self, gateway: str, break_off: Callable[[], None]) -> Iterator[Watchdog]:
        began = time.monotonic()

        def leave(better: str) -> None:
            self.gateways.failed(gateway, began, is_silent=True)
            self.gateways.prefer(better)
            break_off()

        with closing(Watchdog(gateway, self.gateways.urls, self._is_ready, leave)) as watchdog:
            yield watchdog

    def _choose(self) -> str:
        while self.gateways.must_show_life(gateway := self.gateways.choose()):
            if gateway not in self._probes or self._probes[gateway].done():
                self._probes[gateway] = asyncio.create_task(self._probe(gateway))
        return gateway

    async def _probe(self, gateway: str) -> None:
        began = time.monotonic()
        if await self._is_ready(gateway, READY_S):
            self.gateways.showed_life(gateway)
        else:
            self.gateways.failed(gateway, began, is_silent=True)

    async def _is_ready(self, gateway: str, seconds: float) -> bool:
        """A proxy that doesn't pass `/readyz` on has still shown that it answers."""
        import aiohttp

        try:
            async with asyncio.timeout(seconds), self._connect().get(f"{gateway}/readyz", allow_redirects=False) as got:
                await got.read()
                return got.status < 500
        except (aiohttp.ClientError, TimeoutError):
            return False

    @asynccontextmanager
    async def _open(self, request: Request, movable: bool) -> AsyncIterator[tuple[str, aiohttp.ClientResponse]]:
        import aiohttp
        from yarl import URL

        gateway = self._choose()
        given = {"cluster": self.cluster if request.path == "/v1/events" else None, **(request.query or {})}
        query = urlencode({key: value for key, value in given.items() if value is not None}, doseq=True)
        url = URL(f"{URL(gateway)}{request.path}" + (f"?{query}" if query else ""), encoded=True)
        began = time.monotonic()
        # aiohttp's own read timeout starts only once the body is sent, which a hung gateway never lets happen.
        limit = asyncio.timeout(request.silence + CONNECT_S)
        self._failing_since = min(self._failing_since, began)
        states_clock = began - self._failing_since > STUCK_S or time.time() - self._answered_at > IDLE_S
        date = {"Date": formatdate(usegmt=True)} if states_clock and self.states_clock else {}
        try:
            async with limit:
                with self._watching(gateway, lambda: None if limit.expired() else limit.reschedule(0)) as watchdog:
                    if movable:
                        watchdog.expect(self._patience.seconds)
                    response = await self._connect().request(
                        request.method,
                        url,
                        data=None if request.body is None else _payload(request.body),
                        headers=request.headers | date,
                        timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_S, sock_read=request.silence),
                        allow_redirects=False,
                    )
            async with response:
                took_s = time.monotonic() - began
                is_sound = response.status == 429 and _is_for_a_partition(await response.read(), took_s)
                self._patience.note(took_s, 200 if is_sound else response.status)
                if response.status not in (429, 503):
                    self._failing_since, self._answered_at = math.inf, time.time()
                self._unavailable = gateway if response.status == 503 else None
                closes = response.status < 300 and response.headers.get("Connection") == "close"
                self.gateways.answered(gateway, began, AVOID_HEADER in response.headers, closes)
                yield gateway, response
        except aiohttp.ClientConnectorCertificateError as error:
            self.gateways.failed(gateway, began)
            raise Unreachable(
                f"{gateway} has a certificate that is not trusted ({error.certificate_error}); "
                "name its authority's certificate with KESTREL_CA_FILE, or ca_file in Python"
            ) from error
        except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
            self.gateways.failed(gateway, began, is_silent=isinstance(error, TimeoutError))
            hint = "check that the cluster is running and that the address is right"
            if self._unavailable not in (None, gateway):
                hint = f"{self._unavailable} answered, but could not serve the request, and `kestrel status` says why"
            raise Unreachable(f"can't connect to {gateway}; {hint}") from error
        except (aiohttp.ClientError, TimeoutError) as error:
            self.gateways.failed(gateway, began, is_silent=isinstance(error, TimeoutError))
            kind = _Left if limit.when() == 0 else Unconfirmed
            raise kind(f"{gateway} stopped answering ({str(error) or 'timed out'})") from error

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
                trust = trusting(ca_file) if ca_file else True
            except OSError as error:
                raise Invalid(f"can't read {ca_file} as a PEM certificate: {error.strerror}") from error
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(ssl=trust, limit=0),
                headers={"Authorization": f"Bearer {self.access.token}"},
                middlewares=[_write_once],
            )
        return self._session


async def _write_once(request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType) -> aiohttp.ClientResponse:
    """After these errors aiohttp would send a PUT or DELETE again, and hide that the first may have taken effect."""
    import aiohttp

    try:
        return await send(request)
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        if request.method == "GET" or isinstance(error, aiohttp.ClientConnectorError):
            raise
        raise aiohttp.ClientConnectionError(str(error)) from error


class _Taken(msgspec.Struct):
    saved: int
    pending: list[int]


def _is_for_a_partition(refusal: bytes, took_s: float) -> bool:
    """Whether it came promptly for a partition that is down or behind. A busy gateway waits, and saves nothing."""
    try:
        taken = msgspec.json.decode(refusal, type=_Taken)
    except msgspec.DecodeError:
        return False
    return took_s < (LEADERLESS_S if taken.saved or taken.pending else _HELD_S)


def _payload(body: bytes) -> Any:
    # aiohttp warns about large plain bytes, and writes a file object in pieces.
    return body if len(body) <= 2**20 else io.BytesIO(body)
