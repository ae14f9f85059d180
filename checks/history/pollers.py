"""Many dashboards that each repeat one poll, all at the same moments.

A gateway remembers such requests and their answers, queues them, and reads their connections in batches. The few
readers of `readers.py` never make it do that.
"""

import asyncio
import contextlib
import re
from urllib.parse import urlsplit

from .gateways import Gateways
from .readers import Reader
from .record import MINUTE, NO_ANSWER, Record, now
from .senders import connect

_EVERY_MS = 1000
_PATIENCE_S = 15
_ADVERTISERS = 3
_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)", re.IGNORECASE)
_CLOSE = re.compile(rb"\r\nconnection: *close", re.IGNORECASE)


class Poller(Reader):
    """Most stay with the first of a few advertisers, so that their polls meet in one queue."""

    def __init__(self, record: Record, gateways: Gateways, number: int) -> None:
        super().__init__(record, gateways, f"poller{number}")
        draw = self._draw
        self._advertiser = draw.randrange(_ADVERTISERS) if draw.random() < 0.3 else 0
        self._with_cursor, self._stays = draw.random() < 0.6, draw.random() < 0.9
        self._minutes_back = draw.choice([0, 0, 2, None])
        """How far its range ends before the open minute does. With None it reads the oldest minutes."""

    async def repeat(self) -> None:
        while True:
            await _next_round()
            url = self._gateways.pick()
            try:
                async with asyncio.timeout(2):  # `wait_for` can swallow a cancellation.
                    reader, writer = await connect(urlsplit(url))
                with contextlib.closing(writer):
                    while True:
                        async with asyncio.timeout(_PATIENCE_S):
                            if not (await self._ask(url, reader, writer) and self._stays):
                                break
                        await _next_round()
            except (OSError, asyncio.IncompleteReadError):
                self._failed(NO_ANSWER, b"")

    def _range(self) -> tuple[int, int]:
        if self._minutes_back is None:
            return self._record.spans[0][0], self._record.spans[0][0] + 4 * MINUTE
        end = min(self._record.spans[-1][1], (int(now()) // MINUTE + 1 - self._minutes_back) * MINUTE)
        return end - 2 * MINUTE, end

    async def _ask(self, url: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> bool:
        """Now and then a poll of another advertiser follows before the answer. True if the connection stays."""
        (start, end), asked = self._range(), []
        for advertiser in [self._advertiser, *[_ADVERTISERS] * (self._draw.random() < 0.03)]:
            if asked:
                await asyncio.sleep(self._draw.uniform(0, 0.1))
            after = self._cursors.get(advertiser, 0) if self._with_cursor else None
            query = f"advertiser={self._record.advertisers[advertiser]}&from={start}&to={end}"
            query += "" if after is None else f"&after={after}"
            fields = f"Host: {urlsplit(url).netloc}\r\nAuthorization: Bearer {self._gateways.token}"
            asked.append((advertiser, after, now()))
            writer.write(f"GET /v1/counts?{query} HTTP/1.1\r\n{fields}\r\n\r\n".encode())
        for advertiser, after, sent in asked:
            head = await reader.readuntil(b"\r\n\r\n")
            if not head.startswith(b"HTTP/1.1 ") or not (length := _LENGTH.search(head)):
                self._record.troubles.append(("shape", f"a poll of {url} got {head[:300]!r}"))
                return False
            status, body = int(head[9:12]), await reader.readexactly(int(length[1]))
            if status == 200:
                self._keep(body, advertiser, gateway=url, after=after, sent=sent, done=now(), start=start, end=end)
            else:
                self._failed(status, body)
            if _CLOSE.search(head):
                return False
        return True


async def _next_round() -> None:
    await asyncio.sleep(-now() % _EVERY_MS / 1000)
