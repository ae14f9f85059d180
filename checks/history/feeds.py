"""The warehouse, which keeps tables from `/v1/changes`, and the pacer, which follows `/v1/spend`."""

import asyncio
import random
from datetime import datetime
from typing import Any

from msgspec import DecodeError, Raw, Struct, json

from .gateways import Gateways, Reply
from .readers import parse_window
from .record import DAY, Page, Record, Spend, Spent


class _Line(Struct):
    advertiser: str | None = None
    cursor: str | None = None
    more: bool = False
    unavailable: list[Any] = []


class _Account(Struct):
    advertiser: str
    as_of: datetime
    stale: bool
    campaigns: Raw


class _Spending(Struct):
    cursor: str
    advertisers: list[_Account]
    unknown: list[str]
    unavailable_partitions: list[int]
    as_of: datetime | None
    stale: bool


def _is_answer(record: Record, path: str, reply: Reply) -> bool:
    if reply.status > 0 and reply.status not in (200, 429, 503):
        record.troubles.append(("errors", f"{path} got {reply.status} {reply.body[:300]!r}"))
    return reply.status == 200


class Warehouse:
    """Now and then it loses a page, and asks again with the cursor before."""

    def __init__(self, record: Record, gateways: Gateways, step: str) -> None:
        self._record, self._gateways, self._step = record, gateways, step
        self._draw = random.Random(f"warehouse {step} {record.seed}")
        self._numbers = {name: n for n, name in enumerate(record.advertisers)}
        self._place: dict[str, Any] = {"from": record.spans[0][0] // DAY * DAY}

    async def follow(self) -> None:
        while True:
            await self._fetch()
            await asyncio.sleep(self._draw.choice([0.3, 1, 1, 8]))

    async def catch_up(self) -> None:
        """The caller sets the deadline."""
        while not ((page := await self._fetch()) and page.complete):
            await asyncio.sleep(0.3)
        page.last = True

    async def _fetch(self) -> Page | None:
        query = {"step": self._step, **self._place}
        reply = await self._gateways.request("GET", "/v1/changes", params=query, seconds=30)
        if not _is_answer(self._record, "/v1/changes", reply) or self._draw.random() < 0.1:
            return None
        try:
            *lines, end = [(json.decode(text, type=_Line), text) for text in reply.body.splitlines()]
            numbered = [(self._numbers.get(line.advertiser or ""), text) for line, text in lines]
            windows = [(n, parse_window(text)) for n, text in numbered if n is not None]
        except (DecodeError, ValueError) as error:
            self._record.troubles.append(("shape", f"/v1/changes: {error}: {reply.body[-300:]!r}"))
            return None
        if (last := end[0]).cursor is None:
            self._record.troubles.append(("shape", f"/v1/changes ended without a cursor: {reply.body[-300:]!r}"))
            return None
        self._place = {"after": last.cursor}
        page = Page(self._step, reply.gateway, reply.sent, reply.done, windows, not (last.more or last.unavailable))
        self._record.pages.append(page)
        return page


class Pacer:
    """Follows all advertisers with a cursor, and records what it holds after each answer. Also reads single ones."""

    def __init__(self, record: Record, gateways: Gateways) -> None:
        self._record, self._gateways = record, gateways
        self._draw = random.Random(f"pacer {record.seed}")
        self._numbers = {name: n for n, name in enumerate(record.advertisers)}
        self._after: dict[str, str] = {}
        self._held: dict[int, dict[str, Spent]] = {}

    async def follow(self) -> None:
        while True:
            await self._fetch(None)
            if self._held:
                await self._fetch(self._draw.choice(list(self._held)))
            await asyncio.sleep(self._draw.uniform(0.2, 1.5))

    async def catch_up(self) -> None:
        """The caller sets the deadline."""
        while not await self._fetch(None, last=True):
            await asyncio.sleep(0.3)

    async def _fetch(self, alone: int | None, last: bool = False) -> bool:
        query = self._after if alone is None else {"advertiser": self._record.advertisers[alone]}
        reply = await self._gateways.request("GET", "/v1/spend", params=query, seconds=30)
        if not _is_answer(self._record, "/v1/spend", reply):
            return False
        try:
            got = json.decode(reply.body, type=_Spending)
            accounts = {n: each for each in got.advertisers if (n := self._numbers.get(each.advertiser)) is not None}
            listed = {n: json.decode(each.campaigns, type=dict[str, Spent]) for n, each in accounts.items()}
        except DecodeError as error:
            self._record.troubles.append(("shape", f"/v1/spend: {error}: {reply.body[:300]!r}"))
            return False
        whole = not (got.unknown or got.unavailable_partitions)
        if alone is None:
            self._after = {"after": got.cursor}
            self._held |= {n: self._held.get(n, {}) | campaigns for n, campaigns in listed.items()}
            listed = self._held if whole else {n: self._held[n] for n in listed}
        for n, campaigns in listed.items():
            # An advertiser without a change is not listed. The answer as a whole then speaks for it.
            about = accounts.get(n) or got
            as_of = about.as_of.timestamp() * 1000 if about.as_of else 0
            self._record.spends.append(Spend(n, reply.sent, reply.done, as_of, about.stale, campaigns, last and whole))
        return whole
