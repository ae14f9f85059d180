"""Writes lost archives again from merged ones that no log lists. Merging keeps each record's position."""

import contextlib
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive.ancestry import inherited_from
from kestrel.archive.parquet import Group, Origin, groups_of, origin_of
from kestrel.archive.scan import Reading, ScanPart, Selection
from kestrel.archive.series import Integers
from kestrel.archive.sharing import ARCHIVE_PERIOD, is_scattered
from kestrel.counting.routing import are_in_share
from kestrel.counting.text import Mask
from kestrel.errors import Damaged
from kestrel.settings import MINUTE_MS
from kestrel.slowpath.compaction import in_rewrites, rewrite_records
from kestrel.storage.salvage import salvaged_archives
from kestrel.storage.store import FileStore, MissingFiles, Source, partition_of_file
from kestrel.timeline.absences import Range, joined, outside
from kestrel.timeline.files import FileRef

_Piece = tuple[ScanPart, Integers]


class Search(Struct, frozen=True):
    lost: list[FileRef]
    """Archives of one share."""
    others: list[FileRef] = []
    """The listed archives that may hold further records of the same minutes and positions."""
    given_up: list[tuple[int, int]] = []
    """As `Timeline.lost`. An archive that was merged after an accepted loss spans those positions."""
    strays: list[FileRef] = []
    """The unlisted archives in the bucket. They are searched beside this node's `salvage/`."""
    salt: bytes = b""
    start: int = 0
    """The records of earlier minutes have expired."""
    needs_origin: bool = False
    """Another share's archive is unreadable too, and only an origin tells its records from these."""
    found: list[FileRef] = []
    """Archives in which other nodes have put some of the records."""
    in_part: bool = False
    """Whether to write the records that are found even if some are missing."""
    merged_after: int = 0
    """Earlier merges may hold the records of one of the `rivals`, which would pass for these."""
    rivals: list[FileRef] = []
    """The archives of the same share, minutes and positions that were given up."""
    by_ancestry: bool = False
    """Whether to write what this node's descendants of the lost archives hold, even if other nodes have the rest."""

    @property
    def owed(self) -> int:
        return sum(file.rows for file in self.lost) - sum(file.rows for file in self.found)

    @property
    def is_countable(self) -> bool:
        """Whether the right number of records proves that all are there.

        An archive that was merged, or has deferred records, may span the positions of another that has expired and left
        the log. That one's records would pass for its own.
        """
        has_expired = all(file.end <= self.start for file in self.lost)
        return has_expired or all(file.start >= self.start for file in self.lost)

    def is_covered_by(self, finds: Sequence["Carved"]) -> bool:
        """Whether descendants hold all the lost records that have not expired. Once some have, no number tells."""

        def has_gap(file: FileRef) -> bool:
            held = joined(minutes for each in finds for minutes in each.inherited.get(file.name, ()))
            return any(outside(held, max(file.start, self.start), file.end))

        return not any(map(has_gap, self.lost))


class Carved(Struct, frozen=True):
    rows: int = 0
    """How many it found, whether or not it wrote them."""
    files: tuple[FileRef, ...] = ()
    inherited: dict[str, list[Range]] = {}
    """For each lost archive, the minutes in which descendants hold all its records."""


def carve(store: FileStore, search: Search) -> Carved:
    """New archives with the lost ones' records. None, unless their number or their descendants prove them whole."""
    lost, candidates = search.lost, _candidates(store, search)
    parts = [part for part in candidates if _is_near(part, lost)]
    pieces, (descendants, inherited) = _find(store, search, parts, 0), _descendants(lost, candidates)
    carved = Carved(_rows_in(pieces), inherited=inherited)
    is_whole = search.is_countable and carved.rows == search.owed
    if search.in_part:
        pieces = pieces if carved.rows <= search.owed else []
    elif search.by_ancestry or (not is_whole and search.is_covered_by([carved])):
        pieces = _find(store, search, [part for part in parts if part.path in descendants], search.start)
    elif not is_whole:
        pieces = _unexpired(store, search, parts)
    partition, level, written = partition_of_file(lost[0].name), max(file.level for file in lost) + 1, list[FileRef]()
    for batch in in_rewrites(pieces, lambda piece: [piece[0]]):
        readings = (Reading(part).take(some) for part, some in batch)
        written += rewrite_records(store, partition, readings, _rows_in(batch), search.salt, level)
    return replace(carved, files=tuple(replace(file, share=lost[0].share) for file in written))


def meet(one: FileRef | Group, other: FileRef | Group) -> bool:
    """Whether they share minutes, and positions too."""
    return one.start < other.end and other.start < one.end and one.first <= other.last and other.first <= one.last


