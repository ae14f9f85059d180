"""Writes lost archives again from merged ones that no log lists. Merging keeps each record's position."""

import contextlib
from collections.abc import Iterator, Sequence

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel.archive.parquet import Group, groups_of
from kestrel.archive.scan import Part, Reading, Selection
from kestrel.archive.series import Integers
from kestrel.counting.routing import are_in_share
from kestrel.errors import Damaged
from kestrel.settings import MINUTE_MS
from kestrel.slowpath.compaction import REWRITE_BYTES, rewrite_records
from kestrel.storage.salvage import salvaged_archives
from kestrel.storage.store import FileStore, MissingFiles, Source, partition_of_file
from kestrel.timeline.files import FileRef

_Piece = tuple[Part, Integers]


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


def carve(store: FileStore, search: Search) -> tuple[FileRef, ...]:
    """New archives with the lost ones' records. It takes no record that they lacked, so the right number means all."""
    lost, salt, pieces = search.lost, search.salt, list(_find(store, search))
    if sum(len(rows) for _, rows in pieces) != sum(file.rows for file in lost):
        return ()
    partition, level, written = partition_of_file(lost[0].name), max(file.level for file in lost) + 1, list[FileRef]()
    for batch in _batches(pieces):
        readings = (Reading(part).take(rows) for part, rows in batch)
        written += rewrite_records(store, partition, readings, sum(len(rows) for _, rows in batch), salt, level)
    return tuple(replace(file, share=lost[0].share) for file in written)


def meet(one: FileRef | Group, other: FileRef | Group) -> bool:
    """Whether they share minutes, and positions too."""
    return one.start < other.end and other.start < one.end and one.first <= other.last and other.first <= one.last


def _find(store: FileStore, search: Search) -> Iterator[_Piece]:
    """Several salvaged archives may hold a record. It is taken from the first."""
    lost, share = search.lost, search.lost[0].share
    sources = [*salvaged_archives(store, partition_of_file(lost[0].name)), *store.sources(search.strays)]
    parts = [part for part in _parts(sources) if any(meet(part.group, file) for file in lost)]
    parts = [part for part in parts if not share or are_in_share(Reading(part).events(), share)]  # No merge mixes them.
    listed = Selection().parts(store, search.others) if parts else []
    for number, part in enumerate(parts):
        reading, keep = Reading(part), np.zeros(part.group.rows, np.bool_)
        position, minute = _positions(part), reading.stored("time").to_numpy() // MINUTE_MS
        for file in (file for file in lost if meet(part.group, file)):
            keep |= (file.first <= position) & (position <= file.last) & (file.start <= minute) & (minute < file.end)
        for after, before in search.given_up:
            keep &= (position <= after) | (before <= position)
        for other in (*listed, *parts[:number]):
            if other.path != part.path and meet(other.group, part.group) and keep.any():
                keep &= ~np.isin(position, _positions(other))
        if keep.any():
            yield part, keep.nonzero()[0]


def _parts(sources: Sequence[Source]) -> Iterator[Part]:
    for path in sources:
        with contextlib.suppress(Damaged, MissingFiles):  # Its job may never have finished it.
            yield from (Part(path, number, group) for number, group in enumerate(groups_of(path)))


def _positions(part: Part) -> Integers:
    return np.asarray(Reading(part).stored("position").to_numpy())


def _batches(pieces: Sequence[_Piece]) -> Iterator[list[_Piece]]:
    batch, size = list[_Piece](), 0
    for piece in pieces:
        if batch and size + piece[0].group.size > REWRITE_BYTES:
            yield batch
            batch, size = [], 0
        batch.append(piece)
        size += piece[0].group.size
    yield batch
