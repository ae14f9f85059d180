"""Hashes by which an import recognises its rows among saved events. Importer and cluster compute them alike.

Only events with made ids have them. Such an id is the row's hash, its number and perhaps a salt's hash.
"""

from enum import IntEnum

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from kestrel.counting.columns import SCHEMA
from kestrel.counting.text import Text, hash_keys

Marks = NDArray[np.uint64]
MARK = np.dtype("<u8")
_MADE_ID = r"^(?P<hash>[0-9a-f]{32})-(?P<number>[0-9]+)(?P<salt>(?:-[0-9a-f]{16})?)$"
_REST = [name for name in SCHEMA.names if name not in ("id", "time")]
_KNOWN = [name for name in _REST if name != "extra"]


class Mark(IntEnum):
    """What each of an event's marks covers, beside its advertiser and type."""

    ID = 0
    CONTENT = 1
    """All but the id. The marks below also cover the salt."""
    SALTED_CONTENT = 2
    ROW = 3
    """The id without the row's number."""
    NUMBER_AND_TIME = 4
    NUMBER_AND_REST = 5
    NUMBER_AND_FIELDS = 6
    """With the time, and without the columns that no field reads."""
    FIELDS = 7
    """The same, without the number."""
    TIME = 8
    PLACE = 9
    """The number and time, whatever the type."""
    TIME_AND_SHAPE = 10
    """The shape is which of the known fields it has."""


def with_made_ids(events: pa.Table) -> pa.Table:
    return events.filter(pc.match_substring_regex(events["id"], _MADE_ID))


def known_fields(events: pa.Table) -> pa.Array:
    """As one text, without the id and the time."""
    known = (events[name].combine_chunks() for name in _KNOWN)
    return pc.binary_join_element_wise(*known, "\x1f", null_handling="replace")


def marks_of(events: pa.Table) -> Marks:
    """A row for each event, and a column for each `Mark`."""
    if not len(events):
        return np.zeros((0, len(Mark)), MARK)
    column = {name: events[name].combine_chunks() for name in SCHEMA.names}
    row, number, salt = pc.extract_regex(column["id"], _MADE_ID).flatten()
    rest = pc.binary_join_element_wise(*(column[name] for name in _REST), "\x1f", null_handling="replace")
    time = column["time"]
    covered: tuple[list[pa.Array], ...]
    covered = [column["id"]], [rest, time], [salt, rest, time], [salt, row], [salt, number, time], [salt, number, rest]
    known, fields = [column[name] for name in _KNOWN], known_fields(events)
    covered += [salt, number, time, fields], [salt, time, fields], [salt, time]
    shape = pa.array(sum(np.asarray(each.is_valid(), np.int64) << at for at, each in enumerate(known)))
    covered = *([column["type"], *own] for own in covered), [salt, number, time], [column["type"], salt, time, shape]
    marks = [
        hash_keys(*map(Text.from_arrow, [pa.repeat(str(kind), len(events)), column["advertiser"], *own]))
        for kind, own in enumerate(covered)
    ]
    return np.stack([keys[:, 0] for keys in marks], axis=1).astype(MARK)
