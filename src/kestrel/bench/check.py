"""Fetches every served count of a lane's advertisers into ledgers."""

import asyncio
from collections.abc import Iterator

import numpy as np
from msgspec.structs import astuple

from kestrel.bench.api import Api, Window, decode_campaigns
from kestrel.bench.events import advertiser_name, campaign_number
from kestrel.bench.ledger import UNKNOWN_RULES, Ledger, Span
from kestrel.bench.measures import Measures
from kestrel.bench.plan import Access, Lane
from kestrel.bench.rules import identify
from kestrel.times import format_minute

_IN_FLIGHT = 8
_WINDOWS_AT_ONCE = 1440


class _Fetcher:
    def __init__(self, api: Api, measures: Measures) -> None:
        self._api, self._measures = api, measures
        self._rule_sets: dict[int, int] = {}

    async def _rule_set(self, window: Window) -> int:
        epochs = window.epochs or (window.epoch,)
        for epoch in epochs:
            if epoch not in self._rule_sets:
                rules = {} if epoch == 1 else (await self._api.json("GET", f"/v1/epochs/{epoch}"))["rules"]
                index = identify(rules)
                self._rule_sets[epoch] = UNKNOWN_RULES if index is None else index
        named = {self._rule_sets[epoch] for epoch in epochs}
        return named.pop() if len(named) == 1 else UNKNOWN_RULES

    async def work(self, jobs: Iterator[tuple[int, Ledger]]) -> None:
        for advertiser, ledger in jobs:
            span = ledger.span
            for first in range(0, span.slots, _WINDOWS_AT_ONCE):
                await self._fetch(advertiser, ledger, range(first, min(first + _WINDOWS_AT_ONCE, span.slots)))

    async def _fetch(self, advertiser: int, ledger: Ledger, slots: range) -> None:
        span, name = ledger.span, advertiser_name(advertiser)
        end = min(span.end, span.start_of(slots.stop))
        answer = await self._api.counts(name, span.start_of(slots.start), end, span.step)
        if [window.start for window in answer.windows] != [format_minute(span.start_of(slot)) for slot in slots]:
            self._measures.fail(f"the answer for {name} does not list exactly the windows asked for")
            return
        rows = []
        for slot, window in zip(slots, answer.windows, strict=True):
            if campaigns := decode_campaigns(window.campaigns):
                rule_set = await self._rule_set(window)
                rows += [
                    (slot, rule_set, number, *astuple(counts))
                    for campaign, counts in campaigns.items()
                    if (number := campaign_number(campaign, span.tag)) is not None
                ]
        if rows:
            table = np.array(rows, np.int64)
            ledger.add_served(advertiser, table)
            self._measures.add("rows_checked", len(rows))
            self._measures.add("events_checked", int(table[:, 3:].sum()))


async def fetch_lane(spans: list[Span], advertisers: int, lane: Lane, access: Access) -> tuple[Measures, list[Ledger]]:
    measures = Measures()
    ledgers = [Ledger.blank(span, advertisers) for span in spans]
    jobs = ((advertiser, ledger) for advertiser in lane.share(advertisers) for ledger in ledgers)
    async with Api(access, lane.number) as api, asyncio.TaskGroup() as tasks:
        fetcher = _Fetcher(api, measures)
        for _ in range(_IN_FLIGHT):
            tasks.create_task(fetcher.work(jobs))
    return measures, ledgers
