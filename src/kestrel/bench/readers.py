"""Dashboards: streams that stay open, and range queries on a schedule. Both watch for versions that fall."""

import asyncio
import random
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import datetime
from functools import partial
from itertools import cycle

import msgspec
import numpy as np

from kestrel.bench.api import Answer, Api, Declined, Window, decode_answer
from kestrel.bench.events import Zipf, advertiser_name
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Plan, sleep_until
from kestrel.bench.probes import ProbeBoard
from kestrel.bench.processes import say
from kestrel.bench.wire import Connection, Gateway, Moving
from kestrel.client.watchdog import STREAM_DOUBT_S, Watchdog
from kestrel.errors import Unavailable
from kestrel.hints import AVOID_COMMENT
from kestrel.limits import STALE_AFTER_MS
from kestrel.settings import DAY_MINUTES
from kestrel.times import format_minute

QUERIES = {"hour_by_minute": (60, "minute"), "day_by_hour": (DAY_MINUTES, "hour"), "90_days_by_day": (129_600, "day")}
_STALE_S = STALE_AFTER_MS / 1000
_FIRST_RETRY_S = 0.1
_QUERIES_IN_FLIGHT = 500
PATIENCE_S = 10.0
_ANSWERS_KEPT = 300

Seen = dict[tuple[str, str], tuple[int, str]]
"""A window's bounds to its version and kind."""


def check_order(seen: Seen, window: Window, advertiser: str, measures: Measures) -> None:
    version, kind = seen.get((window.start, window.end), (0, ""))
    if window.version < version or (kind == "exact" and window.kind != "exact"):
        measures.fail(f"{advertiser} {window.start} fell from {kind} {version} to {window.kind} {window.version}")


def _as_of(answer: Answer) -> float:
    return datetime.fromisoformat(answer.as_of).timestamp() if answer.as_of else 0.0


def check_age(answer: Answer, at: float, measures: Measures) -> None:
    if answer.stale or answer.as_of is None:
        measures.add("stale_answers")
    elif (age := at - _as_of(answer)) > _STALE_S:
        measures.add("silently_old")
        measures.peak("silently_old", age)


class ServerEvents(Connection):
    """Cuts a response into server-sent events."""

    def __init__(self, take: Callable[[bytes], None], gateway: Gateway) -> None:
        super().__init__(gateway)
        self.ended = asyncio.Event()
        self.watchdog: Watchdog | None = None
        self._take = take
        self._rest = b""

    def on_body(self, data: bytes) -> None:
        if self.watchdog:
            self.watchdog.heard()
            if data.startswith(AVOID_COMMENT):
                self.watchdog.doubt()
        *messages, self._rest = (self._rest + data).split(b"\n\n")
        for message in messages:
            fields, found, content = message.partition(b"data:")
            if found and b"event: error" not in fields:
                self._take(content.partition(b"\n")[0])

    def on_message_complete(self) -> None:
        self.transport.abort()

    def connection_lost(self, _: Exception | None) -> None:
        self.ended.set()


