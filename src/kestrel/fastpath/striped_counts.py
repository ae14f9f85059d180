"""What the stripes have added to a home's open windows. The home's replicas keep it.

So a home builds its fold without asking a stripe, and without reading their archives. The sums may have millions of
rows, so no call handles more than a piece of them, and a checkpoint holds only small ones.
"""

from __future__ import annotations

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from weakref import WeakSet

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive import packing
from kestrel.counting.definition import Counter
from kestrel.errors import Damaged
from kestrel.limits import MIB
from kestrel.timeline.records import Cutover, Enforce, Gathered, Record, Recounted
from kestrel.timeline.timeline import Timeline

RECENT_BYTES = 8 * MIB
"""About 75,000 rows, which are packed in 25 ms."""
SLICE_ROWS = 16_384
UNMERGED_BYTES = 8 * MIB
"""Pieces repeat each other's rows. They are merged once their size has doubled, and grown by this much more."""
CHECKPOINT_BYTES = 8 * MIB
"""A checkpoint leaves out a larger sum. The log writes it again at each election, and sends it as one message."""


class Piece(Struct, frozen=True, array_like=True, gc=False):
    """Packed rows, of which only those in the minutes [start, end) count."""

    start: int
    end: int
    packed: bytes

    @classmethod
    def of(cls, table: pa.Table, packed: bytes = b"") -> Piece:
        minutes = pc.min_max(table["minute"]).as_py()
        return cls(minutes["min"], minutes["max"] + 1, packed or packing.pack(table))

    def rows(self) -> pa.Table:
        table = packing.unpack(self.packed)
        minute = table["minute"].to_numpy()
        wanted = (minute >= self.start) & (minute < self.end)
        return table if wanted.all() else table.filter(wanted)


class Sum:
    """Packed pieces that never change, and a small counter of the latest rows."""

    def __init__(self, pieces: Iterable[Piece] | None = ()) -> None:
        self.is_missing = pieces is None
        """A checkpoint has left it out. It keeps no rows until `fill`."""
        self.pieces = [piece for piece in pieces or () if piece.start < piece.end]
        self.followers: WeakSet[Counter] = WeakSet()
        """They get all further rows too."""
        self._recent = Counter()
        self._merged_bytes = self._bytes()
        self._noted: list[tuple[int, Piece]] | None = None

    @classmethod
    def restore(cls, exported: bytes, level: int) -> Sum:
        if not exported:
            return cls()
        if level < 6:  # Those checkpoints hold one packed table.
            return cls([Piece.of(packing.unpack(exported))])
        return cls(msgspec.msgpack.decode(exported, type=list[Piece] | None))

    def export(self) -> bytes:
        """For a checkpoint."""
        if self.is_missing or self._bytes() > CHECKPOINT_BYTES:
            return msgspec.msgpack.encode(None)
        return msgspec.msgpack.encode(pieces) if (pieces := self.whole()) else b""

    @property
    def needs_merging(self) -> bool:
        return self._bytes() > 2 * self._merged_bytes + UNMERGED_BYTES

    @contextmanager
    def noting_additions(self) -> Iterator[None]:
        self._noted = noted = list[tuple[int, Piece]]()
        try:
            yield
        finally:
            self._noted = None if self._noted is noted else self._noted

    def fill(self, pieces: Iterable[Piece], position: int) -> None:
        """Takes another replica's whole sum at a position that this one has reached while `noting_additions`."""
        self.pieces = [*pieces, *(piece for at, piece in self._noted or () if at > position)]
        self.is_missing, self._merged_bytes = False, self._bytes()

    def add(self, exported: bytes, position: int = 0) -> None:
        if self.is_missing:
            if exported and self._noted is not None:
                self._noted.append((position, Piece.of(packing.unpack(exported), exported)))
            return
        packing.load(exported, self._recent, *self.followers)
        if self._recent.memory_bytes > RECENT_BYTES:
            self.pieces, self._recent = self.whole(), Counter()

    def whole(self) -> list[Piece]:
        recent = self._recent.table(dictionaries=True)
        return [*self.pieces, Piece.of(recent)] if len(recent) else list(self.pieces)

    def copy_to(self, counter: Counter) -> Iterator[int]:
        """Makes it a follower, and gives it the rows so far: a slice for each item, which is their number."""
        if self.is_missing:
            raise Damaged("the counts of a partition's stripes were used while this replica lacked them")
        self.followers.add(counter)
        return _load(self.whole(), counter)

    def forget(self, until: int) -> None:
        self._recent.forget(until)
        self.pieces = [piece for piece in self.pieces if piece.end > until]
        self._merged_bytes = min(self._merged_bytes, self._bytes())

    def take_merged(self, old: Sequence[Piece], merged: Sequence[Piece]) -> None:
        replaced = set(map(id, old))
        self.pieces = [*merged, *(piece for piece in self.pieces if id(piece) not in replaced)]
        self._merged_bytes = sum(len(piece.packed) for piece in merged)

    def followed_by(self, later: Sum, minute: int) -> Sum:
        """This one's minutes before that minute, and the other's from there on, with the other's followers."""
        if self.is_missing or later.is_missing:
            return Sum(None)
        earlier = (replace(piece, end=min(piece.end, minute)) for piece in self.whole())
        joined = Sum([*earlier, *(replace(piece, start=max(piece.start, minute)) for piece in later.whole())])
        joined.followers = later.followers
        return joined

    def _bytes(self) -> int:
        return sum(len(piece.packed) for piece in self.pieces)


