"""The benchmark's occasional requests. Events and streams use the cheaper connections of `wire`."""

import asyncio
import itertools
import time
from typing import Any, Self

import aiohttp
import msgspec

from kestrel.bench.plan import Access
from kestrel.bench.tls import client_context
from kestrel.errors import KestrelError, Unavailable

_FIRST_RETRY_S = 0.25
_LONGEST_RETRY_S = 4.0


class Declined(KestrelError):
    """The cluster answered with a problem that asking again won't solve."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status


class Counts(msgspec.Struct, gc=False):
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int


class Window(msgspec.Struct, gc=False):
    start: str
    end: str
    kind: str
    version: int
    epoch: int
    campaigns: msgspec.Raw
    epochs: tuple[int, ...] = ()
    closed: bool = False
    cause: str | None = None
    other: Counts | None = None


class Answer(msgspec.Struct, gc=False):
    as_of: str | None
    stale: bool
    cursor: int
    windows: list[Window]


decode_answer = msgspec.json.Decoder(Answer).decode
decode_campaigns = msgspec.json.Decoder(dict[str, Counts]).decode


class Api:
    """Takes the gateways in turn."""

    def __init__(self, access: Access, first: int = 0) -> None:
        self._gateways = access.gateways
        self._turn = itertools.count(first)
        self._issuing = asyncio.Semaphore(8)
        connector = aiohttp.TCPConnector(limit=0, ssl=client_context())
        self._session = aiohttp.ClientSession(headers={"Authorization": f"Bearer {access.token}"}, connector=connector)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._session.close()

    async def request(self, method: str, path: str, body: Any = None, patience: float = 60.0) -> bytes:
        """Tries other gateways for `patience` seconds while the cluster is unreachable, overloaded or unavailable."""
        deadline = time.monotonic() + patience
        timeout = aiohttp.ClientTimeout(total=max(patience / 2, 5.0), sock_connect=2.0)
        pause = 0.0
        sent: dict[str, Any] = {"json": body}
        if isinstance(body, bytes):
            sent = {"data": body, "headers": {"Content-Type": "application/x-ndjson"}}
        while True:
            url = self._gateways[next(self._turn) % len(self._gateways)] + path
            try:
                async with self._session.request(method, url, timeout=timeout, **sent) as response:
                    content = await response.read()
            except (aiohttp.ClientError, TimeoutError) as error:
                cause = f"{method} {url}: {str(error) or 'timed out'}"
            else:
                if response.status < 300:
                    return content
                cause = f"{method} {url}: {response.status} {content[:500].decode(errors='replace')}"
                if response.status not in (429, 503):
                    raise Declined(response.status, cause)
            if time.monotonic() + pause > deadline:
                raise Unavailable(cause)
            await asyncio.sleep(pause)
            pause = min(max(2 * pause, _FIRST_RETRY_S), _LONGEST_RETRY_S)

    async def json(self, method: str, path: str, body: Any = None, patience: float = 60.0) -> Any:
        return msgspec.json.decode(await self.request(method, path, body, patience))

    async def token(self, advertiser: str) -> str:
        async with self._issuing:
            return str(
                (await self.json("POST", "/v1/tokens", {"kind": "advertiser", "advertiser": advertiser}))["token"]
            )

    async def counts(self, advertiser: str, start: int, end: int, step: str, patience: float = 60.0) -> Answer:
        path = f"/v1/counts?advertiser={advertiser}&from={start * 60_000}&to={end * 60_000}&step={step}"
        return decode_answer(await self.request("GET", path, patience=patience))
