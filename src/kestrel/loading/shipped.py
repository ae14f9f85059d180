"""Keeps the spaces around an id that a shipper has sent as written, since trimming them would count the event again."""

import asyncio
from contextlib import aclosing, suppress
from itertools import groupby
from operator import itemgetter

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client import AsyncClient, Denied
from kestrel.errors import Expired, Invalid
from kestrel.loading.jsonrows import changed
from kestrel.loading.rows import Events
from kestrel.settings import END_OF_TIME, MINUTE_MS

SPARE_RECORDS = 100
"""Of other minutes, that are worth reading to save the request for one."""


class ShippedIds:
    def __init__(self, client: AsyncClient) -> None:
        self._client = client
        self._searched: set[tuple[str, int]] = set()
        self._written: dict[tuple[str, int, str, str], str] = {}
        """By advertiser, minute, type and trimmed id."""
        self._searching = asyncio.Lock()

    async def restored(self, events: Events, name: str) -> Events:
        if not events.padded:
            return events
        try:
            async with self._searching:
                wanted = sorted(each for each in events.padded - self._searched if 0 <= each[1] < END_OF_TIME)
                for advertiser, places in groupby(wanted, itemgetter(0)):
                    await self._search(advertiser, [minute for _, minute in places])
                self._searched.update(wanted)
        except Denied as error:
            raise Denied(
                f"{name} has ids with spaces around them, and only the log can say if they were sent so: {error}. "
                "Pass --verbatim if a shipper has read this file, or else --map id=id to trim them"
            ) from error
        return await asyncio.to_thread(self._as_written, events) if self._written else events

    async def _search(self, advertiser: str, minutes: list[int]) -> None:
        """In one request if it can, and otherwise by halves. A single minute that can't be read is rejected anyway."""
        with suppress(Expired, Invalid):
            if await self._read(advertiser, minutes):
                return
        if half := len(minutes) // 2:
            await self._search(advertiser, minutes[:half])
            await self._search(advertiser, minutes[half:])

    async def _read(self, advertiser: str, minutes: list[int]) -> bool:
        """Gives up if the minutes between these hold too many records."""
        wanted, spare = set(minutes), SPARE_RECORDS * len(minutes)
        async with aclosing(self._client.log(advertiser, minutes[0] * MINUTE_MS, (minutes[-1] + 1) * MINUTE_MS)) as log:
            async for record in log:
                event = record["event"]
                if (minute := event["time"] // MINUTE_MS) not in wanted:
                    if (spare := spare - 1) < 0:
                        return False
                elif (written := event["id"]) != written.strip():
                    trimmed = pc.utf8_trim_whitespace(pa.scalar(written)).as_py()
                    self._written[advertiser, minute, event["type"], trimmed] = written
        return True

    def _as_written(self, events: Events) -> Events:
        columns, indexes, _ = events.decoded()
        advertisers, types, ids = columns.to_arrow(["advertiser", "type", "id"]).to_pydict().values()
        keys = zip(indexes.tolist(), zip(advertisers, columns.minute.tolist(), types, ids, strict=True), strict=True)
        return changed(events, {index: {"id": self._written[key]} for index, key in keys if key in self._written})
