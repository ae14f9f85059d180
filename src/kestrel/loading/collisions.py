"""Lists a consumer's events that don't count, because a different event has their id.

The log says which those are. A look-up reads minutes of it, so the consumer rests between look-ups for much longer
than they take. Neither sending nor committing waits for one, and the events that it can't cover are tallied.
"""

import asyncio
import time
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.client.transport import Transport
from kestrel.counting.definition import id_keys
from kestrel.errors import KestrelError
from kestrel.loading.duplicates import COMPARED_ROWS
from kestrel.loading.jsonrows import of_any_type
from kestrel.loading.mapping import Mapping
from kestrel.loading.measures import with_measured_fields
from kestrel.loading.rejects import Rejects
from kestrel.loading.rows import Events, Integers, Reject, shown
from kestrel.loading.screening import Screen
from kestrel.sources.keys import Keys, keys_of
from kestrel.sources.wire import Verdict

LEAST_REST_S = 30.0
REST_FOR_EACH_S = 20
_PATIENCE_S = 2.0
_MOST_BATCHES = 200_000
"""A trickle makes a batch of each event, and a batch takes about a kilobyte."""
_REASON = "is that of an event with another campaign, user, time or amount, so this one does not count"


class Keyed(NamedTuple):
    """Columns with an entry for each event, and the sums by which their amounts were read."""

    keys: Keys
    offsets: Integers
    ids: pa.Array
    advertisers: pa.Array
    summed: dict[str, tuple[str, ...]]


class Collisions:
    def __init__(self, transport: Transport, mapping: Mapping, rejects: Rejects) -> None:
        self._transport, self._mapping, self._rejects = transport, mapping, rejects
        self._screen = Screen(lambda request: transport.call(request, _PATIENCE_S))
        self._held: list[tuple[str, Keyed]] = []
        self._rows = self.differing = self.uncompared = 0

    def keyed(self, events: Events, offsets: Integers, edges: Integers) -> list[list[Keyed]]:
        """For the events between each two edges, what to `add` once they are durable. Any thread may call it."""
        groups, summed = [list[Keyed]() for _ in edges[1:]], self._mapping.summed
        for each in of_any_type(events):
            keys, ids = keys_of(each.columns, id_keys(each.columns)[:, 0], summed), each.text("id")
            names, ends = each.text("advertiser"), each.indexes.searchsorted(edges)
            for group, own in zip(groups, map(slice, ends, ends[1:]), strict=True):
                group.append(Keyed(keys[own], offsets[each.indexes[own]], ids[own], names[own], summed))
        return groups

    def add(self, partition: str, batches: list[Keyed]) -> None:
        for batch in batches:
            if self._rows >= COMPARED_ROWS or len(self._held) >= _MOST_BATCHES:
                self.uncompared += len(batch.keys)
            elif len(batch.keys):
                self._held.append((partition, batch))
                self._rows += len(batch.keys)

    async def keep_comparing(self) -> None:
        while True:
            began = time.monotonic()
            await self.compare()
            await asyncio.sleep(max(LEAST_REST_S, REST_FOR_EACH_S * (time.monotonic() - began)))

    async def compare(self) -> None:
        """If it fails or is cancelled, the events wait for the next call."""
        held = self._held[:]
        try:
            self._mapping = await with_measured_fields(self._mapping, self._transport, _PATIENCE_S)
            found = await self._verdicts([batch for _, batch in held]) if held else []
        except (KestrelError, OSError, LookupError, ValueError):  # A proxy may answer anything.
            return
        for (partition, batch), verdicts in zip(held, found, strict=True):
            rows = np.flatnonzero(verdicts > Verdict.SAME).tolist()
            listed = [Reject(int(batch.offsets[row]), f"id {shown(batch.ids[row])} {_REASON}", "") for row in rows]
            self._rejects.write(partition, listed)
            self.differing, self._rows = self.differing + len(rows), self._rows - len(verdicts)
        del self._held[: len(held)]

    def give_up(self) -> None:
        self.uncompared, self._rows, self._held = self.uncompared + self._rows, 0, []

    async def _verdicts(self, batches: list[Keyed]) -> list[np.ndarray]:
        for batch in (each for each in batches if each.summed != self._mapping.summed):
            batch.keys["amount"] = np.nan  # The cluster would read the originals' amounts from other fields.
        await self._screen.learn_partitions()
        keys, names = np.concatenate([each.keys for each in batches]), [each.advertisers for each in batches]
        advertisers = await asyncio.to_thread(lambda: pa.concat_arrays(names).dictionary_encode())
        found = await self._screen.verdicts(keys, advertisers, self._mapping.summed)
        return np.split(found, np.cumsum([*map(len, names)])[:-1])
