"""Keeps a partition's stripes on few, disjoint trios of machines. See `journal/placing-stripes.md`.

A stripe stops when two of its machines fail, and its whole partition is then stale. So the fewer pairs of machines
share a stripe, the fewer double failures matter.
"""

from collections import Counter
from collections.abc import Sequence
from itertools import combinations

Machines = Sequence[str]


class Trios:
    """The machines of one partition's stripes."""

    def __init__(self) -> None:
        self._machines: Counter[str] = Counter()
        self._pairs: Counter[tuple[str, str]] = Counter()

    def move(self, old: Machines, new: Machines) -> None:
        self._machines.subtract(old)
        self._machines.update(new)
        self._pairs.subtract(_pairs(old))
        self._pairs.update(_pairs(new))

    def mates(self, machine: str) -> set[str]:
        """The machines that share a stripe with it."""
        return {other for pair, count in self._pairs.items() if count and machine in pair for other in pair} - {machine}

    def misfit(self, others: Machines, machine: str) -> int:
        """0 if the machine already shares stripes with all the others, 1 if it is in no trio yet, and otherwise 2."""
        if all(self._pairs[min(other, machine), max(other, machine)] for other in others):
            return 0
        return 2 if self._machines[machine] else 1

    def pairs_added(self, old: Machines, new: Machines) -> int:
        """How many more pairs would share a stripe after this move."""
        before, after = _pairs(old), _pairs(new)
        added = sum(not self._pairs[pair] for pair in after - before)
        return max(0, added - sum(self._pairs[pair] == 1 for pair in before - after))


def _pairs(machines: Machines) -> set[tuple[str, str]]:
    return set(combinations(sorted(machines), 2))
