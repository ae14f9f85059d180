"""Keeps the click caps of a few closed minutes from step to step, or each step would read all their clicks again."""

from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from kestrel.archive.series import Integers
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.rules import Definition
from kestrel.counting.text import Mask

LEAST_CLICKS = 32
"""A minute is kept once a step has so many late clicks in it. Their advertisers have most of its clicks anyway."""
MOST_MINUTES, IDLE_MINUTES = 4, 2
"""So many are kept, until no step has had that many clicks in them for that long."""


class _Kept(NamedTuple):
    counter: Counter
    needed_at: int


class KeptCaps:
    """Each minute's counter has seen all of the minute's clicks in the log so far, of all advertisers."""

    def __init__(self) -> None:
        self._kept: dict[int, _Kept] = {}
        self._terms: object = None
        self._through: int | None = None
        self._closed_until = 0

    def begin(self, after: int, closed_until: int, terms: object) -> None:
        """A step begins. Unless it follows on from the last that has ended, under equal terms, nothing is kept."""
        kept = self._kept if (after, terms) == (self._through, self._terms) else {}
        self._kept = {minute: each for minute, each in kept.items() if closed_until <= each.needed_at + IDLE_MINUTES}
        self._terms, self._through, self._closed_until = terms, None, closed_until

    def end(self, through: int) -> None:
        """The step has put all its late clicks through `counter`."""
        self._through = through

    def counter(self, minutes: Integers, primed: Callable[[int], Counter | None]) -> "LateCounter":
        """For late clicks of these minutes. `primed` gives a counter that has seen one minute, if that can be kept."""
        distinct, clicks = np.unique(minutes, return_counts=True)
        busiest = np.argsort(-clicks, kind="stable")[:MOST_MINUTES]
        needed = {}
        for minute in distinct[busiest[clicks[busiest] >= LEAST_CLICKS]].tolist():
            if counter := self._kept.pop(minute).counter if minute in self._kept else primed(minute):
                needed[minute] = _Kept(counter, self._closed_until)
        self._kept = dict([*needed.items(), *self._kept.items()][:MOST_MINUTES])
        return LateCounter({minute: each.counter for minute, each in self._kept.items()})


class LateCounter(Counter):
    """It leaves the caps of some minutes to other counters."""

    def __init__(self, kept: Mapping[int, Counter]) -> None:
        super().__init__()
        self._kept = kept

    def has_kept(self, minutes: Integers) -> Mask:
        return np.isin(minutes, [*self._kept])

    def _cap(self, definition: Definition, cap: int, columns: Columns, records: NDArray[np.int32], out: Mask) -> None:
        minutes = columns.minute.take(records)
        for minute, counter in self._kept.items():
            if len(own := records[minutes == minute]):
                counter._cap(definition, cap, columns, own, out)
        if len(others := records[~self.has_kept(minutes)]):
            super()._cap(definition, cap, columns, others, out)
