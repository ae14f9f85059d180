"""Tells rows that were copied from rows that are equal by chance, in whatever order a file has them."""

from functools import cached_property

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from kestrel.audit.marks import MARK, Mark, Marks, known_fields
from kestrel.counting.text import Text, hash_keys
from kestrel.loading.rows import Integers, Mask

LONG_RUN = 24
"""Independent logs have a row equally often with a probability of at most 0.37, and so many in a row hardly ever."""
NEIGHBOURS = 32
FALSE_ALARMS = 0.001
_TIME, _GROUP = 0, 1
_TIMELESS = {Mark.FIELDS: 2, Mark.CONTENT: 3}


def traits_of(events: pa.Table) -> Marks:
    """Each event's time, and hashes without it: of advertiser and type, of the known fields, and of all."""
    group = [events[name].combine_chunks() for name in ("advertiser", "type")]
    fields, extra = known_fields(events), events["extra"].combine_chunks().fill_null("")
    hashes = [hash_keys(*map(Text.from_arrow, each))[:, 0] for each in (group, [fields], [fields, extra])]
    return np.stack([events["time"].to_numpy().astype(MARK), *hashes], axis=1)


def occurrences(marks: Marks, ordered: Marks) -> Integers:
    return np.searchsorted(ordered, marks, "right") - np.searchsorted(ordered, marks)


class Sample:
    """One file's rows, as evidence of how often independent rows are equal."""

    def __init__(self, marks: Marks, traits: Marks) -> None:
        self.marks, self.times, self._traits = marks, traits[:, _TIME].view(np.int64), traits
        self._chances: dict[Mark, tuple[Integers, NDArray[np.float64]]] = {}

    @cached_property
    def _orders(self) -> tuple[Integers, Integers]:
        """By time, and by time among rows that are otherwise equal."""
        time, fields = self._traits[:, _TIME], self._traits[:, _TIMELESS[Mark.FIELDS]]
        return np.lexsort((fields, time)), np.lexsort((time, fields))

    def has_run(self, which: Mask, matches: Mask, unit: Mark) -> bool:
        """Whether many of these rows match in a row, as where two reports cover the same hours or campaign."""
        for order in self._orders if np.count_nonzero(matches) >= LONG_RUN else ():
            order = order[which[order]]
            order = order[np.sort(np.unique(self.marks[order, unit], return_index=True)[1])]
            if np.diff(np.flatnonzero(~matches[order]), prepend=-1, append=len(order)).max() > LONG_RUN:
                return True
        return False

    def is_unlikely(self, matches: Mask, kind: Mark, meetings: int, tries: int = 1) -> bool:
        """Whether far more rows match than they would by chance, in `meetings` of a row and an event of its time."""
        at = np.flatnonzero(matches)
        if not len(at):
            return False
        at = at[np.unique(self.marks[at, kind], return_index=True)[1]]
        counts, chances = self._chance(kind)
        # The rarest first, so that rows without a user don't drown out those with one.
        at, found = at[np.argsort(counts[at], kind="stable")], np.arange(1, len(at) + 1)
        expected = max(meetings, len(at)) * chances[at].cumsum() / found
        surprise = found * np.log(found / expected) - found + expected  # Chernoff's bound for a Poisson count.
        return bool(((found > 2 * expected) & (surprise > np.log(tries / FALSE_ALARMS))).any())

    def _chance(self, kind: Mark) -> tuple[Integers, NDArray[np.float64]]:
        """For each row, how many differ from it only in time, and how likely an event of its time is to equal it."""
        if kind not in self._chances:
            time, group, rest = self._traits[:, [_TIME, _GROUP, _TIMELESS[kind]]].T
            counts = _counts(rest)
            # Good and Turing's estimate: if few values occur twice, one that occurs once is rarer than it looks.
            _, once, twice = np.bincount(counts, minlength=3)[:3].tolist()
            single = min(1, (twice + 2) / max(1, once))
            overall = np.where(counts > 1, counts, single) / _counts(group)
            period = (np.searchsorted(np.sort(time), time) // NEIGHBOURS).astype(MARK)
            nearby = (_counts(rest + period) - 1) / np.maximum(1, _counts(group + period) - 1)
            self._chances[kind] = counts, np.maximum(overall, nearby)
        return self._chances[kind]


def _counts(marks: Marks) -> Integers:
    _, which, counts = np.unique(marks, return_inverse=True, return_counts=True)
    return counts[which]
