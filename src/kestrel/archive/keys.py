"""The keys of saved ids, divided by share. A new log takes these in place of the events, which are far larger."""

from collections.abc import Callable, Iterable

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from kestrel.archive.minutes import Minutes
from kestrel.archive.scan import Selection, in_turn
from kestrel.counting.columns import Columns
from kestrel.counting.fold import Fold
from kestrel.counting.ids import INHERITED
from kestrel.counting.routing import share_indexes
from kestrel.counting.salting import Keying
from kestrel.counting.shares import Share
from kestrel.counting.text import Keys
from kestrel.settings import END_OF_TIME, Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

SLICE_ROWS = 32_768
"""The fold holds the interpreter lock while it works, and a node's loop may be waiting for it."""
_ENTRY = np.dtype([("key", "<u8", 2), ("minute", "<i4"), ("late", "?")])


class Gap(Struct, frozen=True, array_like=True):
    """The impressions that the logs of a share saved at the positions (after, through]."""

    share: Share | None
    after: int
    through: int


class Loaded(Struct, frozen=True):
    """A log's own share of the keys of some gaps."""

    gaps: tuple[Gap, ...] = ()
    keys: tuple[bytes, ...] = ()
    basis: tuple[int, int] = (0, 0)
    """The `refolded` and `Lineage.opened` under which they hold."""


NOTHING = Loaded()


class Division(Struct, frozen=True):
    """One of the pieces of an archive, each of which has some of its row groups."""

    file: FileRef
    settings: Settings
    start: int
    """Earlier minutes are left out."""
    after: int
    through: int
    piece: int
    pieces: int
    shares: int


def divide(store: FileStore, job: Division) -> list[bytes]:
    """A worker's job. For each share, the keys of its impressions."""
    selection = Selection(Minutes(job.start, END_OF_TIME), job.after, job.through)
    parts = selection.parts(store, [job.file])
    found: list[list[bytes]] = [[] for _ in range(job.shares)]
    wanted = [each for each in parts if each.number % job.pieces == job.piece and not each.group.clicks]
    for part in in_turn([(each.path, each.number, each.group) for each in wanted]):
        if len(reading := selection.open(part)):
            for own, some in zip(found, divide_events(reading.events(), job.settings, job.shares), strict=True):
                own.append(some)
    return [b"".join(own) for own in found]


def divide_events(events: Columns, settings: Settings, shares: int, uncounted_until: int = 0) -> list[bytes]:
    """The events before that minute may be late and not yet counted, so their copies must be `pending` too."""
    keys, minute, share = keys_with_shares(events, settings, shares)
    entries, order = np.empty(len(keys), _ENTRY), share.astype(np.uint8).argsort(kind="stable")
    minute = minute.take(order)
    entries["key"], entries["minute"], entries["late"] = keys.take(order, axis=0), minute, minute < uncounted_until
    ends = share.take(order).searchsorted(np.arange(1, shares, dtype=share.dtype))
    return [some.tobytes() for some in np.split(entries, ends)]


def keys_with_shares(
    events: Columns, settings: Settings, shares: int
) -> tuple[Keys, NDArray[np.int64], NDArray[np.uint64]]:
    """The keys under which a fold remembers the events, each with its minute and the index of its share."""
    keying = Keying(events.minute, settings)
    indexes = share_indexes(events.text("id"), shares)[keying.rows] if shares > 1 else None
    return keying.keys(events), keying.minute, np.zeros(len(keying.minute), np.uint64) if indexes is None else indexes


def remember(fold: Fold, keys: Iterable[bytes], is_wanted: Callable[[], bool]) -> None:
    tables = [np.frombuffer(each, _ENTRY) for each in keys]
    fold.ids.expect(sum(map(len, tables)))
    for some in (table[start : start + SLICE_ROWS] for table in tables for start in range(0, len(table), SLICE_ROWS)):
        if not is_wanted():
            return
        fold.ids.restore(some["key"].copy(), some["minute"].astype(np.int64), some["late"].copy(), INHERITED)
