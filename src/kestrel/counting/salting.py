"""Moves the folds of a history that began without a salt over to salted keys, while they run.

Old runs hold unsalted keys, and can't be converted. So the minutes from `LaterSalt.since` on are judged by salted keys,
and earlier ones by unsalted keys. A record within the dedup window of that minute is remembered under both.
See `journal/bugs/bug-130-ids-hashed-without-a-key.md`.
"""

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.columns import Columns
from kestrel.counting.definition import id_keys, shifts
from kestrel.counting.text import Keys
from kestrel.settings import Settings

_ALL = slice(None)


class Keying:
    """The keys under which a fold looks for a batch's records, and remembers them. Nearly always, each has one."""

    def __init__(self, minute: NDArray[np.int64], settings: Settings) -> None:
        self._settings = settings
        self.rows: slice | NDArray[np.intp] = _ALL
        """The record of each key."""
        self._judging: slice | NDArray[np.intp] = _ALL
        """For each record, the key that gives its verdict."""
        self._unsalted = 0
        """So many keys, which come first, lack the later salt."""
        if later := settings.later_salt:
            start, end = settings.dedup_reach(later.since, later.since)
            if len(old := (minute < end).nonzero()[0]):
                new = (minute >= start).nonzero()[0]
                self.rows, self._unsalted = np.concatenate([old, new]), len(old)
                judging = np.concatenate([minute[old] < later.since, minute[new] >= later.since]).nonzero()[0]
                self._judging = np.empty(len(minute), np.intp)
                self._judging[self.rows[judging]] = judging
        self.minute = minute[self.rows]

    def keys(self, columns: Columns, index_keys: Keys | None = None) -> Keys:
        """A caller that has the records' keys for the index saves hashing their ids again."""
        keys = (id_keys(columns, self._settings.salt) if index_keys is None else index_keys)[self.rows]
        if not (later := self._settings.later_salt):
            return keys
        shifted = shifts(columns.text("advertiser"), later.salt)[self.rows]
        shifted[: self._unsalted] = 0
        shifted += keys
        return shifted

    def verdicts(self, flags: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """Takes the flags of the keys, and gives those of the records."""
        return flags[self._judging]
