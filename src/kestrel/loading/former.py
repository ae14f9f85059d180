"""Gives a Kafka message's events the ids that release 0.2.0 made, if the cluster has them so.

That release's ids began with a hash of the topic alone. With another id, an event that it had sent and not committed
would count again.
"""

import asyncio
from collections.abc import Iterable
from hashlib import sha256

import numpy as np

from kestrel.client.errors import Denied, may_pass
from kestrel.client.transport import Transport
from kestrel.loading.jsonrows import changed
from kestrel.loading.rows import Events, Integers, lines_of
from kestrel.loading.savedids import Saved, saved_ids

REMEMBERED_EVENTS = 20_000_000
REMEMBERED_PLACES = 1_000_000
_HASH_DIGITS = 16


class FormerIds:
    """For one topic. It remembers its searches, so a partition that another member had meanwhile needs a new one."""

    def __init__(self, transport: Transport, topic: str) -> None:
        self._transport = transport
        self._prefix = sha256(topic.encode()).hexdigest()[:_HASH_DIGITS]
        self._searched: set[tuple[str, int]] = set()
        self._found = _hashes([])
        """In ascending order."""
        self._searching = asyncio.Lock()
        self._may_ask = True

    async def restored(self, ndjson: bytes) -> bytes:
        """Unchanged if the token may not ask."""
        if not (ndjson and self._may_ask):
            return ndjson
        lines = lines_of(ndjson)
        events = Events(np.arange(len(lines)), lines)
        columns, indexes, _ = await asyncio.to_thread(events.decoded)
        places = set(zip(columns.text("advertiser").to_arrow().to_pylist(), columns.minute.tolist(), strict=True))
        try:
            found = await self._search(places)
        except Denied as error:
            if may_pass(error):
                raise
            self._may_ask = False
            return ndjson
        return await asyncio.to_thread(self._as_sent, events, found) if len(found) and len(indexes) else ndjson

    async def _search(self, places: set[tuple[str, int]]) -> Integers:
        async with self._searching:
            if len(self._found) > REMEMBERED_EVENTS or len(self._searched) > REMEMBERED_PLACES:
                self._searched, self._found = set(), _hashes([])
            pages = saved_ids(self._transport, 0, places - self._searched, self._prefix)
            if found := [_hashes(page) async for page in pages if page]:
                self._found = await asyncio.to_thread(np.sort, np.concatenate([self._found, *found]))
            self._searched |= places
            return self._found

    def _as_sent(self, events: Events, found: Integers) -> bytes:
        """The other fields must agree, since that release gave another Kafka cluster's messages the same ids."""
        columns, indexes, _ = events.decoded()
        rows = columns.to_arrow(Saved.__struct_fields__).to_pylist()
        former = [Saved(**{**row, "id": self._prefix + row["id"][_HASH_DIGITS:]}) for row in rows]
        hashes = _hashes(former)
        sent = np.flatnonzero(found.take(found.searchsorted(hashes), mode="clip") == hashes).tolist()
        return bytes(changed(events, {int(indexes[at]): {"id": former[at].id} for at in sent}).ndjson)


def _hashes(events: Iterable[Saved]) -> Integers:
    return np.fromiter(map(hash, events), np.int64)