class Stream:
    """One dashboard. After a break, or if its gateway is slow or silent, it resumes from its cursor through another."""

    def __init__(self, plan: Plan, number: int, measures: Measures) -> None:
        self.probes = ProbeBoard(plan, number, measures)
        self._plan, self._number, self._measures = plan, number, measures
        self._advertiser = advertiser_name(self.probes.advertiser)
        self._seen: Seen = {}
        self._cursor: int | None = None
        self._heard = 0.0
        self._retry_s = _FIRST_RETRY_S
        minutes = range(int(plan.start - plan.load.lateness) // 60 - 1, plan.span.end)
        self._closings = {format_minute(m): plan.closing(m) for m in minutes if plan.measures(plan.closing(m))}

    @property
    def waiting(self) -> bool:
        return bool(self.probes.waiting or self._closings)

    async def run(self, gateways: list[Gateway]) -> None:
        moving = Moving(gateways, self._number)
        while True:
            connection, watchdog = await moving.connect(partial(ServerEvents, self.take))
            connection.watchdog = watchdog
            watchdog.expect(STREAM_DOUBT_S)
            try:
                await self._follow(connection)
            finally:
                watchdog.close()
                connection.transport.abort()
            self._measures.add("streams_moved" if moving.left else "streams_broken")
            self._retry_s = _FIRST_RETRY_S / 2 if moving.left else min(2 * self._retry_s, _STALE_S)
            await asyncio.sleep(self._retry_s * random.uniform(0.5, 1))

    async def _follow(self, connection: ServerEvents) -> None:
        after = "" if self._cursor is None else f"&after={self._cursor}"
        path = f"/v1/counts/stream?advertiser={self._advertiser}&advice=true{after}"
        connection.transport.write(connection.gateway.head("GET", path) + b"\r\n")
        self._heard = time.time() + _STALE_S
        while not connection.ended.is_set():
            patience = self._heard + _STALE_S - time.time()
            if patience <= 0:
                self._measures.add("streams_silent")
                return
            with suppress(TimeoutError):
                await asyncio.wait_for(connection.ended.wait(), patience)

    def take(self, message: bytes) -> None:
        now = self._heard = time.time()
        try:
            answer = decode_answer(message)
        except msgspec.DecodeError as error:
            self._measures.fail(f"a stream message is not an answer: {error}")
            return
        self._cursor, self._retry_s = answer.cursor, _FIRST_RETRY_S
        if self._plan.measures(now):
            self._measures.add("stream_messages")
            check_age(answer, now, self._measures)
        for window in answer.windows:
            check_order(self._seen, window, self._advertiser, self._measures)
            self._seen[window.start, window.end] = window.version, window.kind
            if window.kind == "exact" and window.start in self._closings:
                self._measures.histogram("closed_to_exact").add(now - self._closings.pop(window.start))
        if self.probes.waiting:
            self.probes.see(answer.windows, _as_of(answer), now)

    def finish(self) -> None:
        self.probes.finish()
        for closing in self._closings.values():
            self._measures.histogram("closed_to_exact").add(self._plan.deadline - closing)
            self._measures.add("closings_missing")


class Queries:
    """Open loop, like the events: a query is timed from when it was due. Busy advertisers are asked about most."""

    def __init__(self, plan: Plan, api: Api, measures: Measures) -> None:
        self._plan, self._api, self._measures = plan, api, measures
        self._previous: dict[tuple[str, str], Seen] = {}
        self._in_flight = 0

    async def run(self, rate: float, rng: np.random.Generator) -> None:
        plan = self._plan
        count = round(rate * (plan.end - plan.begin))
        advertisers = Zipf(plan.load.shape.advertisers, plan.load.shape.zipf).draw(rng, count).tolist()
        moments = np.sort(rng.uniform(plan.begin, plan.end, count)).tolist()
        async with asyncio.TaskGroup() as tasks:
            for due, advertiser, kind in zip(moments, advertisers, cycle(QUERIES)):
                await sleep_until(due)
                tasks.create_task(self._time(due, advertiser, kind))

    async def _time(self, due: float, advertiser: int, kind: str) -> None:
        answered = self._in_flight < _QUERIES_IN_FLIGHT and await self._ask(due, advertiser_name(advertiser), kind)
        if self._plan.measures(due):
            waited = max(time.time() - due, 0 if answered else PATIENCE_S)
            self._measures.histogram(f"read_{kind}").add(waited)
            if self._plan.load.floods and advertiser not in self._plan.flooded(due):
                self._measures.histogram(self._plan.series("others_read", due)).add(waited)
            self._measures.add("reads_failed", not answered)

    async def _ask(self, due: float, advertiser: str, kind: str) -> bool:
        minutes, step = QUERIES[kind]
        end = int(due) // 60 + 1
        # Only an answer that had arrived before this query left is bound to be older.
        earlier = self._previous.get((advertiser, kind), {})
        self._in_flight += 1
        try:
            answer = await self._api.counts(advertiser, end - minutes, end, step, PATIENCE_S)
        except (Unavailable, Declined) as error:
            if not self._measures.sums.get("reads_failed") and self._plan.measures(due):
                say(f"a query failed: {error}")
            return False
        finally:
            self._in_flight -= 1
        if self._plan.measures(due):
            check_age(answer, time.time(), self._measures)
        for window in answer.windows:
            check_order(earlier, window, advertiser, self._measures)
        self._previous.pop((advertiser, kind), None)
        self._previous[advertiser, kind] = {(w.start, w.end): (w.version, w.kind) for w in answer.windows}
        if len(self._previous) > _ANSWERS_KEPT:
            del self._previous[next(iter(self._previous))]
        return True
