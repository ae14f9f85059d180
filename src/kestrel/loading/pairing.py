"""Decides from marks alone which rows of a file stand for events that have other ids."""

import numpy as np

from kestrel.audit.marks import MARK, Mark, Marks
from kestrel.loading.rows import Integers, Mask

FEWEST_MATCHES = 3
_LIKENESSES = (
    (Mark.NUMBER_AND_FIELDS, Mark.FIELDS),
    (Mark.FIELDS, Mark.FIELDS),
    (Mark.NUMBER_AND_TIME, Mark.TIME),
    (Mark.TIME, Mark.TIME),
)
"""From the strongest: what rows must share with events, and what makes rows one piece of evidence."""


def paired(rows: Marks, is_saved: Mask, known: Mask, events: Marks, content: Mark) -> Mask:
    """`known` and the rows that pair with one of `events`, whose ids no row has. Each event serves one row."""
    known, in_place, unpaired = known.copy(), known.copy(), np.ones(len(events), np.bool_)
    # Equal times show a conversion only if it added or removed a field. Other values mean another file.
    is_reshaped = ~np.isin(events[:, Mark.TIME_AND_SHAPE], rows[:, Mark.TIME_AND_SHAPE])

    def pair(kind: Mark, free: Mask | bool = True) -> None:
        left, right = np.flatnonzero(free & ~known), np.flatnonzero(unpaired)
        left = left[np.isin(rows[left, kind], events[right, kind])]
        numbered = _numbered(rows[left, kind]), _numbered(events[right, kind])
        _, of_left, of_right = np.intersect1d(*numbered, return_indices=True)
        left, right = left[of_left], right[of_right]
        known[left], in_place[left], unpaired[right] = True, rows[left, Mark.PLACE] == events[right, Mark.PLACE], False

    def resemble(which: Mask, kind: Mark, unit: Mark) -> bool:
        others = unpaired if unit == Mark.FIELDS else unpaired & is_reshaped
        return _resemble(rows[which, kind], rows[which, unit], events[others, kind], unit == Mark.FIELDS)

    pair(Mark.ROW)
    pair(content)
    for kind, unit in _LIKENESSES:
        # If the rows that are saved as they are resemble the events too, those are another file's.
        if resemble(~known, kind, unit) and not resemble(is_saved, kind, unit):
            pair(kind)
    if known.any():  # The file was imported, so single rows may have been edited.
        inside = np.arange(len(rows)) <= np.flatnonzero(known)[-1]
        for kind in Mark.NUMBER_AND_TIME, Mark.PLACE, Mark.NUMBER_AND_REST, Mark.TIME:
            witnesses = known if kind == Mark.TIME else is_saved
            if not np.isin(rows[witnesses, kind], events[unpaired, kind]).any():
                # Past the last known row, the first that fits no event was appended, and so were all after it.
                fits = inside | known | np.isin(rows[:, kind], events[unpaired, kind])
                pair(kind, np.logical_and.accumulate(fits) & (kind != Mark.NUMBER_AND_REST or _beside(known, in_place)))
    return known


def _beside(known: Mask, in_place: Mask) -> Mask:
    """The rows next to a known one that has kept its number. Elsewhere an equal number says nothing."""
    at = np.flatnonzero(known)
    after = np.searchsorted(at, np.arange(len(known)))
    return in_place[at.take(after - 1, mode="clip")] | in_place[at.take(after, mode="clip")]


def versions(fields: Marks, source: Integers, sources: int) -> Integers:
    """For each file of a run, the first of those that are versions of each other. It depends on the files alone."""
    _, firsts, counts = np.unique(fields + source.astype(MARK), return_index=True, return_counts=True)
    order = np.argsort(firsts)
    owner, prints = source[firsts[order]], fields[firsts[order]] + counts[order].astype(MARK)
    ranked = np.argsort(prints, kind="stable")
    pairs, family = np.flatnonzero(np.diff(prints[ranked]) == 0), np.arange(sources)
    for own, other in (ranked[pairs + 1], ranked[pairs]), (ranked[pairs], ranked[pairs + 1]):
        partner = np.full(len(prints), -1)
        partner[own] = owner[other]
        for each, partners in enumerate(np.split(partner, np.searchsorted(owner, np.arange(1, sources)))):
            if partners.max(initial=-1) >= 0:
                closest = np.bincount(partners[partners >= 0]).argmax()
                if _is_stretch(partners == closest, few_suffice=True):
                    first, second = sorted((family[each], family[closest]))
                    family[family == second] = first
    return family


def _resemble(own: Marks, units: Marks, others: Marks, few_suffice: bool) -> bool:
    """Whether, over a stretch of the file, marks occur just as often among the others as in it."""
    values, which, counts = np.unique(own, return_inverse=True, return_counts=True)
    others = np.sort(others)
    differs = (np.searchsorted(others, values, "right") - np.searchsorted(others, values) != counts)[which]
    matches = ~np.isin(units[np.sort(np.unique(units, return_index=True)[1])], units[differs])
    return _is_stretch(matches, few_suffice)


def _is_stretch(matches: Mask, few_suffice: bool) -> bool:
    """What is equal by chance lies scattered. What was copied is most of the stretch that it spans."""
    at = np.flatnonzero(matches)
    if len(at) < FEWEST_MATCHES:
        return few_suffice and 0 < len(at) == len(matches)
    return bool(2 * len(at) > at[-1] - at[0] + 1)


def _numbered(marks: Marks) -> Marks:
    """Adds to each mark how many equal ones precede it."""
    order = np.argsort(marks, kind="stable")
    ordered, numbered = marks[order], np.empty_like(marks)
    numbered[order] = ordered + (np.arange(len(marks)) - np.searchsorted(ordered, ordered)).astype(MARK)
    return numbered


class Index:
    """Finds the events that share a mark with some rows, so that a run doesn't cost its files times its events."""

    def __init__(self, events: Marks, content: Mark) -> None:
        kinds = Mark.ROW, content, Mark.FIELDS, Mark.TIME, Mark.PLACE, Mark.NUMBER_AND_REST  # The others imply PLACE.
        orders = {kind: np.argsort(events[:, kind]) for kind in kinds}
        self._sorted = {kind: (order, events[order, kind]) for kind, order in orders.items()}

    def near(self, rows: Marks, spare: int) -> Integers:
        """For each mark, at most twice as many as the rows have, and `spare` more."""
        found = []
        for kind, (order, marks) in self._sorted.items():
            wanted, own = np.unique(rows[:, kind], return_counts=True)
            starts, ends = np.searchsorted(marks, wanted), np.searchsorted(marks, wanted, "right")
            counts = np.minimum(ends - starts, 2 * own + spare)
            found.append(order[np.repeat(starts + counts - counts.cumsum(), counts) + np.arange(counts.sum())])
        return np.unique(np.concatenate(found))
