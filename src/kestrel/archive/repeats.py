"""Brings together the records that may share an id, wherever they lie, for the definition to judge in log order."""

from collections.abc import Sequence
from dataclasses import replace
from typing import NamedTuple

import numpy as np

from kestrel.archive.scan import Reading, ScanPart, Selection, as_mask
from kestrel.archive.series import Integers, distinct, sort_order
from kestrel.counting.definition import id_keys
from kestrel.counting.epoch import Schedule
from kestrel.counting.identities import BY_ID, Identity, identity_ranges, keys_under, own_ranges
from kestrel.counting.ids import Ids
from kestrel.counting.text import Keys, Mask
from kestrel.resources import total_memory
from kestrel.settings import Settings
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

_STRIDE = 2**16
_NO_ROWS = np.empty(0, np.int64)
_KEPT_BYTES, _KEPT_PARTS = min(2**28, total_memory() // 16), 64
"""The ids of row groups of that size in all stay in memory for a second pass, and their files stay open."""


class Sightings(NamedTuple):
    """All that the definition needs to find duplicates."""

    keys: Keys
    minute: Integers
    position: Integers

    @classmethod
    def of(cls, reading: Reading, salt: bytes, identity: Identity = BY_ID) -> "Sightings":
        columns = reading.events()
        return cls(keys_under(identity, columns, salt), columns.minute, reading.stored("position").to_numpy())

    @classmethod
    def join(cls, pieces: Sequence["Sightings"]) -> "Sightings":
        return cls(*(np.concatenate(column) for column in zip(*pieces, strict=True)))

    def take(self, rows: Integers) -> "Sightings":
        return Sightings(self.keys.take(rows, axis=0), self.minute.take(rows), self.position.take(rows))

    def duplicates(self, settings: Settings) -> Mask:
        return self.duplicates_under(settings)[0]

    def duplicates_under(self, *alternatives: Settings) -> list[Mask]:
        rows = suspects(self.keys)
        rows = rows.take(sort_order(self.position.take(rows)))
        found = [np.zeros(len(self.position), np.bool_) for _ in alternatives]
        for duplicate, settings in zip(found, alternatives, strict=True):
            duplicate[rows] = Ids(settings).mark_keys(self.keys.take(rows, axis=0), self.minute.take(rows))
        return found


class Sieve:
    """Passes the keys that it was made from, and about one in 64 of the rest."""

    def __init__(self, keys: Keys) -> None:
        self._bits = min(len(keys).bit_length() + 6, 26)
        self._open = np.zeros(2**self._bits, np.bool_)
        self._open[self._slots(keys)] = True

    def sift(self, sightings: Sightings) -> Sightings:
        return sightings.take(self.passes(sightings.keys).nonzero()[0])

    def passes(self, keys: Keys) -> Mask:
        return self._open.take(self._slots(keys))

    def _slots(self, keys: Keys) -> Integers:
        return (keys[:, 1] >> np.uint64(64 - self._bits)).view(np.int64)


class Hashes:
    """Finds the repeated ones among many hashes, with one sort and 8 bytes for each.

    A hash's low bits make way for its index, so a few that are merely alike are reported too.
    """

    def __init__(self, most: int) -> None:
        self._words = np.empty(most, np.uint64)
        self._index_bits = np.uint64(2 ** most.bit_length() - 1)
        self.count = 0

    def add(self, hashes: Keys) -> None:
        words = self._words[self.count : self.count + len(hashes)]
        np.bitwise_and(hashes, ~self._index_bits, out=words)
        words |= np.arange(self.count, self.count + len(hashes), dtype=np.uint64)
        self.count += len(hashes)

    def repeated(self) -> Integers:
        """The ascending indexes of all the copies. Call it once."""
        words = self._words[: self.count]
        words.sort()
        found = [np.empty(0, np.uint64)]
        for start in range(0, len(words), _STRIDE):
            stretch = words[start : start + _STRIDE + 1]
            pairs = ((stretch[1:] ^ stretch[:-1]) <= self._index_bits).nonzero()[0]
            found += [stretch.take(pairs), stretch.take(pairs + 1)]
        return distinct((np.concatenate(found) & self._index_bits).view(np.int64))


def suspects(keys: Keys) -> Integers:
    """The indexes of all the keys that occur twice, and of very few others."""
    hashes = Hashes(len(keys))
    hashes.add(keys[:, 0])
    return hashes.repeated()


def is_unjudged(selection: Selection, parts: Sequence[ScanPart], schedule: Schedule) -> bool:
    """Whether their `duplicate` column won't do: it was written while a file was absent, or by another identity.

    Only the selected minutes count. A part may also hold expired ones, whose definition may be uninstalled.
    """
    if not all(part.group.definition for part in parts):
        return True
    start, end = min((part.group.start for part in parts), default=0), max((p.group.end for p in parts), default=0)
    edges = selection.minutes.edges
    return bool(edges and own_ranges(schedule, max(start, edges[0]), min(end, edges[-1])))


def find_duplicates(
    store: FileStore, settings: Settings, files: Sequence[FileRef], selection: Selection, schedule: Schedule
) -> dict[ScanPart, Integers]:
    """The rows of each part that are duplicates under their minutes' epochs, whatever the archive's verdicts say.

    Every part that has a selected record is listed, also if it has no duplicate.
    """
    found: dict[ScanPart, Integers] = {}
    edges = selection.minutes.edges
    for start, end, identity in identity_ranges(schedule, edges[0], edges[-1]) if edges else ():
        if (minutes := selection.minutes.within(start, end)).edges:
            for judge in (identity, BY_ID) if identity.exempt else (identity,):
                for part, rows in _find(store, settings, files, replace(selection, minutes=minutes), judge).items():
                    own = rows
                    if identity.exempt and len(rows):
                        position = Reading(part).stored("position").to_numpy().take(rows)
                        own = rows[identity.exempts(position) == (judge == BY_ID)]
                    found[part] = np.append(found[part], own) if part in found else own
    return found


def _find(
    store: FileStore, settings: Settings, files: Sequence[FileRef], selection: Selection, identity: Identity
) -> dict[ScanPart, Integers]:
    """Of the selected minutes only.

    A first pass reads only ids. The few records whose ids it meets twice are all that the definition has to judge.
    """
    nearby = Selection(selection.minutes.widen(settings.dedup_minutes), 0, selection.through, selection.advertisers)
    parts = nearby.parts(store, files)
    hashes, starts = Hashes(sum(part.group.rows for part in parts)), []
    kept, room = {}, _KEPT_BYTES
    for part in parts:
        starts.append(hashes.count)
        reading = nearby.open(part)
        if (room := room - max(part.group.size, _KEPT_BYTES // _KEPT_PARTS)) >= 0:
            kept[part] = reading
        hashes.add(_fingerprints(reading) if identity == BY_ID else keys_under(identity, reading.events(), b"")[:, 0])
    repeated = hashes.repeated()
    del hashes
    rows, sightings = {}, []
    for part, start, indexes in zip(parts, starts, np.split(repeated, repeated.searchsorted(starts))[1:], strict=True):
        if len(indexes):
            reading = kept.pop(part) if part in kept else nearby.open(part)
            rows[part] = reading.numbers(indexes - start)
            sightings.append(Sightings.of(reading.take(indexes - start), settings.comparing_salt, identity))
    found = dict.fromkeys(parts, _NO_ROWS)
    if not rows:
        return found
    everyone = Sightings.join(sightings)
    selected = everyone.duplicates(settings) & selection.minutes.contains(everyone.minute)
    verdicts = np.split(selected, np.cumsum([*map(len, rows.values())])[:-1])
    return found | {part: own[duplicate] for (part, own), duplicate in zip(rows.items(), verdicts, strict=True)}


def _fingerprints(reading: Reading) -> Keys:
    """Equal for records with equal keys. A UUID is not printed for this: an id is always stored in the same form."""
    uuids = reading.stored("id_uuid")
    if uuids.null_count == len(uuids):
        return id_keys(reading.events())[:, 0]
    words = np.frombuffer(uuids.buffers()[1], np.uint64, 2 * len(uuids), 16 * uuids.offset)
    fingerprints = words[::2] * np.uint64(0x9E3779B97F4A7C15)
    fingerprints ^= fingerprints >> np.uint64(32)
    fingerprints += words[1::2]
    fingerprints *= np.uint64(0xD6E8FEB86659FD93)
    if uuids.null_count:
        texts = as_mask(uuids.is_null()).nonzero()[0]
        fingerprints[texts] = id_keys(reading.take(texts).events())[:, 0]
    return fingerprints
