"""Keeps the spaces around an id that a shipper has sent as written, since trimming them would count the event again."""

import asyncio
from collections import defaultdict
from collections.abc import Iterable, Iterator

import pyarrow as pa
import pyarrow.compute as pc

from kestrel.client.transport import Request, Transport
from kestrel.loading.jsonrows import changed
from kestrel.loading.rows import Events
from kestrel.loading.savedids import Saved, saved_ids
from kestrel.settings import MINUTE_MS


class ShippedIds:
    def __init__(self, transport: Transport, patience: float) -> None:
        self._transport, self._patience = transport, patience
        self._reach: int | None = None
        """How many minutes apart duplicates may be."""
        self._searched: set[tuple[str, int]] = set()
        self._written = defaultdict[tuple[str, str, str], dict[int, str]](dict)
        """By advertiser, type and trimmed id, and then by minute."""
        self._searching = asyncio.Lock()

    async def restored(self, events: Events) -> Events:
        """It needs an admin's token if any id was trimmed."""
        if not events.padded:
            return events
        async with self._searching:
            if self._reach is None:
                reply = await self._transport.call(Request("GET", "/v1/dedup-window"), self._patience)
                self._reach = reply.json()["milliseconds"] // MINUTE_MS
            wanted = set(_around(events.padded, self._reach)) - self._searched
            async for page in saved_ids(self._transport, self._patience, wanted):
                self._remember(page)
            self._searched |= wanted
            return await asyncio.to_thread(self._as_written, events, self._reach) if self._written else events

    def _remember(self, events: list[Saved]) -> None:
        trimmed = pc.utf8_trim_whitespace(pa.array([each.id for each in events], pa.string())).to_pylist()
        for event, key in zip(events, trimmed, strict=True):
            self._written[event.advertiser, event.type, key][event.time // MINUTE_MS] = event.id

    def _as_written(self, events: Events, reach: int) -> Events:
        columns, indexes, _ = events.decoded()
        keys = zip(*columns.to_arrow(["advertiser", "type", "id"]).to_pydict().values(), strict=True)
        changes = {}
        for index, minute, key in zip(indexes.tolist(), columns.minute.tolist(), keys, strict=True):
            if key in self._written:
                distance, written = min((abs(other - minute), id) for other, id in self._written[key].items())
                if distance <= reach:
                    changes[index] = {"id": written}
        return changed(events, changes)


def _around(places: Iterable[tuple[str, int]], reach: int) -> Iterator[tuple[str, int]]:
    ends: dict[str, int] = {}
    for advertiser, minute in sorted(places):
        first, ends[advertiser] = max(ends.get(advertiser, 0), minute - reach), minute + reach + 1
        yield from ((advertiser, each) for each in range(first, ends[advertiser]))