def _candidates(store: FileStore, search: Search) -> list[ScanPart]:
    def lacks_rivals(origin: Origin) -> bool:
        apart = (file.version <= origin.position and inherited_from(origin, file) is None for file in search.rivals)
        return origin.names_all and all(apart)

    def is_of_share(part: ScanPart) -> bool:
        if origin := origin_of(part.path):
            return origin.share == share and (origin.position >= search.merged_after or lacks_rivals(origin))
        if search.needs_origin or not _is_near(part, lost):
            return False
        return not share or are_in_share(Reading(part).events(), share)

    lost, share = search.lost, search.lost[0].share
    sources = [*salvaged_archives(store, partition_of_file(lost[0].name)), *store.sources(search.strays)]
    return [part for part in _parts(sources) if is_of_share(part)]


def _is_near(part: ScanPart, lost: Sequence[FileRef]) -> bool:
    return any(meet(part.group, file) for file in lost)


def _descendants(lost: Sequence[FileRef], parts: Sequence[ScanPart]) -> tuple[set[Source], dict[str, list[Range]]]:
    """The files that descend from a lost archive, and `Carved.inherited`."""
    inherited, paths = dict[str, list[Range]](), set[Source]()
    for path, minute in {part.path: part.group.start for part in parts}.items():
        origin, end = origin_of(path), (minute // ARCHIVE_PERIOD + 1) * ARCHIVE_PERIOD
        for file in lost:
            if origin and (start := inherited_from(origin, file)) is not None:
                inherited.setdefault(file.name, []).append((start, end))
                paths.add(path)
    return paths, inherited


def _find(store: FileStore, search: Search, parts: Sequence[ScanPart], start: int) -> list[_Piece]:
    """Several salvaged archives may hold a record. It is taken from the first."""
    listed, pieces = Selection().parts(store, [*search.others, *search.found]) if parts else [], list[_Piece]()
    for part in parts:
        position, keep = _positions(part), _may_be_of(search.lost, part).any(axis=0) & (_minutes(part) >= start)
        for after, before in search.given_up:
            if _merged_at(part) < before:  # A later merge took only records that had outlived that loss.
                keep &= (position <= after) | (before <= position)
        for other in listed:
            if meet(other.group, part.group) and keep.any():
                keep &= ~np.isin(position, _positions(other))
        for other, rows in pieces:
            if other.path != part.path and meet(other.group, part.group) and keep.any():
                keep &= ~np.isin(position, _positions(other)[rows])
        if keep.any():
            pieces.append((part, keep.nonzero()[0]))
    return pieces


def _unexpired(store: FileStore, search: Search, parts: Sequence[ScanPart]) -> list[_Piece]:
    """All of the lost records that have not expired, or none, from the merges that name no ancestors.

    Merges take whole archives. So one that has a record of an archive that was listed by then has all its others.
    """
    lost, published = search.lost, [file.version for file in search.lost]

    def is_heir(part: ScanPart) -> bool:
        origin = origin_of(part.path)
        if origin is None or origin.start > search.start or origin.position < max(published):
            return False
        # After a loss, an archive may have been written again in several pieces.
        return not any(min(published) < before <= origin.position for _, before in search.given_up)

    if all(file.start >= search.start for file in lost) or any(is_scattered(file, ARCHIVE_PERIOD) for file in lost):
        return []
    pieces, is_shown = _find(store, search, [*filter(is_heir, parts)], search.start), np.zeros(len(lost), np.bool_)
    for part, rows in pieces:
        owners = _may_be_of(lost, part)[:, rows]
        is_shown |= (owners & (owners.sum(axis=0) == 1)).any(axis=1)
        is_shown |= np.isin([(file.first, file.last) for file in lost], _positions(part)[rows]).any(axis=1)
    return pieces if is_shown.all() else []


def _may_be_of(files: Sequence[FileRef], part: ScanPart) -> Mask:
    """For each file, the part's records that lie within its minutes and positions."""
    position, minute, within = _positions(part), _minutes(part), np.zeros((len(files), part.group.rows), np.bool_)
    for row, file in zip(within, files, strict=True):
        if meet(part.group, file):
            row[:] = (file.first <= position) & (position <= file.last) & (file.start <= minute) & (minute < file.end)
    return within


def _merged_at(part: ScanPart) -> int:
    return origin.position if (origin := origin_of(part.path)) else 0


def _rows_in(pieces: Sequence[_Piece]) -> int:
    return sum(len(rows) for _, rows in pieces)


def _minutes(part: ScanPart) -> Integers:
    return np.asarray(Reading(part).stored("time").to_numpy() // MINUTE_MS)


def _parts(sources: Sequence[Source]) -> Iterator[ScanPart]:
    for path in sources:
        with contextlib.suppress(Damaged, MissingFiles):  # Its job may never have finished it.
            yield from (ScanPart(path, number, group) for number, group in enumerate(groups_of(path)))


def _positions(part: ScanPart) -> Integers:
    return np.asarray(Reading(part).stored("position").to_numpy())
