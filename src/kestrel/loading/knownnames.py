"""Asks whether the cluster has counts or rates under names as they were written."""

import asyncio
import time
from contextlib import suppress
from typing import Any

import msgspec

from kestrel.client.asynchronous import LOG_SILENCE_S
from kestrel.client.errors import Denied, may_pass
from kestrel.client.tasks import task_group
from kestrel.client.transport import Query, Request, Transport, segment
from kestrel.errors import Expired, Invalid, NotFound
from kestrel.limits import NAME_BYTES
from kestrel.loading.respellings import Written
from kestrel.names import CAMPAIGNS_IN_QUESTION, is_odd
from kestrel.settings import DAY_MINUTES, MINUTE_MS
from kestrel.times import now_ms, parse_time

QUESTIONS_AT_ONCE = 4
ANSWER_KEPT_S = 300.0


class KnownNames:
    def __init__(self, transport: Transport, patience: float) -> None:
        self._transport, self._patience = transport, patience
        self.known: set[Written] = set()
        self.asked: set[Written] = set()
        self._asking = asyncio.Lock()
        self._may_read = True
        self._floor = 0
        self._answers: dict[str, tuple[set[Written], float]] = {}

    async def ask(self, names: set[Written]) -> None:
        async with self._asking:
            waiting: dict[str, list[Written]] = {}
            for name in names - self.asked:
                waiting.setdefault(name.advertiser, []).append(name)

            async def keep_asking() -> None:
                while waiting:
                    advertiser, own = waiting.popitem()
                    with suppress(Invalid):  # Some names can't be sent.
                        self.known |= await self._odd_names(advertiser) & set(own)
                        if not self._may_read:
                            await self._ask_of_campaigns(advertiser, [name.campaign for name in own])
                    self.asked.update(own)

            async with task_group() as tasks:
                for _ in range(min(QUESTIONS_AT_ONCE, len(waiting))):
                    tasks.create_task(keep_asking())

    async def _odd_names(self, advertiser: str) -> set[Written]:
        names, until = self._answers.get(advertiser, (set(), 0.0))
        if time.monotonic() >= until:
            names = {name for name in await self._names_of(advertiser) if is_odd(name.campaign or name.advertiser)}
            self._answers[advertiser] = names, time.monotonic() + ANSWER_KEPT_S
        return names

    async def _names_of(self, advertiser: str) -> set[Written]:
        """It needs only this advertiser's partition. An ingest token asks a slower way, and apart for campaigns."""
        try:
            if self._may_read:
                return await self._counted(advertiser) | await self._rated(advertiser)
        except Denied as error:
            if may_pass(error):
                raise
            self._may_read = False
        is_known = is_odd(advertiser) and (await self._get("/v1/uncleaned-name", {"advertiser": advertiser}))["known"]
        return {Written(advertiser)} if is_known else set()

    async def _ask_of_campaigns(self, advertiser: str, campaigns: list[str]) -> None:
        names = [name for name in campaigns if 0 < len(name.encode()) <= NAME_BYTES]
        for first in range(0, len(names), CAMPAIGNS_IN_QUESTION):
            some = msgspec.json.encode(names[first : first + CAMPAIGNS_IN_QUESTION]).decode()
            answer = await self._get("/v1/uncleaned-name", {"advertiser": advertiser, "campaigns": some})
            self.known.update(Written(advertiser, name) for name in answer["campaigns"])

    async def _counted(self, advertiser: str) -> set[Written]:
        async def total(start: int) -> Any:
            return await self._get("/v1/counts", {"advertiser": advertiser, "from": start, "to": end, "step": "total"})

        end = now_ms() // MINUTE_MS * MINUTE_MS + DAY_MINUTES * MINUTE_MS
        while True:
            floor = self._floor = self._floor or parse_time((await total(end - MINUTE_MS))["floor"]) + MINUTE_MS
            try:
                windows = (await total(floor))["windows"]
                break
            except Expired:
                self._floor = 0
        return {Written(advertiser, name) for each in windows if each["campaigns"] for name in ["", *each["campaigns"]]}

    async def _rated(self, advertiser: str) -> set[Written]:
        with suppress(NotFound):
            rates = await self._get(f"/v1/advertisers/{segment(advertiser)}/rates")
            return {Written(advertiser, name) for name in ["", *(rates.get("campaigns") or ())]}
        return set()

    async def _get(self, path: str, query: Query | None = None) -> Any:
        return (await self._transport.call(Request("GET", path, query, silence=LOG_SILENCE_S), self._patience)).json()
