"""Senders with habits that `kestrel bench` lacks, and the check of what they sent."""

import asyncio
import itertools
import random
import secrets
import time
from collections import Counter
from contextlib import suppress
from functools import cache, partial
from urllib.parse import urlsplit

import msgspec

from kestrel.bench.api import Api, decode_campaigns
from kestrel.bench.plan import Access
from kestrel.bench.sender import Outcome
from kestrel.bench.tls import client_context
from kestrel.bench.wire import Exchanges, Gateway
from kestrel.errors import KestrelError

_RESEND_S = 120
_COUNTED_S = 60
"""Pending events are counted a little later."""
_PADDING = (
    '"user":"u%d","ip":"203.0.113.7","publisher":"news","server":"ad-7","user_agent":"' + "Mozilla/5.0 " * 9 + '"'
)


class Account:
    """Events for `advertisers` advertisers of its own, in turn, with the counts that they must get."""

    def __init__(self, access: Access, advertisers: int = 1, campaigns: int = 1, age_s: float = 0) -> None:
        self.gateways = [Gateway(url, access.token) for url in access.gateways]
        self.names = [f"x{secrets.token_hex(4)}" for _ in range(advertisers)]
        self.saved: Counter[int] = Counter()
        """By row, which decides the advertiser and the campaign."""
        self._access, self._campaigns, self._age_s = access, campaigns, age_s
        self._first_minute = int(time.time() - age_s) // 60
        self._numbers = itertools.count()
        self._doubtful: set[Batch] = set()
        self.cached_lines = cache(self.lines)

    def lines(self, rows: range | tuple[int, ...]) -> bytes:
        return "".join(
            f'{{"id":"<id>-{row}","type":"impression","advertiser":"{self.names[row % len(self.names)]}",'
            f'"campaign":"c{row % self._campaigns}","time":<time>,{_PADDING % row}}}\n'
            for row in rows
        ).encode()

    def batch(self, size: int, first_row: int = 0) -> "Batch":
        return Batch(self, next(self._numbers), range(first_row, first_row + size), time.time() - self._age_s)

    def doubt(self, batch: "Batch") -> None:
        self._doubtful.add(batch)

    async def check(self, connections: int = 500) -> None:
        """Sends again what may or may not have been written, and then wants exactly the saved events counted."""
        batches = iter(list(self._doubtful))
        async with asyncio.timeout(_RESEND_S):
            await asyncio.gather(*(self._resend(batches, number) for number in range(connections)))
        deadline = time.time() + _COUNTED_S
        expected: Counter[tuple[str, str]] = Counter()
        for row, events in self.saved.items():
            expected[self.names[row % len(self.names)], f"c{row % self._campaigns}"] += events
        while (served := await self._served()) != expected:
            if time.time() > deadline:
                raise KestrelError(f"NO SCORE: {expected.total()} events were saved, and {served.total()} are counted")
            await asyncio.sleep(1)

    async def _resend(self, batches, number: int) -> None:
        with Sender(self.gateways[number % len(self.gateways)]) as sender:
            for batch in batches:
                await sender.deliver(batch)

    async def _served(self) -> Counter[tuple[str, str]]:
        served: Counter[tuple[str, str]] = Counter()
        async with Api(self._access) as api:
            for name in self.names:
                answer = await api.counts(name, self._first_minute, int(time.time()) // 60 + 1, "total")
                for campaign, counts in decode_campaigns(answer.windows[0].campaigns).items():
                    served[name, campaign] = counts.impressions + counts.invalid_impressions
        return served


class Batch:
    def __init__(self, account: Account, number: int, rows: range, at: float) -> None:
        self.account, self._id, self._time = account, b"%032d" % number, b"%d" % (at * 1000)
        self.rows: range | tuple[int, ...] = rows
        """Those that are not saved yet."""

    def body(self) -> bytes:
        lines = self.account.cached_lines if isinstance(self.rows, range) else self.account.lines
        return lines(self.rows).replace(b"<id>", self._id).replace(b"<time>", self._time)

    def take(self, status: int, reply: bytes) -> None:
        try:
            outcome = msgspec.json.decode(reply, type=Outcome)
        except msgspec.DecodeError:
            if status not in (408, 429, 503):
                raise KestrelError(f"NO SCORE: POST /v1/events answered {status}: {reply[:300]!r}") from None
            if status == 503:
                self.account.doubt(self)
            return
        if outcome.unconfirmed:
            self.account.doubt(self)
        if outcome.saved or outcome.pending:
            again = {self.rows[index] for index in outcome.refused + outcome.unconfirmed}
            self.account.saved.update(set(self.rows) - again)
            self.rows = tuple(sorted(again))


class Sender:
    """One connection with one request at a time. It connects when it must."""

    def __init__(self, gateway: Gateway, timeout_s: float = 10, source: str = "127.0.0.1") -> None:
        self._gateway, self._timeout_s, self._source = gateway, timeout_s, source
        self._connection: Exchanges | None = None
        self._answer: asyncio.Future[tuple[int, bytes]] | None = None

    def __enter__(self) -> "Sender":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._connection:
            self._connection.transport.close()
            self._connection = None

    def _settle(self, status: int, reply: bytes) -> None:
        if self._answer and not self._answer.done():
            self._answer.set_result((status, reply))

    async def _connect(self) -> Exchanges:
        if self._connection is None or self._connection.transport.is_closing():
            url, factory = urlsplit(self._gateway.url), partial(Exchanges, self._settle, self._gateway)
            loop, tls = asyncio.get_running_loop(), client_context() if url.scheme == "https" else None
            _, made = await loop.create_connection(
                factory, url.hostname, url.port, ssl=tls, local_addr=(self._source, 0)
            )
            made.lost.add_done_callback(lambda _: made is self._connection and self._settle(0, b""))
            self._connection = made
        return self._connection

    async def post(self, batch: Batch) -> int:
        """Returns the status, or 0 if no answer came in time."""
        status, reply, self._answer = 0, b"", None
        try:
            with suppress(OSError):
                async with asyncio.timeout(self._timeout_s):
                    connection = await self._connect()
                    self._answer, body = asyncio.get_running_loop().create_future(), batch.body()
                    connection.send(post_head(self._gateway, len(body)) + body)
                    status, reply = await self._answer
        finally:
            if not status:
                self.close()
                if self._answer:
                    batch.account.doubt(batch)
        if status:
            batch.take(status, reply)
        return status

    async def deliver(self, batch: Batch, retry_s: float = 1) -> int:
        """Posts until all is saved. Returns how many attempts failed."""
        failed = 0
        while batch.rows:
            await self.post(batch)
            if batch.rows:
                failed += 1
                await asyncio.sleep(retry_s * (0.5 + random.random()))
        return failed


def post_head(gateway: Gateway, size: int) -> bytes:
    return (
        gateway.head("POST", "/v1/events") + b"Content-Type: application/x-ndjson\r\nContent-Length: %d\r\n\r\n" % size
    )


def address_of(number: int) -> str:
    """Each ad server has its own."""
    return f"127.1.{number // 250}.{number % 250 + 1}"
