"""Dashboards that poll or stream through any gateway, and the auditor who downloads the raw log."""

import asyncio
import functools
import math
import random
from datetime import datetime
from typing import Any, Literal

import aiohttp
from msgspec import DecodeError, Raw, Struct, json

from .events import CAMPAIGNS, PROFILES, bulk, event_id
from .gateways import BROKEN, Gateways
from .record import DAY, MINUTE, Answer, Counts, Excerpt, Log, Record, Window, now, verdict_code


class _Tally(Struct):
    impressions: int
    clicks: int
    invalid_impressions: int
    invalid_clicks: int


class _Window(Struct):
    start: datetime
    end: datetime
    kind: Literal["provisional", "exact"]
    closed: bool
    version: int
    epoch: int
    campaigns: Raw
    cause: Literal["close", "amendment", "epoch"] | None = None
    through: int | None = None
    epochs: list[int] | None = None
    delta: bool = False
    other: _Tally | None = None


class _Answer(Struct):
    advertiser: str
    as_of: datetime
    stale: bool
    age_ms: float | None
    cursor: int
    exact_until: datetime
    windows: list[_Window]


class _Event(Struct, forbid_unknown_fields=True, gc=False):
    id: str
    type: str
    advertiser: str
    campaign: str
    time: int
    n: int
    user: str | None = None
    ip: str | None = None
    user_agent: str | None = None
    publisher: str | None = None
    server: str | None = None
    bulk: str | None = None


class _Line(Struct, gc=False):
    position: int
    event: _Event
    verdict: str | None = None
    rule: str | None = None


_LINES = json.Decoder(_Line)


def _ms(moment: datetime) -> int:
    return round(moment.timestamp() * 1000)


@functools.lru_cache(10_000)
def _counts(text: bytes) -> Counts:
    tallies = json.decode(text, type=dict[str, _Tally]).items()
    counts = {name: (t.impressions, t.clicks, t.invalid_impressions, t.invalid_clicks) for name, t in tallies}
    return {name: tally for name, tally in counts.items() if any(tally)}


def _window(w: _Window) -> Window:
    counts, exact = _counts(bytes(w.campaigns)), w.kind == "exact"
    labels = exact, w.closed, w.version, w.epoch
    other = (t.impressions, t.clicks, t.invalid_impressions, t.invalid_clicks) if (t := w.other) else None
    return Window(_ms(w.start), _ms(w.end), *labels, counts, w.cause, w.through, w.epochs, other)


def parse_window(text: bytes) -> Window:
    return _window(json.decode(text, type=_Window))


