"""Busy dashboards: each has its own connection and token, and polls the last full minutes on a fixed schedule."""

import asyncio
import gc
import gzip
import math
import random
import time
from collections import deque
from collections.abc import Callable
from functools import lru_cache, partial
from itertools import count

import msgspec
import numpy as np

from kestrel.bench.api import Answer, Api, Counts, Window, decode_answer, decode_campaigns
from kestrel.bench.events import Zipf, advertiser_name
from kestrel.bench.lane import connect_s, note_cpu
from kestrel.bench.ledger import Ledger
from kestrel.bench.markers import marker_tag
from kestrel.bench.measures import Histogram, Measures
from kestrel.bench.plan import Access, Lane, Plan, sleep_until
from kestrel.bench.readers import PATIENCE_S, check_age
from kestrel.bench.wire import Exchanges, Gateway, connect_any
from kestrel.times import format_minute

_SAMPLES = 300
"""Answers in each process whose counts are compared with a later reading."""


@lru_cache(maxsize=8)
def _starts(first: int, end: int) -> list[str]:
    return [format_minute(minute) for minute in range(first, end)]


def _events(counts: Counts) -> tuple[int, int]:
    """No epoch changes these."""
    return counts.impressions + counts.invalid_impressions, counts.clicks + counts.invalid_clicks


def disagreement(earlier: Window, later: Window) -> str | None:
    """Why two readings of one window can't both be right."""
    before, after = decode_campaigns(earlier.campaigns), decode_campaigns(later.campaigns)
    if earlier.version == later.version and before != after:
        return "one version had two sets of counts"
    if earlier.closed and later.cause == "close" and before != after:
        return "its closed counts differ from its first exact ones"
    for name, counts in before.items():
        if name not in after or any(a > b for a, b in zip(_events(counts), _events(after[name]), strict=True)):
            return f"{name} lost events"
    return None


class Polls:
    """What one process's dashboards share."""

    def __init__(self, plan: Plan, rate: float) -> None:
        self.plan, self.measures = plan, Measures()
        self.samples: list[tuple[int, int, Answer]] = []
        self._sampled = _SAMPLES / max(1.0, rate * plan.load.duration)

    def minutes(self, due: float) -> tuple[int, int]:
        return int(due) // 60 - self.plan.load.polled_minutes, int(due) // 60

    def answered(self, advertiser: int, due: float, answer: Answer) -> None:
        if self.plan.measures(due):
            now = time.time()
            self._second(due).add(now - due)
            self.measures.add("polls_answered")
            check_age(answer, now, self.measures)
            if random.random() < self._sampled:
                self.samples.append((advertiser, self.minutes(due)[0], answer))

    def failed(self, due: float, how: str) -> None:
        if self.plan.measures(due):
            self._second(due).add(max(time.time() - due, PATIENCE_S))
            self.measures.add(f"polls_{how}")

    def _second(self, due: float) -> Histogram:
        return self.measures.histogram(f"poll@{int(due - self.plan.start)}")

    async def check_samples(self, api: Api) -> None:
        shape, ending = self.plan.load.shape, f"-{marker_tag(self.plan.seed)}"
        for advertiser, first, answer in self.samples:
            name = advertiser_name(advertiser)
            later = await api.counts(name, first, first + len(answer.windows), "minute")
            for minute, polled, fetched in zip(count(first), answer.windows, later.windows):
                markers = [c for each, c in decode_campaigns(polled.campaigns).items() if each.endswith(ending)]
                sent = len(range(advertiser, shape.campaigns, shape.advertisers))
                if minute < int(self.plan.begin) // 60 - 1 and markers != [Counts(1, 0, 0, 0)] * sent:
                    self.measures.fail(f"a poll of {name} {polled.start}: the counts differ from what was sent")
                if cause := disagreement(polled, fetched):
                    self.measures.fail(f"a poll of {name} {polled.start}: {cause}")
                self.measures.add("polled_windows_checked")


class Revalidating(Exchanges):
    """Takes gzip and sends the last answer's tag. A 304 reaches `take` as that answer, with its new time and cursor."""

    def __init__(self, take: Callable[[int, bytes], None], gateway: Gateway) -> None:
        super().__init__(self._complete, gateway)
        self._take_whole = take
        self._headers: dict[bytes, bytes] = {}
        self._condition = self._body = b""

    def get(self, path: str) -> None:
        self.send(self.gateway.head("GET", path) + b"Accept-Encoding: gzip\r\n" + self._condition + b"\r\n")

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.lower()] = value

    def _complete(self, status: int, body: bytes) -> None:
        headers, self._headers = self._headers, {}
        if b"content-encoding" in headers:
            body = gzip.decompress(body)
        if status == 304:
            as_of, cursor = headers[b"kestrel-as-of"].decode(), int(headers[b"kestrel-cursor"])
            status, body = 200, msgspec.json.encode(Answer(as_of, False, cursor, decode_answer(self._body).windows))
        elif status == 200 and b"etag" in headers:
            self._condition, self._body = b"If-None-Match: %b\r\n" % headers[b"etag"], body
        self._take_whole(status, body)


