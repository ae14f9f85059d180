"""HTTP to any of many gateways, some of which may be dead or cut off."""

import asyncio
import functools
import os
import random
import ssl
from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Any

import aiohttp
from msgspec import DecodeError, json

from .record import NO_ANSWER, NOT_SENT, Call, now

BROKEN = (aiohttp.ClientError, OSError, TimeoutError)
_REST_MS = 2000


@functools.cache
def trust() -> ssl.SSLContext:
    """The authority that Kestrel's own commands would use."""
    return ssl.create_default_context(cafile=os.environ.get("KESTREL_CA_FILE"))


async def _never_repeat_a_write(
    request: aiohttp.ClientRequest, send: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp repeats a PUT whose connection ends, and reports only the second attempt. The record needs both."""
    try:
        return await send(request)
    except aiohttp.ClientConnectionError as error:
        if request.method == "GET" or isinstance(error, aiohttp.ClientConnectorError):
            raise
        raise aiohttp.ClientError from error


@dataclass
class Reply:
    gateway: str
    sent: float
    done: float
    status: int
    body: bytes = b""
    headers: Mapping[str, str] = field(default_factory=dict)

    def json(self) -> Any:
        try:
            return json.decode(self.body)
        except DecodeError:
            return None


class Gateways:
    """`urls` may change during a run. A gateway that gave no answer is left alone for a while."""

    def __init__(self, urls: list[str], token: str) -> None:
        self.urls, self.token = urls, token
        self.session = aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(limit=0, keepalive_timeout=5, ssl=trust()),
            headers={"Authorization": f"Bearer {token}"},
            read_bufsize=1 << 20,
            middlewares=[_never_repeat_a_write],
        )
        self._resting: dict[str, float] = {}

    def pick(self) -> str:
        moment = now()
        for _ in range(20):
            url = random.choice(self.urls)
            if self._resting.get(url, 0) < moment:
                break
        return url

    def rest(self, url: str) -> None:
        self._resting[url] = now() + _REST_MS * (1 + len(self.urls) // 20)

    async def request(
        self, method: str, path: str, *, url: str | None = None, seconds: float = 10, **options: Any
    ) -> Reply:
        url, sent = url or self.pick(), now()
        timeout = aiohttp.ClientTimeout(total=seconds, connect=2)
        try:
            async with self.session.request(method, url + path, timeout=timeout, **options) as response:
                body = await response.read()
                return Reply(url, sent, now(), response.status, body, response.headers)
        except BROKEN as error:
            self.rest(url)
            return Reply(url, sent, now(), NOT_SENT if isinstance(error, aiohttp.ClientConnectorError) else NO_ANSWER)

    async def call(self, calls: list[Call], method: str, path: str, body: Any = None, seconds: float = 10) -> Call:
        """Recorded before it is sent, so that a call that is cut short counts as perhaps done."""
        call = Call(method, path, now(), float("inf"), NO_ANSWER, body)
        calls.append(call)
        reply = await self.request(method, path, json=body, seconds=seconds)
        call.done, call.status, call.reply = reply.done, reply.status, reply.json()
        return call

    async def insist(self, calls: list[Call], method: str, path: str, body: Any = None, seconds: float = 10) -> Call:
        """Repeats a call until it gets a definite answer. The caller sets the deadline."""
        while True:
            call = await self.call(calls, method, path, body, seconds)
            if 200 <= call.status < 500 and call.status != 429:
                return call
            await asyncio.sleep(0.3)
