"""Duplicates under a version of the definition that has its own idea of what makes two records the same event.

Archives, indexes and runs hold only the built-in keys and verdicts. So such a version finds its duplicates afresh.
"""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import DUPLICATE, LATE, id_keys, keys_of
from kestrel.counting.epoch import IDENTITY, Epoch, Schedule
from kestrel.counting.guarded import as_text, by_type, call_plugin
from kestrel.counting.ids import Ids
from kestrel.counting.rules import Definition
from kestrel.counting.schedule import epoch_ranges
from kestrel.counting.text import Keys, Mask, Text
from kestrel.counting.versions import version_of
from kestrel.settings import END_OF_TIME, Settings


class Identity(NamedTuple):
    """Call it only on records within `dedup-window` of the minutes that it judges: no others have been screened."""

    function: Callable[[Columns], Text]
    name: str = ""
    """What exemptions call it."""
    exempt: tuple[tuple[int, int], ...] = ()
    """The positions [first, last] of the records that are known by their ids, and keep the built-in verdict."""

    def texts(self, events: Columns) -> pa.Array:
        return as_text(self.function(events), events, "identity").to_arrow()

    def exempts(self, position: NDArray[np.int64]) -> Mask:
        found: Mask = np.isin(position, [first for first, last in self.exempt if first == last])
        for first, last in self.exempt:
            if first < last:
                found |= (position >= first) & (position <= last)
        return found


BY_ID = Identity(Definition.identity)
Ranges = list[tuple[int, int, Identity]]


def identity_ranges(schedule: Schedule, start: int, end: int = END_OF_TIME) -> Ranges:
    """Cuts the minutes [start, end) where the meaning of a duplicate changes."""
    runs: Ranges = []
    for first, until, epoch in epoch_ranges(schedule, start, end):
        for low, high, identity in _under(epoch, first, until):
            runs.append((runs.pop()[0] if runs and runs[-1][2] == identity else low, high, identity))
    return runs


def _under(epoch: Epoch, start: int, end: int) -> Iterator[tuple[int, int, Identity]]:
    for low, high, piece in epoch_ranges(epoch.pieces(), start, end):
        if (function := version_of(piece).identity) == BY_ID.function:
            yield low, high, BY_ID
            continue
        name = piece.plugin + IDENTITY
        own = [each for each in epoch.exempt if each.rule == name and each.start < end and start < each.end]
        single = tuple((each.first, each.last) for each in own if each.first == each.last)
        suspended = [each for each in own if each.first < each.last]
        cuts = {edge for each in suspended for edge in (each.start, each.end) if low < edge < high}
        for first, until in pairwise(sorted({low, *cuts, high})):
            many = sorted({(each.first, each.last) for each in suspended if each.start <= first < each.end})
            yield first, until, Identity(function, name, (*single, *many))


def own_ranges(schedule: Schedule, start: int, end: int = END_OF_TIME) -> Ranges:
    """Those for which the stored verdicts don't hold."""
    return [each for each in identity_ranges(schedule, start, end) if each[2] != BY_ID]


def keys_under(identity: Identity, columns: Columns, salt: bytes, near: Mask | None = None) -> Keys:
    """A record that is exempt or not `near`, or for which the identity is absent, is known by its id."""
    keys = id_keys(columns, salt)
    if identity == BY_ID:
        return keys
    asked = np.ones(len(columns), np.bool_) if near is None else near
    if identity.exempt and len(columns):
        asked = asked & ~identity.exempts(columns.position())
    for some in by_type(columns, asked):
        texts, taken = call_plugin(identity.name, identity.texts, columns, some), columns.take(some)
        present = np.asarray(texts.is_valid())
        keys[some.nonzero()[0][present]] = keys_of(taken, Text.from_arrow(texts), salt)[present]
    return keys


class OwnIds:
    """For a fast path: judges again the records of the minutes that have an identity of their own."""

    def __init__(self, settings: Settings, schedule: Schedule, start: int) -> None:
        self._settings = settings
        self.salt = settings.comparing_salt
        self.tables = [
            (low, high, identity, Ids(settings))
            for first, until, epoch in epoch_ranges(schedule, start, END_OF_TIME)
            for low, high, identity in own_ranges([(0, epoch)], first, until)
        ]
        """Each epoch has its own, since it may come to exempt other records."""

    def flags(
        self, columns: Columns, by_id: NDArray[np.uint8], closed_until: int, schedule: Schedule
    ) -> NDArray[np.uint8]:
        """Takes and gives flags as `Fold.judge` does. The schedule has the latest exemptions."""
        self.tables = [table for table in self.tables if table[1] > closed_until]
        flags, minute = by_id.copy(), columns.minute
        late = minute < closed_until
        for low, high, first_known, ids in self.tables:
            *_, (since, _, epoch) = epoch_ranges(schedule, max(low, closed_until), high)
            since, _, identity = identity_ranges([(0, epoch)], since, high)[-1]
            if identity.name != first_known.name:  # Another epoch has taken over, and is being counted elsewhere.
                continue
            ids.forget(self._settings.dedup_start(max(low, closed_until)))
            first, end = self._settings.dedup_reach(since, high)
            keys = keys_under(identity, columns, self.salt, (minute >= first) & (minute < end))
            own = ids.flags(keys, minute, late)
            own[late] = own[late] & DUPLICATE | LATE
            judged = (minute >= low) & (minute < high)
            np.copyto(flags, own, where=judged & ~identity.exempts(columns.position()) if identity.exempt else judged)
        return flags
