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
        self._uncounted: set[str] = set()
        """They have just got budgets, so their unsent events were not counted."""
        self._counts: dict[int, NDArray[np.int64]] = {}
        """By minute, the valid impressions and clicks: as last noted, and at least as last sent."""

    def __bool__(self) -> bool:
        return any(self._advertisers.values())

    def allow(self, allowances: Allowances) -> None:
        """Takes the outcome of each update of the sheet."""
        self._allowances = allowances
        if added := allowances.added:
            self._places.update((name, place) for place, name in enumerate(added, len(self._places)))
            self._names = np.append(self._names, np.array(added, object))
            self._encoded = np.append(self._encoded, np.array([*map(utf8, added)], object))
            self._uncounted.update(added)
            padding = (0, 0), (0, len(added)), (0, 0)
            self._counts = {minute: np.pad(each, padding) for minute, each in self._counts.items()}

    def note(self, tallies: Tallies, changed: Changed) -> None:
        for minute, names in changed.items():
            self._advertisers[minute].update(names)
            if self._places:
                places = np.fromiter(map(self._places.get, names, repeat(-1)), np.int64, len(names))
                places = places[places >= 0]
                if minute not in self._counts:
                    self._counts[minute] = np.zeros((2, len(self._places), 2), np.int64)
                totals = tallies.totals(self._encoded[places].tolist(), minute, minute + 1)
                self._counts[minute][0, places] = totals[minute][CAMPAIGNS][:-1, :2]

    def forget(self, until: int) -> None:
        """The sheet gets the earlier minutes in another way."""
        for by_minute in self._advertisers, self._counts:
            for minute in [minute for minute in by_minute if minute < until]:
                del by_minute[minute]

    def take_urgent(self) -> Changed:
        """Those that can change the state of a budget."""
        _, prices, amount, since = self._allowances
        cost, taken = np.zeros(len(amount)), Changed()
        for minute, (noted, sent) in self._counts.items():
            more = noted - sent
            cost += more[:, 0] * prices[:, 0] + more[:, 1] * prices[:, 1]
            cost[(since > minute) & (more[:, 0] + more[:, 1] > 0)] = np.inf
        places = np.flatnonzero(cost >= amount)
        for noted, sent in self._counts.values():
            sent[places] = noted[places]
        urgent, self._uncounted = self._uncounted.union(self._names[places].tolist()), set()
        for minute, names in self._advertisers.items():
            if some := urgent & names:
                names -= some
                taken[minute] = [*some]
        return taken

    def take_all(self) -> Changed:
        taken = {minute: [*names] for minute, names in self._advertisers.items() if names}
        self._advertisers.clear()
        for noted, sent in self._counts.values():
            sent[:] = noted
        return taken