class Dashboard:
    """A poll that is due while another is under way waits, and the wait counts. One that fails is not repeated."""

    def __init__(self, polls: Polls, number: int, advertiser: int, gateways: list[Gateway]) -> None:
        self._polls, self._number, self._advertiser, self._gateways = polls, number, advertiser, gateways
        self._path = f"/v1/counts?advertiser={advertiser_name(advertiser)}"
        self._cursor = 0
        self._seen: dict[str, Window] = {}
        self._connection: Exchanges | None = None
        self._asked: float | None = None
        self.waiting: deque[float] = deque()

    @property
    def busy(self) -> bool:
        return self._asked is not None or bool(self.waiting)

    async def run(self) -> None:
        kind = Revalidating if self._polls.plan.load.revalidate else Exchanges
        for home in count(self._number):
            connection = await connect_any(self._gateways, home, partial(kind, self._take))
            self._connection = connection
            self._ask()
            try:
                await connection.lost
            finally:
                connection.transport.abort()
                self._connection = None
                self._fail("failed")

    def poll(self, due: float) -> None:
        if self._connection and self._asked is not None and due - self._asked > PATIENCE_S:
            self._connection.transport.abort()
        while self.waiting and due - self.waiting[0] > PATIENCE_S:
            self._polls.failed(self.waiting.popleft(), "failed")
        self.waiting.append(due)
        self._ask()

    def _ask(self) -> None:
        if self._connection and self._asked is None and self.waiting and not self._connection.transport.is_closing():
            self._asked = self.waiting.popleft()
            first, end = self._polls.minutes(self._asked)
            after = f"&after={self._cursor}" if self._number % 2 else ""
            self._connection.get(f"{self._path}&from={first * 60_000}&to={end * 60_000}{after}")

    def _fail(self, how: str) -> None:
        if self._asked is not None:
            self._polls.failed(self._asked, how)
            self._asked = None

    def _take(self, status: int, body: bytes) -> None:
        if status == 200 and self._asked is not None:
            try:
                self._check(self._asked, decode_answer(body))
            except msgspec.DecodeError as error:
                self._polls.measures.fail(f"a poll's answer is not one: {error}")
            self._asked = None
        elif status not in (429, 503):
            self._polls.measures.fail(f"{self._path} answered {status}: {body[:300].decode(errors='replace')}")
        self._fail("refused" if status == 429 else "failed")
        self._ask()

    def _check(self, due: float, answer: Answer) -> None:
        fail, seen = self._polls.measures.fail, {window.start: window for window in answer.windows}
        if list(seen) != _starts(*self._polls.minutes(due)) or answer.cursor < self._cursor:
            fail(f"{self._path} gave other windows than those asked for, or a lower cursor")
            return
        for start, window in seen.items():
            old = self._seen.get(start, window)
            if window.version < old.version or (old.kind == "exact" != window.kind):
                fail(f"{self._path} {start} fell from {old.kind} {old.version} to {window.kind} {window.version}")
            elif window.version == old.version and window.campaigns != old.campaigns and disagreement(old, window):
                fail(f"{self._path} {start} had two sets of counts at version {window.version}")
        self._seen, self._cursor = seen, answer.cursor
        self._polls.answered(self._advertiser, due, answer)


async def _open(polls: Polls, lane: Lane, access: Access, api: Api) -> list[Dashboard]:
    load = polls.plan.load
    advertisers = np.arange(load.dashboards) % load.shape.advertisers
    if load.polling == "skewed":
        rng = np.random.default_rng([polls.plan.seed, 2])
        advertisers = Zipf(load.shape.advertisers, load.shape.zipf).draw(rng, load.dashboards)
    mine = {number: int(advertisers[number]) for number in lane.share(load.dashboards)}
    tokens = await asyncio.gather(*(api.token(advertiser_name(advertiser)) for advertiser in mine.values()))
    return [
        Dashboard(polls, number, advertiser, [Gateway(url, token) for url in access.gateways])
        for (number, advertiser), token in zip(mine.items(), tokens, strict=True)
    ]


async def _keep_schedule(plan: Plan, dashboards: list[Dashboard], lane: Lane, measures: Measures) -> None:
    period, lag = plan.load.dashboards / plan.load.polls, measures.histogram("generator_lag")
    in_step = plan.load.polling == "in-step"
    offsets = np.sort(np.random.default_rng([plan.seed, lane.number, 3]).uniform(0, period, len(dashboards))).tolist()
    for turn in range(math.ceil((plan.end - plan.begin) / period)):
        for dashboard, offset in zip(dashboards, offsets, strict=True):
            due = plan.begin + turn * period + (0 if in_step else offset)
            if due > time.time():
                await sleep_until(due)
            if plan.measures(due) and not in_step:
                lag.add(time.time() - due)
            dashboard.poll(due)
        await asyncio.sleep(0)


async def poll_lane(plan: Plan, lane: Lane, access: Access) -> tuple[Measures, list[Ledger]]:
    polls = Polls(plan, plan.load.polls / lane.total)
    async with Api(access, lane.number) as api:
        dashboards = await _open(polls, lane, access, api)
        await sleep_until(plan.begin - connect_s(plan.load, access))
        async with asyncio.TaskGroup() as tasks:
            running = [tasks.create_task(note_cpu(plan, polls.measures))]
            for number, dashboard in enumerate(dashboards, 1):
                running.append(tasks.create_task(dashboard.run()))
                await sleep_until(plan.begin - connect_s(plan.load, access) * (1 - number / len(dashboards)))
            gc.freeze()
            gc.set_threshold(20_000, 20, 1000)
            await _keep_schedule(plan, dashboards, lane, polls.measures)
            await sleep_until(plan.end)
            while time.time() < plan.end + PATIENCE_S and any(dashboard.busy for dashboard in dashboards):
                await asyncio.sleep(0.05)
            for task in running:
                task.cancel()
        for due in (due for dashboard in dashboards for due in dashboard.waiting):
            polls.failed(due, "failed")
        await polls.check_samples(api)
    return polls.measures, []