class Reader:
    """One user. It remembers a cursor for each advertiser."""

    def __init__(self, record: Record, gateways: Gateways, name: str) -> None:
        self._record, self._gateways, self._name = record, gateways, name
        self._draw = random.Random(f"{name} {record.seed}")
        self._tops = random.Random(f"tops {name} {record.seed}")
        self._cursors: dict[int, int] = {}
        self._held: dict[int, Counts] = {}
        """By minute, what its present stream has sent."""
        self.seen_exact = 0
        """The end of the latest window that it has been shown as exact."""

    def _keep(self, body: bytes, advertiser: int, **request: Any) -> Answer | None:
        try:
            got = json.decode(body, type=_Answer)
            windows = [_window(each) for each in got.windows]
        except DecodeError as error:
            self._record.troubles.append(("shape", f"{error}: {body[:300]!r}"))
            return None
        for sent, window in zip(got.windows, windows, strict=True) if request.get("streamed") else ():
            if sent.delta:
                window.counts = self._held.get(window.start, {}) | window.counts
                self._record.deltas += 1
            self._held[window.start] = window.counts
        if got.advertiser != self._record.advertisers[advertiser]:
            self._record.troubles.append(("shape", f"asked for advertiser {advertiser}, got {got.advertiser}"))
        answer = Answer(
            reader=self._name,
            advertiser=advertiser,
            as_of=_ms(got.as_of),
            stale=got.stale,
            age_ms=math.inf if got.age_ms is None else got.age_ms,
            cursor=got.cursor,
            exact_until=_ms(got.exact_until),
            windows=windows,
            **request,
        )
        self._record.answers.append(answer)
        self._cursors[advertiser] = got.cursor
        self.seen_exact = max([self.seen_exact, *(each.end for each in windows if each.exact)])
        return answer

    def _failed(self, status: int, body: bytes) -> None:
        self._record.failed_reads += 1
        if status > 0 and status not in (429, 503):
            self._record.troubles.append(("errors", f"a read got {status} {body[:300]!r}"))

    async def read(self, advertiser: int, start: int, end: int, *, cursor: bool = False, **more: Any) -> Answer | None:
        after = self._cursors.get(advertiser, 0) if cursor else None
        query = {"advertiser": self._record.advertisers[advertiser], "from": start, "to": end, **more}
        if after is not None:
            query["after"] = after
        reply = await self._gateways.request("GET", "/v1/counts", params=query, seconds=self._draw.choice([1, 1, 15]))
        if reply.status != 200:
            self._failed(reply.status, reply.body)
            return None
        more.pop("tz", None)
        times = {"sent": reply.sent, "done": reply.done, "start": start, "end": end}
        return self._keep(reply.body, advertiser, gateway=reply.gateway, after=after, **times, **more)

    async def insist(self, advertiser: int, start: int, end: int, **more: str) -> Answer:
        while (answer := await self.read(advertiser, start, end, cursor=False, **more)) is None:
            await asyncio.sleep(0.3)
        return answer

    async def poll(self, cursors: float, among: int | None = None) -> None:
        """`cursors` is the share of reads that pass one. Reading `among` few advertisers keeps those cached."""
        draw, record = self._draw, self._record
        while True:
            advertiser = draw.randrange(len(record.advertisers[:among]))
            for _ in range(draw.randint(1, 6)):
                start, end = record.spans[-1] if draw.random() < 0.8 else draw.choice(record.spans)
                end = min(end, int(now()) // MINUTE * MINUTE + 2 * MINUTE)
                views: list[dict[str, Any]] = [{}]
                if draw.random() < 0.2:
                    views += [self._other_view(), {}]
                elif self._tops.random() < 0.2:
                    views.append({"top": self._tops.randrange(len(CAMPAIGNS) + 2)})
                for view in views:
                    await self.read(advertiser, start, end, cursor=draw.random() < cursors, **view)
                await asyncio.sleep(draw.uniform(0.02, 0.2))

    def _other_view(self) -> dict[str, str]:
        if self._draw.random() < 0.25:
            return {"campaign": self._draw.choice(CAMPAIGNS)}
        step = self._draw.choice(["hour", "day", "month", "total"])
        return {"step": step, "tz": self._draw.choice(["UTC", "Asia/Kolkata", "America/New_York"])}

    async def stream(self, advertiser: int, delta: bool = False, top: bool = False) -> None:
        while True:
            url = self._gateways.pick()
            try:
                await self._stream_once(advertiser, url, delta, self._tops.randrange(6) if top else None)
            except BROKEN:
                self._gateways.rest(url)
            await asyncio.sleep(0.1)

    async def _stream_once(self, advertiser: int, url: str, delta: bool, top: int | None) -> None:
        start, after, sent = self._record.spans[-1][0], self._cursors.get(advertiser), now()
        query: dict[str, Any] = {"advertiser": self._record.advertisers[advertiser], "from": start}
        query |= {"delta": "true"} if delta else {}
        query |= {} if top is None else {"top": top}
        headers, self._held = {}, {}
        if after is not None and self._draw.random() < 0.5:
            headers["Last-Event-ID"] = str(after)
        elif after is not None:
            query["after"] = after
        leave = sent + self._draw.choice([3000, 15_000, 90_000])
        timeout = aiohttp.ClientTimeout(connect=2, sock_read=5)
        path = f"{url}/v1/counts/stream"
        async with self._gateways.session.get(path, params=query, headers=headers, timeout=timeout) as response:
            if response.status != 200:
                return self._failed(response.status, await response.read())
            async for line in response.content:
                if line.startswith(b"event: error"):
                    problem = await response.content.readline()
                    return self._failed(json.decode(problem[5:])["status"] if problem.endswith(b"\n") else 0, problem)
                if line.startswith(b"data:") and line.endswith(b"\n"):
                    times = {"sent": sent, "done": now(), "start": start, "end": 0}
                    self._keep(line[5:], advertiser, gateway=url, after=after, streamed=True, top=top, **times)
                    if now() > leave:
                        return None

    async def audit(self) -> None:
        """Reads minutes of the raw log and asks for audits, with a rest that grows with their size."""
        draw, record = self._draw, self._record
        while True:
            advertiser = draw.randrange(len(record.advertisers))
            first, last = record.spans[-1] if draw.random() < 0.8 else draw.choice(record.spans)
            start = draw.choice(range(first, min(last, int(now())), MINUTE)[-3:])
            log = await self.read_log(advertiser, start, start + MINUTE)
            if draw.random() < 0.3:
                body = {"advertiser": record.advertisers[advertiser], "from": first, "to": last}
                await self._gateways.call(record.calls, "POST", "/v1/audit", body)
            await asyncio.sleep(0.5 + (len(log.serials) / 20_000 if log else 0))

    async def read_log(self, advertiser: int, start: int, end: int) -> Log | None:
        sent = now()
        if (log := await self._fetch_log(advertiser, start, end, patience=10)) is not None:
            self._record.excerpts.append(Excerpt(advertiser, sent, start, end, log))
        return log

    async def download_log(self, advertiser: int) -> None:
        start, end = self._record.spans[0][0], self._record.spans[-1][1] + 2 * DAY
        while (log := await self._fetch_log(advertiser, start, end, patience=60)) is None:
            await asyncio.sleep(0.5)
        self._record.logs[advertiser] = log

    async def _fetch_log(self, advertiser: int, start: int, end: int, patience: float) -> Log | None:
        query: dict[str, Any] = {"advertiser": self._record.advertisers[advertiser], "from": start, "to": end}
        timeout = aiohttp.ClientTimeout(connect=2, sock_read=patience)
        url, log, rest = self._gateways.pick(), Log(sent=now()), b""
        try:
            async with self._gateways.session.get(f"{url}/v1/log", params=query, timeout=timeout) as response:
                if response.status == 200:
                    async for chunk in response.content.iter_any():
                        *lines, rest = (rest + chunk).split(b"\n")
                        self._match(log, advertiser, lines)
                    self._match(log, advertiser, [rest])
                    log.done = now()
                    return log
                self._failed(response.status, await response.read())
        except BROKEN:
            self._gateways.rest(url)
        return None

    def _match(self, log: Log, advertiser: int, lines: list[bytes]) -> None:
        """Keeps only a record's serial, after comparing every field with the event that was sent."""
        events, name = self._record.events, self._record.advertisers[advertiser]
        for text in filter(None, lines):
            try:
                line = _LINES.decode(text)
                n = line.event.n
                p, key, time = PROFILES[events.profile[n]], event_id(events.key[n]), events.time[n]
                sent = _Event(key, p.type, name, p.campaign, time, n, p.user, p.ip, p.user_agent, p.publisher, p.server)
                sent.bulk = bulk(self._record, n)
                same = line.event == sent and events.advertiser[n] == advertiser
            except (DecodeError, IndexError):
                same = False
            if same:
                log.positions.append(line.position)
                log.serials.append(n)
                log.verdicts.append(verdict_code(line.verdict, line.rule))
            elif len(log.foreign) < 20:
                log.foreign.append(text[:500].decode(errors="replace"))
