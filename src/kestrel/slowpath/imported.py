"""One filter of the late records that a worker has archived, so that an import need not probe each row group's.

Each step adds row groups to the minutes that it touches, so that took quadratic time. See `journal/linear-imports.md`.
"""

from bisect import bisect_left

import numpy as np

from kestrel.archive.index import Bloom
from kestrel.archive.parquet import Group
from kestrel.counting.shares import Share
from kestrel.counting.text import Keys, Mask
from kestrel.timeline.files import FileRef

BITS = 24
"""For each key, and one false hit in 24,000 probes."""
LEVELS = 2**16, 2**18, 2**20, 2**22, 2**24, 2**24
"""The keys in each filter. All six take 112 MiB, and later records are then looked for in their row groups."""
IMPORT_RECORDS, IDLE_MINUTES = 1000, 30
"""It is forgotten once no step has had so many late records for so long."""


class Imported:
    """It has the key of every late record of one log in the positions (after, through], and of the `learned`."""

    def __init__(self, share: Share | None, after: int, closed_until: int) -> None:
        self.share = share
        self.after = self.through = after
        self.learned: set[tuple[str, int]] = set()
        """Row groups that the worker had to read, each as its archive's name and its number."""
        self._filters: list[Bloom] = []
        self._room = 0
        self._closings = [(after, closed_until)]
        """After each of these positions, records before that minute were late."""
        self._busy_at = closed_until

    def is_idle(self, closed_until: int) -> bool:
        return closed_until > self._busy_at + IDLE_MINUTES

    def add(self, after: int, through: int, closed_until: int, keys: Keys) -> None:
        """Takes the keys of all late records of a step."""
        if len(keys) >= IMPORT_RECORDS:
            self._busy_at = closed_until
        if not after <= self.through < through or not self._has_room(len(keys)):
            return
        if closed_until > self._closings[-1][1]:
            self._closings.append((self.through, closed_until))
        self._add(keys)
        self.through = through

    def would_learn(self, group: Group, probed: int) -> bool:
        """For a row group that must be read, since its filter has passed some of so many keys."""
        return probed >= IMPORT_RECORDS and self._has_room(group.rows)

    def learn(self, archive: str, number: int, keys: Keys) -> None:
        """Takes all the keys of a row group."""
        self._add(keys)
        self.learned.add((archive, number))

    def _has_room(self, keys: int) -> bool:
        return keys <= self._room + sum(LEVELS[len(self._filters) :])

    def _add(self, keys: Keys) -> None:
        while len(keys):
            if not self._room:
                self._room = LEVELS[len(self._filters)]
                self._filters.append(Bloom(self._room, BITS))
            some, keys = keys[: self._room], keys[self._room :]
            self._filters[-1].add(some)
            self._room -= len(some)

    def covers(self, records: FileRef | Group, share: Share | None) -> bool:
        """Whether it has all their keys."""
        if not (share == self.share and self.after < records.first and records.last <= self.through):
            return False
        return records.end <= self._closings[bisect_left(self._closings, (records.first,)) - 1][1]

    def may_hold(self, keys: Keys) -> Mask:
        found = np.zeros(len(keys), np.bool_)
        for each in self._filters:
            found |= each.may_hold(keys)
        return found
