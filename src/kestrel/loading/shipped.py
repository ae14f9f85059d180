"""Keeps the spaces around an id that a shipper has sent as written, since trimming them would count the event again."""

import asyncio

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client import AsyncClient, Denied
from kestrel.loading.jsonrows import changed
from kestrel.loading.rows import Events
from kestrel.loading.savedids import Saved, saved_ids
from kestrel.settings import MINUTE_MS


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
                wanted = set(events.padded - self._searched)
                async for page in saved_ids(self._client.transport, self._client.timeout, wanted):
                    self._remember(page)
                self._searched |= wanted
        except Denied as error:
            raise Denied(
                f"{name} has ids with spaces around them, and only the log can say if they were sent so: {error}. "
                "Pass --verbatim if a shipper has read this file, or else --map id=id to trim them"
            ) from error
        return await asyncio.to_thread(self._as_written, events) if self._written else events

    def _remember(self, events: list[Saved]) -> None:
        trimmed = pc.utf8_trim_whitespace(pa.array([each.id for each in events], pa.string())).to_pylist()
        for event, key in zip(events, trimmed, strict=True):
            self._written[event.advertiser, event.time // MINUTE_MS, event.type, key] = event.id

    def _as_written(self, events: Events) -> Events:
        columns, indexes, _ = events.decoded()
        advertisers, types, ids = columns.to_arrow(["advertiser", "type", "id"]).to_pydict().values()
        keys = zip(indexes.tolist(), zip(advertisers, columns.minute.tolist(), types, ids, strict=True), strict=True)
        return changed(events, {index: {"id": self._written[key]} for index, key in keys if key in self._written})
