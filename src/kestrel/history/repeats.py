"""Brings together the records that may share an id, wherever they lie, for the definition to judge in log order."""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.counting.columns import Columns
from kestrel.counting.definition import ID_COLUMNS, Ids, id_keys
from kestrel.counting.text import Keys, Mask, Text, hash_keys
from kestrel.history import schema
from kestrel.history.scan import Part, Selection, as_mask
from kestrel.history.series import Integers, sort_order
from kestrel.settings import Settings
from kestrel.storage.shelf import Shelf
from kestrel.timeline.files import FileRef

SIGHTING_FIELDS = (*ID_COLUMNS, "position")


class Sightings(NamedTuple):
    """All that the definition needs to find duplicates."""

    keys: Keys
    minute: Integers
    position: Integers

    @classmethod
    def of(cls, table: pa.Table) -> "Sightings":
        columns = Columns.from_arrow(table)
        return cls(id_keys(columns), columns.minute, table["position"].to_numpy())

    @classmethod
    def join(cls, pieces: Sequence["Sightings"]) -> "Sightings":
        return cls(*(np.concatenate(column) for column in zip(*pieces, strict=True)))

    def take(self, rows: Integers) -> "Sightings":
        return Sightings(self.keys.take(rows, axis=0), self.minute.take(rows), self.position.take(rows))

    def duplicates(self, settings: Settings) -> Mask:
        order = sort_order(self.position)
        duplicate = np.empty(len(order), np.bool_)
        duplicate[order] = Ids(settings).mark_keys(self.keys.take(order, axis=0), self.minute.take(order))
        return duplicate


class Sieve:
    """Passes every value that it was given, and at most about one in 64 of the others."""

    def __init__(self, hashes: Keys) -> None:
        bits = min(len(hashes).bit_length() + 6, 28)
        self._shift = np.uint64(64 - bits)
        self._slots = np.zeros(2**bits, np.bool_)
        self._slots[(hashes >> self._shift).view(np.int64)] = True

    def passing(self, hashes: Keys) -> Integers:
        return self._slots.take((hashes >> self._shift).view(np.int64)).nonzero()[0]


def find_duplicates(
    shelf: Shelf, settings: Settings, files: Iterable[FileRef], selection: Selection
) -> dict[Part, Integers]:
    """The positions of the duplicates in each part that has any, ignoring the verdicts that the archive holds.

    A first pass keeps 8 bytes of each id. Only the ids seen twice there can matter, and the second pass fetches those.
    """
    nearby = Selection(selection.minutes.widen(settings.dedup_minutes), 0, selection.through, selection.advertisers)
    parts = nearby.parts(shelf, files)
    repeated = _repeated(nearby, parts)
    if not len(repeated):
        return {}
    sieve, suspects = Sieve(repeated), []
    for part in parts:
        table = nearby.read_stored(part, SIGHTING_FIELDS)
        suspects.append(Sightings.of(schema.unpack(table.take(sieve.passing(_fingerprints(table))))))
    verdicts = Sightings.join(suspects).duplicates(settings)
    by_part = np.split(verdicts, np.cumsum([len(each.position) for each in suspects])[:-1])
    return {part: each.position[mask] for part, each, mask in zip(parts, suspects, by_part, strict=True) if mask.any()}


def _repeated(selection: Selection, parts: Sequence[Part]) -> Keys:
    seen, count = np.empty(sum(part.group.rows for part in parts), np.uint64), 0
    for part in parts:
        fingerprints = _fingerprints(selection.read_stored(part, ["id"]))
        seen[count : count + len(fingerprints)] = fingerprints
        count += len(fingerprints)
    seen = seen[:count]
    seen.sort()
    repeated: Keys = seen[1:][seen[1:] == seen[:-1]]
    return repeated


def _fingerprints(stored: pa.Table) -> Keys:
    """Equal for equal ids. An id is always stored in the same one of its two columns."""
    uuids = schema.whole(stored["id_uuid"])
    if uuids.null_count < len(uuids):
        words = np.frombuffer(uuids.buffers()[1], np.uint64, 2 * len(uuids), 16 * uuids.offset)
        fingerprints = (words[::2] * np.uint64(0x9E3779B97F4A7C15) + words[1::2]) * np.uint64(0xD6E8FEB86659FD93)
    else:
        fingerprints = np.empty(len(uuids), np.uint64)
    if uuids.null_count:
        hashed = hash_keys(Text.from_arrow(schema.whole(stored["id_text"])))[:, 0]
        np.copyto(fingerprints, hashed, where=as_mask(uuids.is_null()))
    return fingerprints
