"""Keeps the spaces around an id that a shipper has sent as written, since trimming them would count the event again."""

import asyncio
from contextlib import aclosing, suppress

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client import AsyncClient, Denied
from kestrel.errors import Expired, Invalid
from kestrel.loading.jsonrows import changed
from kestrel.loading.rows import Events
from kestrel.settings import END_OF_TIME, MINUTE_MS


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
                for advertiser, minute in events.padded - self._searched:
                    await self._search(advertiser, minute)
        except Denied as error:
            raise Denied(
                f"{name} has ids with spaces around them, and only the log can say if they were sent so: {error}. "
                "Pass --verbatim if a shipper has read this file, or else --map id=id to trim them"
            ) from error
        return await asyncio.to_thread(self._as_written, events) if self._written else events

    async def _search(self, advertiser: str, minute: int) -> None:
        if 0 <= minute < END_OF_TIME:
            with suppress(Expired, Invalid):  # Such events are rejected anyway.
                async with aclosing(self._client.log(advertiser, minute * MINUTE_MS, (minute + 1) * MINUTE_MS)) as log:
                    async for record in log:
                        if (written := record["event"]["id"]) != written.strip():
                            trimmed = pc.utf8_trim_whitespace(pa.scalar(written)).as_py()
                            self._written[advertiser, minute, record["event"]["type"], trimmed] = written
        self._searched.add((advertiser, minute))

    def _as_written(self, events: Events) -> Events:
        columns, indexes, _ = events.decoded()
        advertisers, types, ids = columns.to_arrow(["advertiser", "type", "id"]).to_pydict().values()
        keys = zip(indexes.tolist(), zip(advertisers, columns.minute.tolist(), types, ids, strict=True), strict=True)
        return changed(events, {index: {"id": self._written[key]} for index, key in keys if key in self._written})
