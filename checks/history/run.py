"""One run: load and faults, then a quiet end in which the cluster must finish everything."""

import asyncio
import contextlib
import random
import re
import secrets
from collections import Counter
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

import msgspec

from .analysts import Analysts
from .crowd import hold_streams
from .events import plan_spans
from .feeds import Pacer, Warehouse
from .gateways import Gateways
from .measures import Measures
from .network import NetworkReader
from .operators import Operators
from .pollers import Poller
from .readers import Reader
from .record import MINUTE, Flood, Record, Settings, clock, now
from .senders import Senders

FINAL = "final"
"""The reader whose answers are the last word."""
Injector = Callable[[Record, Gateways, Operators, Senders], Awaitable[None]]


@dataclass
class Plan:
    seed: int
    duration: float
    rate: int
    requests: int
    advertisers: int | None
    readers: int
    settle: float
    clock_error: float
    may_wait: bool
    trap: bool
    """Whether the nodes have the custom rule of `trap.py`, which every epoch then names."""
    python: str
    crowd: int
    pollers: int
    senders: int | None
    bulky: bool
    plain: bool


def say(text: str) -> None:
    print(clock(now())[6:], text, flush=True)


async def run(urls: list[str], token: str, plan: Plan, inject: Injector | None) -> Record:
    # A connection that only ever reads counts stays with its serving process. The others move back and forth.
    gateways, dashboards = Gateways(urls, token), Gateways(urls, token)
    async with gateways.session, dashboards.session:
        record = _begin(await _settings(gateways), plan)
        operators = Operators(record, gateways, plan.trap)
        operators.has_level_7 = (await gateways.insist([], "GET", "/v1/status")).reply.get("level", 0) >= 7
        measures = Measures(record, gateways, operators)
        if not plan.plain:
            await _declare(measures, record, plan)
        say(f"seed {plan.seed}: {plan.rate:,} events/s for {plan.duration:g} s, {len(record.advertisers)} advertisers")
        senders = Senders(record, gateways, plan.rate, plan.requests, plan.senders)
        analysts = Analysts(record, gateways, plan.python)
        feeds: list[Warehouse | Pacer] = [Warehouse(record, gateways, step) for step in ("minute", "hour", "day")]
        feeds.append(Pacer(record, gateways))
        async with asyncio.TaskGroup() as group:
            watchers = [group.create_task(senders.follow_receipts()) for _ in range(2)]
            if plan.senders is None:
                watchers.append(group.create_task(senders.stay_connected()))
            watchers.append(group.create_task(Reader(record, gateways, "auditor").audit()))
            watchers += [group.create_task(each) for each in (analysts.break_down(), analysts.gather_evidence())]
            watchers += [group.create_task(each.follow()) for each in feeds]
            watchers.append(group.create_task(hold_streams(gateways, plan.crowd)))
            watchers += [group.create_task(Poller(record, dashboards, n).repeat()) for n in range(plan.pollers)]
            for n in range(2):
                watchers.append(group.create_task(NetworkReader(record, gateways, f"network poll{n}").poll(n * 0.8)))
                watchers.append(group.create_task(NetworkReader(record, dashboards, f"network stream{n}").stream()))
            for n in range(plan.readers):
                ranking = Reader(record, dashboards, f"top{n}")
                watchers.append(group.create_task(ranking.stream(-n % len(record.advertisers), n % 2 == 1, top=True)))
                polling, streaming = Reader(record, gateways, f"poll{n}"), Reader(record, gateways, f"stream{n}")
                watchers.append(group.create_task(polling.poll(cursors=n % 3 / 2)))
                watchers.append(group.create_task(streaming.stream(n % len(record.advertisers))))
                polling, streaming = Reader(record, dashboards, f"kept{n}"), Reader(record, dashboards, f"delta{n}")
                watchers.append(group.create_task(polling.poll(cursors=n % 3 / 2, among=3)))
                watchers.append(group.create_task(streaming.stream(n // 2 % len(record.advertisers), delta=True)))
            work = [group.create_task(operators.run_invoices(each)) for each in operators.billed]
            watchers.append(group.create_task(measures.work()))
            work.append(group.create_task(_run_epochs(measures, operators)))
            await asyncio.gather(senders.run(), *([inject(record, gateways, operators, senders)] if inject else []))
            say("the load has ended; waiting for windows, epochs and receipts")
            ending = _Ending(record, gateways, senders, operators, analysts, plan.settle)
            await ending.settle(work)
            for task in watchers:
                task.cancel()
        say("reading final counts, invoices and logs")
        await ending.collect(feeds, measures)
    return record


async def _declare(measures: Measures, record: Record, plan: Plan) -> None:
    """The run's time begins anew afterwards."""
    try:
        await asyncio.wait_for(measures.declare(), plan.settle)
    except TimeoutError:
        raise ConnectionError(f"the cluster did not take the sums and views within {plan.settle:g} s") from None
    record.began = now()
    record.ended = record.began + plan.duration * 1000
    record.spans = plan_spans(record.settings, record.began, record.ended)


async def _run_epochs(measures: Measures, operators: Operators) -> None:
    await measures.replay()
    await operators.run_epochs()


async def _settings(gateways: Gateways) -> Settings:
    deadline = now() + MINUTE
    while True:
        reply = await gateways.request("GET", "/v1/status", seconds=5)
        if reply.status == 200 and reply.json()["settings"]:
            return msgspec.convert(reply.json()["settings"], Settings)
        if reply.status in (401, 403) or now() > deadline:
            raise ConnectionError(f"no status from {reply.gateway}: {reply.status} {reply.body[:300].decode()}")
        await asyncio.sleep(0.2)


def _begin(settings: Settings, plan: Plan) -> Record:
    tag, began = secrets.token_hex(3), now()
    names = [f"check-{tag}-{n}" for n in range(plan.advertisers or max(24, 4 * settings.partitions))]
    ended = began + plan.duration * 1000
    spans = plan_spans(settings, began, ended)
    return Record(plan.seed, settings, names, spans, began, ended, plan.clock_error, plan.may_wait, plan.bulky)


class _Ending:
    def __init__(
        self,
        record: Record,
        gateways: Gateways,
        senders: Senders,
        operators: Operators,
        analysts: Analysts,
        patience: float,
    ) -> None:
        self._record, self._gateways, self._senders, self._operators = record, gateways, senders, operators
        self._analysts, self._patience = analysts, patience
        self._ready: list[int] = []

    async def _within(self, seconds: float, what: str, work: Awaitable[object]) -> None:
        try:
            await asyncio.wait_for(work, seconds)
        except TimeoutError:
            self._record.unfinished.append(what)

    async def settle(self, work: list[asyncio.Task[None]]) -> None:
        record, settings = self._record, self._record.settings
        closed = record.spans[-1][1] + settings.lateness_ms + settings.ahead_ms
        seconds = max(0, closed - now()) / 1000 + self._patience
        drained = asyncio.ensure_future(self._senders.drain())
        await asyncio.gather(
            self._within(seconds, "events were still being refused", drained),
            self._within(seconds + 60, "an epoch or an invoice did not finish", self._finish_work(work)),
            *(
                self._within(seconds, f"{name} did not become exact", self._await_exact(n, drained))
                for n, name in enumerate(record.advertisers)
            ),
        )

    async def _finish_work(self, work: list[asyncio.Task[None]]) -> None:
        await asyncio.gather(*work)
        await self._operators.finish_epochs()

    async def _await_exact(self, advertiser: int, drained: asyncio.Future[None]) -> None:
        record = self._record
        end, reader = record.spans[-1][1], Reader(record, self._gateways, "waiting")
        await asyncio.sleep(max(0, end + record.settings.lateness_ms - now()) / 1000 + random.random())
        await asyncio.wait([drained], timeout=self._patience / 2)
        await self._senders.fence(advertiser)
        while (await reader.insist(advertiser, end - MINUTE, end)).exact_until < end:
            await asyncio.sleep(1)
        self._ready.append(advertiser)

    async def collect(self, feeds: list[Warehouse | Pacer], measures: Measures) -> None:
        record, slots = self._record, asyncio.Semaphore(6)
        seconds = self._patience + len(record.events.key) / 50_000

        async def one(what: str, work: Callable[[], Awaitable[object]]) -> None:
            async with slots:
                await self._within(seconds, what, work())

        if not record.unfinished:
            await self._within(seconds, "a receipt was never saved", self._ask_receipts())
        await asyncio.gather(*(one(f"no final read of {record.advertisers[n]}", self._reading(n)) for n in self._ready))
        for n, what in self._analysts.awaited.items():
            say(f"{record.advertisers[n]} still waited for {what}")
        if not record.unfinished:
            await asyncio.gather(*(one("a feed did not catch up", each.catch_up) for each in feeds))
            await asyncio.gather(*(one("a flood was not counted", self._counting(each)) for each in record.floods))
            await self._within(seconds, "no final read of the sums and views", measures.collect())
        await self._within(30, "epochs could not be listed", self._operators.list_epochs())
        await self._read_alarms()

    async def _ask_receipts(self) -> None:
        receipts = self._senders.receipts
        for receipt in receipts[:: 1 + len(receipts) // 200]:
            await self._senders.await_saved(receipt)

    def _reading(self, advertiser: int) -> Callable[[], Awaitable[None]]:
        async def read() -> None:
            record, reader = self._record, Reader(self._record, self._gateways, FINAL)
            if advertiser in self._operators.billed:
                await self._operators.close_books(advertiser)
            for start, end in record.spans:
                await reader.insist(advertiser, start, end)
            for step in ("day", "total"):
                await reader.insist(advertiser, record.spans[0][0], record.spans[-1][1], step=step)
            await self._analysts.last_look(advertiser)
            await reader.download_log(advertiser)

        return read

    def _counting(self, flood: Flood) -> Callable[[], Awaitable[None]]:
        async def count() -> None:
            counted: Counter[int] = Counter()
            minute = int(flood.began) // MINUTE * MINUTE
            for name in flood.advertisers:
                query = {"advertiser": name, "from": minute, "to": minute + 5 * MINUTE, "step": "total"}
                while (reply := await self._gateways.request("GET", "/v1/counts", params=query)).status != 200:
                    await asyncio.sleep(0.5)
                for campaign, tally in reply.json()["windows"][0]["campaigns"].items():
                    counted[int(campaign)] += sum(count for kind, count in tally.items() if kind != "types")
            flood.counted = dict(counted)

        return count

    async def _read_alarms(self) -> None:
        urls = random.sample(self._gateways.urls, min(200, len(self._gateways.urls)))
        replies = await asyncio.gather(*(self._gateways.request("GET", "/metrics", url=url) for url in urls))
        for reply in replies:
            for value in re.findall(rb"^kestrel_path_differences_total\S* (\S+)", reply.body, re.MULTILINE):
                if float(value):
                    self._record.troubles.append(("paths agree", f"{reply.gateway} counts {float(value):g} alarms"))
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(self._gateways.insist(self._record.calls, "GET", "/v1/status"), 10)
