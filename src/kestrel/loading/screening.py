"""Finds the new rows of a source that only their own partition can tell must not be taken."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator, Sequence

import msgspec
import numpy as np
import pyarrow as pa

from kestrel.client.tasks import task_group
from kestrel.client.transport import Reply, Request
from kestrel.errors import Invalid
from kestrel.loading.fingerprints import Hashed
from kestrel.loading.rowids import numbers_in
from kestrel.loading.rows import Integers, Mask
from kestrel.loading.source import Part, Source
from kestrel.names import partition_of
from kestrel.settings import MINUTE_MS
from kestrel.sources.keys import keys_of
from kestrel.sources.wire import (
    KEY,
    KEYS_IN_LOOKUP,
    LOOKUP_S,
    PARTITION,
    PLACES_IN_LOOKUP,
    Answer,
    Barred,
    Lookup,
    Matches,
)

Call = Callable[[Request], Awaitable[Reply]]
Reasons = dict[int, str]
"""By the index of a row among its file's."""

_EXPIRED = "time is older than what its advertiser's partition keeps"
_LOST = "time lies among minutes whose archive was lost, so the event can't be told from a duplicate"
_MATCHED = (
    "is like an event that was imported under another id, at a time for which the cluster has no record of sources. "
    "If it is that event, leave it as it is. If not, import it in a new file with an --id-salt of its own"
)
_SKIPPED = (
    "may be an edited copy that an earlier release left out, since this file also has a row like another file's. "
    "If it is, leave it as it is. If not, import it in a new file with an --id-salt of its own"
)
_FORGOTTEN = (
    "the cluster lacks this row, but has imported ones of this file's time, whose source may have been lost with "
    f"partition {PARTITION}. So it can't tell whether the row was edited. If the file was imported before, and has at "
    "most grown or had rejected rows mended, pass --imported-before. Otherwise put only the rows that were never "
    "imported into a new source with an --id-salt of its own"
)
_ROW = np.dtype([("index", np.int64), ("advertiser", np.int32), ("minute", np.int32), ("time", np.int64), ("key", KEY)])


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

    async def matched(
        self, source: Source, parts: Iterable[Part], doubtful: Integers, answer: Answer, has_only_grown: bool
    ) -> Reasons:
        """Those of the `doubtful` rows that the log lacks, while it may have them under another file's id.

        Raises if the file may be a forgotten source with edits, unless the user says that it `has_only_grown`.
        """
        rows, names = await asyncio.to_thread(_rows_like, doubtful, parts, source.mapping.added_types or ())
        is_logged, counts = np.zeros(len(rows), np.bool_), np.zeros(len(rows), np.int64)
        has_made_ids = False
        for some in _lookups(rows, names, answer.partitions):
            places = [(names[code], minute) for code, minute in {*rows[["advertiser", "minute"]][some].tolist()}]
            body = msgspec.json.encode(Lookup(places, rows["key"][some].tobytes(), source.row_ids.salt))
            reply = await self._call(Request("POST", "/v1/sources/matches", body=body, silence=LOOKUP_S))
            matches = msgspec.convert(reply.json(), Matches)
            has_made_ids |= matches.has_made_ids
            is_logged[some], counts[some] = (
                np.frombuffer(matches.logged, np.bool_),
                np.frombuffer(matches.counts, "<u4"),
            )
        alike = np.unique(rows["key"]["content"], return_inverse=True)[1]
        has_stranger = counts > np.bincount(alike, is_logged)[alike]
        is_doubtful = np.isin(rows["index"], doubtful)
        is_matched, is_absent = is_doubtful & ~is_logged & has_stranger, is_doubtful & ~is_logged & ~has_stranger
        is_skipped = is_absent & (counts == 0) & _among_old_rows(rows, is_matched, is_logged, answer)
        # What a forgotten source sent to the partition of the sources was lost with it, so that is no sign of an edit.
        is_lost = _homes(rows, names, answer.partitions) == PARTITION
        unexplained = rows["index"][is_absent & ~is_skipped & ~is_lost & (rows["time"] < answer.forgotten)]
        may_be_forgotten = (is_doubtful & ~is_absent).any() if answer.source else has_made_ids
        if len(unexplained) and may_be_forgotten and not has_only_grown:
            raise Invalid(f"{source.name}, row {unexplained.min() + 1:,}: {_FORGOTTEN}")
        skipped, matched = (rows["index"][each].tolist() for each in (is_skipped, is_matched))
        return dict.fromkeys(skipped, _SKIPPED) | dict.fromkeys(matched, _MATCHED)


def _among_old_rows(rows: np.ndarray, is_matched: Mask, is_logged: Mask, answer: Answer) -> Mask:
    """If 0.4.0 left rows of the file out: those that don't follow all its old rows, both in the file and in time."""
    is_old: Mask = rows["time"] < answer.unrecorded
    if not (is_old & is_matched).any():
        return np.zeros(len(rows), np.bool_)
    if answer.source:  # Its first import took those that follow, and the logged ones are not looked up again.
        return is_old & (rows["index"] < answer.source.rows)
    found = rows[is_old & (is_matched | is_logged)]
    is_among: Mask = is_old & ((rows["index"] < found["index"].max()) | (rows["time"] <= found["time"].max()))
    return is_among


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
            rows["minute"], rows["time"], rows["key"] = events.minute, events.time, keys_of(events)
            found.append(rows)
    contents = (rows := np.concatenate(found))["key"]["content"]
    return rows[np.isin(contents, contents[np.isin(rows["index"], doubtful)])], [*codes]


def _homes(rows: np.ndarray, names: list[str], partitions: int) -> Integers:
    homes: Integers = np.array([partition_of(name, partitions) for name in names])[rows["advertiser"]]
    return homes


def _lookups(rows: np.ndarray, names: list[str], partitions: int) -> Iterator[Integers]:
    """The indexes of the rows for each request."""
    homes = _homes(rows, names, partitions)
    places = rows["advertiser"].astype(np.int64) << 32 | rows["minute"]
    order = np.argsort(places)
    for home in np.unique(homes):
        own = order[homes[order] == home]
        firsts = np.flatnonzero(np.diff(places[own], prepend=-1))
        for some in np.split(own, firsts[PLACES_IN_LOOKUP::PLACES_IN_LOOKUP]):
            yield from np.split(some, range(KEYS_IN_LOOKUP, len(some), KEYS_IN_LOOKUP))
