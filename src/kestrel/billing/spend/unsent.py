"""The provisional counts that a leader has not yet sent to its sheet. Pure.

Nearly every advertiser has new events at every look, and few can have spent a budget with them. So the leader adds up
the most that each one's events can have cost, and copies its campaigns only when that uses up its allowance.
"""

from collections import defaultdict
from itertools import repeat

import numpy as np
from numpy.typing import NDArray

from kestrel.billing.spend.messages import Allowances
from kestrel.counting.spaces import CAMPAIGNS
from kestrel.counting.tallies import Tallies
from kestrel.counting.text import utf8

Changed = dict[int, list[str]]
"""Advertisers, by minute."""


class Unsent:
    """For one sheet. Its arrays have a place for each advertiser with budgets."""

    def __init__(self) -> None:
        self._advertisers: defaultdict[int, set[str]] = defaultdict(set)
        """By minute."""
        self._places: dict[str, int] = {}
        self._names, self._encoded = np.empty(0, object), np.empty(0, object)
        self._allowances = Allowances([], np.zeros((0, 2)), np.zeros(0), np.zeros(0, np.int64))
        self._cost = np.zeros(0)
        """The most that the unsent events can have cost."""
        self._noted: dict[int, NDArray[np.int64]] = {}
        """By minute, the valid impressions and clicks that have been noted. Too low a number only hastens a copy."""

    def __bool__(self) -> bool:
        return any(self._advertisers.values())

    def allow(self, allowances: Allowances) -> None:
        """Takes the outcome of each update of the sheet."""
        self._allowances = allowances
        if added := allowances.added:
            self._places.update((name, place) for place, name in enumerate(added, len(self._places)))
            self._names = np.append(self._names, np.array(added, object))
            self._encoded = np.append(self._encoded, np.array([*map(utf8, added)], object))
            self._cost = np.pad(self._cost, (0, len(added)))
            self._noted = {minute: np.pad(each, ((0, len(added)), (0, 0))) for minute, each in self._noted.items()}

    def note(self, tallies: Tallies, changed: Changed, exact_until: int) -> None:
        self._noted = {minute: each for minute, each in self._noted.items() if minute >= exact_until}
        for minute, names in changed.items():
            self._advertisers[minute].update(names)
            if self._places:
                places = np.fromiter(map(self._places.get, names, repeat(-1)), np.int64, len(names))
                self._add_cost(tallies, minute, places[places >= 0])

    def _add_cost(self, tallies: Tallies, minute: int, places: NDArray[np.int64]) -> None:
        if minute not in self._noted:
            self._noted[minute] = np.zeros((len(self._places), 2), np.int64)
        counts = tallies.totals(self._encoded[places].tolist(), minute, minute + 1)[minute][CAMPAIGNS][:-1, :2]
        more, self._noted[minute][places] = counts - self._noted[minute][places], counts
        self._cost[places] += (more * self._allowances.prices[places]).sum(axis=1)
        self._cost[places[self._allowances.since[places] > minute]] = np.inf

    def take_urgent(self) -> Changed:
        """Those that can change the state of a budget."""
        places = np.flatnonzero(self._cost >= self._allowances.amount)
        self._cost[places], urgent, taken = 0, set(self._names[places].tolist()), Changed()
        for minute, names in self._advertisers.items():
            if some := urgent & names:
                names -= some
                taken[minute] = [*some]
        return taken

    def take_all(self) -> Changed:
        taken = {minute: [*names] for minute, names in self._advertisers.items() if names}
        self._advertisers.clear()
        self._cost[:] = 0
        return taken

    def forget(self) -> None:
        """For a fold that was counted afresh, and is sent whole."""
        self.take_all()
        self._noted.clear()
