"""Finds the new rows of a source that only their own partition can tell must not be taken."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from kestrel.client.tasks import task_group
from kestrel.client.transport import Reply, Request
from kestrel.loading.fingerprints import Hashed
from kestrel.loading.rowids import numbers_in
from kestrel.loading.rows import Integers
from kestrel.loading.source import Part, Source
from kestrel.names import partition_of
from kestrel.settings import MINUTE_MS
from kestrel.sources.keys import keys_of
from kestrel.sources.wire import KEY, KEYS_IN_LOOKUP, LOOKUP_S, PLACES_IN_LOOKUP, Barred, Lookup, Matches

Call = Callable[[Request], Awaitable[Reply]]
Reasons = dict[int, str]
"""By the index of a row among its file's."""

_EXPIRED = "time is older than what its advertiser's partition keeps"
_LOST = "time lies among minutes whose archive was lost, so the event can't be told from a duplicate"
_MATCHED = (
    "is like an event that was imported under another id, at a time for which the cluster has no record of sources. "
    "If it is that event, leave it as it is. If not, import it in a new file with an --id-salt of its own"
)
_ROW = np.dtype([("index", np.int64), ("advertiser", np.int32), ("minute", np.int32), ("key", KEY)])


class Screen:
    def __init__(self, call: Call) -> None:
        self._call = call
        self._barred: dict[int, Barred] = {}

    async def barred(self, part: Hashed) -> Reasons:
        """The rows that their partition would reject."""

        async def ask(partition: int) -> None:
            reply = await self._call(Request("GET", "/v1/sources/barred", {"partition": partition}))
            self._barred[partition] = msgspec.convert(reply.json(), Barred)

        partitions = [] if part.partitions is None else np.unique(part.partitions[part.is_new]).tolist()
        async with task_group() as tasks:
            for partition in partitions - self._barred.keys():
                tasks.create_task(ask(partition))
        reasons, minutes = Reasons(), part.times // MINUTE_MS
        for partition in partitions:
            barred, is_own = self._barred[partition], part.is_new & (part.partitions == partition)
            for start, end, reason in (0, barred.floor, _EXPIRED), *((*each, _LOST) for each in barred.lost):
                reasons |= dict.fromkeys(part.indexes[is_own & (start <= minutes) & (minutes < end)].tolist(), reason)
        return reasons

    async def matched(self, source: Source, parts: Iterable[Part], doubtful: Integers, partitions: int) -> Reasons:
        """Those of the `doubtful` rows that the log lacks, while it has their like under another file's id."""
        rows, names = await asyncio.to_thread(_rows_like, doubtful, parts, source.mapping.added_types or ())
        is_logged, counts = np.zeros(len(rows), np.bool_), np.zeros(len(rows), np.int64)
        for some in _lookups(rows, names, partitions):
            places = [(names[code], minute) for code, minute in {*rows[["advertiser", "minute"]][some].tolist()}]
            body = msgspec.json.encode(Lookup(places, rows["key"][some].tobytes(), source.row_ids.salt))
            reply = await self._call(Request("POST", "/v1/sources/matches", body=body, silence=LOOKUP_S))
            matches = msgspec.convert(reply.json(), Matches)
            is_logged[some], counts[some] = (
                np.frombuffer(matches.logged, np.bool_),
                np.frombuffer(matches.counts, "<u4"),
            )
        alike = np.unique(rows["key"]["content"], return_inverse=True)[1]
        has_stranger = counts > np.bincount(alike, is_logged)[alike]
        return dict.fromkeys(np.intersect1d(rows["index"][has_stranger & ~is_logged], doubtful).tolist(), _MATCHED)


def _rows_like(doubtful: Integers, parts: Iterable[Part], added_types: Sequence[str]) -> tuple[np.ndarray, list[str]]:
    """The file's events with the content of a doubtful row, and the names behind their advertisers' numbers."""
    found, codes = [], dict[str, int]()
    for part in parts:
        if len(events := part.convert().decoded(added_types).columns):
            rows, names = np.zeros(len(events), _ROW), events.text("advertiser").to_arrow().dictionary_encode()
            own_codes = pa.array([codes.setdefault(name, len(codes)) for name in names.dictionary.to_pylist()])
            rows["index"], rows["advertiser"] = (
                numbers_in(events.text("id").to_arrow()) - 1,
                own_codes.take(names.indices),
            )
            rows["minute"], rows["key"] = events.minute, keys_of(events)
            found.append(rows)
    contents = (rows := np.concatenate(found))["key"]["content"]
    return rows[np.isin(contents, contents[np.isin(rows["index"], doubtful)])], [*codes]


def _lookups(rows: np.ndarray, names: list[str], partitions: int) -> Iterator[Integers]:
    """The indexes of the rows for each request."""
    homes = np.array([partition_of(name, partitions) for name in names])[rows["advertiser"]]
    places = rows["advertiser"].astype(np.int64) << 32 | rows["minute"]
    order = np.argsort(places)
    for home in np.unique(homes):
        own = order[homes[order] == home]
        firsts = np.flatnonzero(np.diff(places[own], prepend=-1))
        for some in np.split(own, firsts[PLACES_IN_LOOKUP::PLACES_IN_LOOKUP]):
            yield from np.split(some, range(KEYS_IN_LOOKUP, len(some), KEYS_IN_LOOKUP))
