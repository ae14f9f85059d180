"""Says which rule makes each event invalid. The definition decides; this only notes at which rule it did."""

import numpy as np
from numpy.typing import NDArray

from kestrel.counting.caught import Caught, added, of_type
from kestrel.counting.columns import Columns
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Schedule
from kestrel.counting.rules import Definition
from kestrel.counting.text import BOOL, UINT8, Mask

CLICK_CAP = "max_clicks_per_user"
OWN_RULE = "definition"
"""A plugin's version of the definition blocks the event, and none of the epoch's rules does."""


class Explainer(Counter):
    """A counter whose mark for an invalid event is a place in `rules`."""

    _MARK = UINT8

    def __init__(self) -> None:
        super().__init__()
        self.rules: list[str | None] = [None, CLICK_CAP]  # The cap marks a click with true, which is 1.

    def explain(self, columns: Columns, schedule: Schedule, where: Mask) -> NDArray[np.uint8]:
        """0 for a record that is valid or not selected. Give clicks in log order, or the cap marks the wrong ones."""
        marks: NDArray[np.uint8] = self._judge(columns, schedule, np.ascontiguousarray(where)).view(UINT8) * where
        return marks

    def kinds_of(self, columns: Columns, marks: NDArray[np.uint8]) -> NDArray[np.uint8]:
        """What `classify` would have given, from the result of `explain`."""
        return self._kinds(columns, marks.astype(BOOL))

    def _blocked(self, definition: Definition, columns: Columns, where: Mask) -> Mask:
        marks, blocked = np.zeros(len(columns), UINT8), np.zeros(len(columns), BOOL)
        for rule in definition.apply_rules(columns, blocked):
            marks += (blocked & (marks == 0)).view(UINT8) * self._place(rule)
        if definition.has_own_rule:
            marks[marks == 0] = self._place(OWN_RULE)
            marks *= definition.blocked(columns)
        return marks  # type: ignore[return-value]

    def _place(self, rule: str) -> np.uint8:
        if rule not in self.rules:
            self.rules.append(rule)
        return np.uint8(self.rules.index(rule))


class Catcher(Counter):
    """A counter that adds up what each rule catches. That is far cheaper than marking each event."""

    def __init__(self) -> None:
        super().__init__()
        self.caught: Caught = {}

    def prime(self, columns: Columns, schedule: Schedule) -> None:
        caught = self.caught
        super().prime(columns, schedule)
        self.caught = caught

    def _blocked(self, definition: Definition, columns: Columns, where: Mask) -> Mask:
        decided = definition.blocked(columns) if definition.has_own_rule else None
        left = where.copy() if decided is None else where & decided
        blocked = np.zeros(len(columns), BOOL)
        for rule in definition.apply_rules(columns, blocked):
            self._note(rule, columns, failing := left & blocked)
            left ^= failing
        if decided is None:
            return blocked
        self._note(OWN_RULE, columns, left)
        return decided

    def _cap(self, definition: Definition, cap: int, columns: Columns, records: NDArray[np.int32], out: Mask) -> None:
        before = out.copy()
        super()._cap(definition, cap, columns, records, out)
        self._note(CLICK_CAP, columns, out > before)

    def _note(self, rule: str, columns: Columns, failing: Mask) -> None:
        if own := caught_in(rule, columns, failing):
            self.caught = added(self.caught, own)


def caught_in(rule: str, columns: Columns, failing: Mask) -> Caught:
    caught: Caught = {}
    if events := int(np.count_nonzero(columns.built_in(failing))):
        clicks = int(np.count_nonzero(failing & columns.click))
        caught[rule] = events - clicks, clicks
    if types := columns.types:
        for name, events in zip(types.names, np.bincount(types.numbers[failing]).tolist(), strict=False):
            if events and name in types.added:
                caught |= of_type(rule, name, events)
    return caught
