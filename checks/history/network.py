"""Readers of the whole network's counts, which poll or stream through any gateway."""

import asyncio
import math
import random
from datetime import datetime
from typing import Any, Literal

import aiohttp
from msgspec import DecodeError, Struct, json

from .gateways import BROKEN, Gateways
from .record import MINUTE, Answer, Record, Window, now

EVERYONE = -1
"""The `advertiser` of their answers. A window's `counts` are by advertiser."""
ALL_LISTED = 10_000


class _Tally(Struct):
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int

    def counts(self) -> tuple[int, int, int, int]:
        return self.impressions, self.clicks, self.invalid_impressions, self.invalid_clicks


class _Window(Struct):
    start: datetime
    end: datetime
    kind: Literal["provisional", "exact"]
    closed: bool
    version: str
    epoch: int
    epochs: list[int]
    advertisers: dict[str, _Tally]
    other: _Tally
    cause: None = None
    through: None = None


class _Answer(Struct):
    as_of: datetime
    stale: bool
    age_ms: float | None
    cursor: str
    exact_until: datetime
    windows: list[_Window]


def _ms(moment: datetime) -> int:
    return round(moment.timestamp() * 1000)


def _window(w: _Window) -> Window:
    counts = {name: tally.counts() for name, tally in w.advertisers.items()}
    labels = w.kind == "exact", w.closed, int(w.version), w.epoch
    return Window(_ms(w.start), _ms(w.end), *labels, counts, None, None, w.epochs, w.other.counts())


class NetworkReader:
    """Until an upgrade is finished it is refused, and just goes on asking."""

    def __init__(self, record: Record, gateways: Gateways, name: str) -> None:
        self._record, self._gateways, self._name = record, gateways, name
        self._draw, self._cursor = random.Random(f"{name} {record.seed}"), "0"

    def _keep(self, body: bytes, **request: Any) -> None:
        try:
            got = json.decode(body, type=_Answer)
            windows = [*map(_window, got.windows)]
        except (DecodeError, ValueError) as error:
            return self._record.troubles.append(("shape", f"{error}: {body[:300]!r}"))
        ages = {"as_of": _ms(got.as_of), "stale": got.stale, "age_ms": math.inf if got.age_ms is None else got.age_ms}
        state: dict[str, Any] = {"cursor": 0, "exact_until": _ms(got.exact_until), "windows": windows, **ages}
        self._record.network.append(Answer(self._name, EVERYONE, **state, **request))
        self._cursor = got.cursor

    def _failed(self, status: int, body: bytes) -> None:
        self._record.failed_reads += 1
        if status > 0 and status not in (429, 503) and b"needs level" not in body and b"'all' is unknown" not in body:
            self._record.troubles.append(("errors", f"a read of the network got {status} {body[:300]!r}"))

    async def read(self, start: int, end: int, top: int, has_cursor: bool = False) -> bool:
        query = {"all": "true", "from": start, "to": end, "top": top} | ({"after": self._cursor} if has_cursor else {})
        reply = await self._gateways.request("GET", "/v1/counts", params=query, seconds=self._draw.choice([1, 15]))
        if reply.status == 200:
            times = {"sent": reply.sent, "done": reply.done, "start": start, "end": end}
            self._keep(reply.body, gateway=reply.gateway, after=0 if has_cursor else None, top=top, **times)
        else:
            self._failed(reply.status, reply.body)
        return reply.status == 200

    def _top(self) -> int:
        return self._draw.choice([0, 3, ALL_LISTED, ALL_LISTED])

    async def poll(self, cursors: float) -> None:
        draw, spans = self._draw, self._record.spans
        while True:
            start, end = spans[-1] if draw.random() < 0.8 else draw.choice(spans)
            await self.read(
                start, min(end, int(now()) // MINUTE * MINUTE + 2 * MINUTE), self._top(), draw.random() < cursors
            )
            await asyncio.sleep(draw.uniform(0.1, 0.5))

    async def stream(self) -> None:
        while True:
            try:
                await self._stream_once(url := self._gateways.pick())
            except BROKEN:
                self._gateways.rest(url)
            await asyncio.sleep(0.3)

    async def _stream_once(self, url: str) -> None:
        start, top, sent = self._record.spans[-1][0], self._top(), now()
        query: dict[str, Any] = {"all": "true", "from": start, "top": top}
        headers = {"Last-Event-ID": self._cursor} if self._draw.random() < 0.8 else {}
        leave, timeout = sent + self._draw.choice([3000, 15_000, 90_000]), aiohttp.ClientTimeout(connect=2, sock_read=8)
        path, after = f"{url}/v1/counts/stream", 0 if headers else None
        async with self._gateways.session.get(path, params=query, headers=headers, timeout=timeout) as response:
            if response.status != 200:
                return self._failed(response.status, await response.read())
            async for line in response.content:
                if line.startswith(b"event: error"):
                    problem = await response.content.readline()
                    return self._failed(json.decode(problem[5:])["status"] if problem.endswith(b"\n") else 0, problem)
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    times = {"sent": sent, "done": now(), "start": start, "end": 0}
                    self._keep(line[5:], gateway=url, after=after, streamed=True, top=top, **times)
                    if now() > leave:
                        return None