def merge(_: object, pieces: Sequence[Piece], start: int) -> list[Piece]:
    """A worker's job. It leaves out the minutes before `start`."""
    total = Counter()
    for piece in pieces:
        total.load(piece.rows())
    return [*map(Piece.of, packing.slices(total.table(start, dictionaries=True), 2 * SLICE_ROWS))]


def _load(pieces: Iterable[Piece], counter: Counter) -> Iterator[int]:
    for table in map(Piece.rows, pieces):
        for start in range(0, len(table), SLICE_ROWS):
            counter.load(rows := table.slice(start, SLICE_ROWS))
            yield len(rows)


class StripedCounts:
    def __init__(self, timeline: Timeline) -> None:
        """Takes the counts out of a timeline that has just been read from a checkpoint."""
        self._timeline = timeline
        exported, timeline.striped_counts = timeline.striped_counts, (b"", b"")
        self.current, self.pending = (Sum.restore(each, timeline.level) for each in exported)
        self._replace_needless()

    def export(self) -> tuple[bytes, bytes]:
        return self.current.export(), self.pending.export()

    def of(self, is_pending: bool) -> Sum:
        return self.pending if is_pending else self.current

    @property
    def lacks_sums(self) -> bool:
        return self.current.is_missing or self.pending.is_missing

    def is_followed_by(self, counter: Counter) -> bool:
        """A sum that begins again from nothing has no followers."""
        return counter in self.current.followers or counter in self.pending.followers

    def drop_follower(self, counter: Counter) -> None:
        self.current.followers.discard(counter)
        self.pending.followers.discard(counter)

    def observe(self, record: Record | None) -> None:
        """Takes each record that took effect, and None if a loss of records begins the sums again."""
        timeline, spread = self._timeline, self._timeline.spread
        if isinstance(record, Gathered):
            self.current.add(record.counts, timeline.position)
            self.pending.add(record.pending or b"", timeline.position)
        elif isinstance(record, Recounted):
            (own := self.of(record.is_pending)).add(record.counts, timeline.position)
            own.forget(timeline.exact_until)
            for counter in own.followers:
                counter.forget(timeline.exact_until)
        elif isinstance(record, Enforce):
            self.current, self.pending = self.current.followed_by(self.pending, timeline.closed_until), Sum()
        elif isinstance(record, Cutover):
            self.current.forget(record.exact_until)
            self.pending.forget(record.exact_until)
        if spread.current.since == timeline.position:
            self.current = Sum()
        if spread.pending.since == timeline.position:
            self.pending = Sum()
        self._replace_needless()

    def _replace_needless(self) -> None:
        """A missing sum need not be fetched if none of its rows can count."""
        timeline = self._timeline
        if self.current.is_missing and not timeline.has_striped_windows:
            self.current = Sum()
        if self.pending.is_missing and not (timeline.has_striped_windows and timeline.pending):
            self.pending = Sum()
