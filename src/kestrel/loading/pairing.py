"""Decides from marks alone which rows of a file stand for events that have other ids."""

from collections.abc import Sequence

import numpy as np

from kestrel.audit.marks import MARK, Mark, Marks
from kestrel.loading.chance import Sample, occurrences
from kestrel.loading.rows import Integers, Mask

FEWEST_MATCHES = 3
CROWD, NEARLY_ALL = 3, 0.8
KNOWN_FOR_NEW = 8
"""A file with more than one new row among so many known ones is another selection, and no edited copy."""
CLOSEST_FILES = 4
"""After so many files that share rows with it by chance, a file is not compared with those that share fewer."""
_LIKENESSES = (
    (Mark.NUMBER_AND_FIELDS, Mark.FIELDS),
    (Mark.FIELDS, Mark.FIELDS),
    (Mark.NUMBER_AND_TIME, Mark.TIME),
    (Mark.TIME, Mark.TIME),
)
"""From the strongest: what rows must share with events, and what makes rows one piece of evidence."""


def paired(file: Sample, is_saved: Mask, known: Mask, events: Marks, crowds: Integers, content: Mark) -> Mask:
    """`known` and the rows that pair with one of `events`, whose ids no row has. Each event serves one row.

    `crowds` is how many such events have each row's time, also those that `events` leaves out.
    """
    rows = file.marks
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
        return _resemble(file, which, events[others, kind], crowds, kind, unit) or (
            kind == Mark.FIELDS
            and file.is_unlikely(which & np.isin(rows[:, kind], events[others, kind]), kind, int(crowds[which].sum()))
        )

    pair(Mark.ROW)
    pair(content)
    for kind, unit in _LIKENESSES:
        # If the rows that are saved as they are resemble the events too, those are another file's.
        if resemble(~known, kind, unit) and not resemble(is_saved, kind, unit):
            pair(kind)
    if known.any():  # The file was imported, so single rows may have been edited.
        for kind in Mark.NUMBER_AND_TIME, Mark.PLACE, Mark.NUMBER_AND_REST, Mark.TIME:
            fits = np.isin(rows[:, kind], events[unpaired, kind])
            if kind != Mark.TIME:
                if not fits[is_saved].any():
                    pair(kind, _edited(known, fits, np.arange(len(rows))) & _beside(known, in_place))
            elif not fits[known].any():
                is_whole = bool(fits[~known].all() and 2 * np.count_nonzero(known) >= len(rows))
                is_telling = _amid(known, file.times) | (file.times % 1000 > 0)  # Whole seconds are equal by chance.
                pair(kind, is_whole or _edited(known, fits, file.times) & is_telling)
    return known


def _amid(known: Mask, keys: Integers) -> Mask:
    return (keys >= int(keys[known].min())) & (keys <= int(keys[known].max()))


def _edited(known: Mask, fits: Mask, keys: Integers) -> Mask:
    """The rows that may have been edited, if they fit an event. Where many new rows lie, some fit by chance."""
    amid, new = _amid(known, keys), ~known & ~fits
    if int((new & amid).sum()) > max(int(known.sum()) // KNOWN_FOR_NEW, 1):
        return np.zeros(len(known), np.bool_)
    # Beyond the known rows, the first that fits no event was added, and so were all further out.
    added, first = keys[new & ~amid], keys[known].min()
    low, high = int(added[added < first].max(initial=-1)), int(added[added > first].min(initial=keys.max() + 1))
    return (keys > low) & (keys < high)


def _beside(known: Mask, in_place: Mask) -> Mask:
    """The rows next to a known one that has kept its number. Elsewhere an equal number says nothing."""
    at = np.flatnonzero(known)
    after = np.searchsorted(at, np.arange(len(known)))
    return in_place[at.take(after - 1, mode="clip")] | in_place[at.take(after, mode="clip")]


def versions(files: Sequence[Sample]) -> Integers:
    """For each file of a run, the first of those that are versions of each other. It depends on the files alone."""
    family, distinct = np.arange(len(files)), [np.unique(each.marks[:, Mark.FIELDS]) for each in files]
    owner = np.repeat(family, [len(each) for each in distinct])
    ranked = np.argsort(fields := np.concatenate(distinct), kind="stable")
    shared = np.flatnonzero(np.diff(fields[ranked]) == 0)
    pairs, counts = np.unique(owner[ranked[shared]] * len(files) + owner[ranked[shared + 1]], return_counts=True)
    misses = np.zeros(len(files), np.int64)
    for pair in pairs[np.argsort(-counts, kind="stable")].tolist():
        one, other = divmod(pair, len(files))
        if family[one] != family[other] and min(misses[one], misses[other]) < CLOSEST_FILES:
            if any(_shares(files[a], files[b].marks, len(pairs)) for a, b in ((one, other), (other, one))):
                first, second = sorted((family[one], family[other]))
                family[family == second] = first
            else:
                misses[[one, other]] += 1
    return family


def _shares(file: Sample, others: Marks, tries: int) -> bool:
    rows = file.marks
    crowds, every = occurrences(rows[:, Mark.TIME], np.sort(others[:, Mark.TIME])), np.ones(len(rows), np.bool_)
    return _resemble(file, every, others[:, Mark.FIELDS], crowds, Mark.FIELDS, Mark.FIELDS) or any(
        file.is_unlikely(np.isin(rows[:, kind], others[:, kind]), kind, int(crowds.sum()), tries)
        for kind in (Mark.FIELDS, Mark.CONTENT)
    )


def _resemble(file: Sample, which: Mask, others: Marks, crowds: Integers, kind: Mark, unit: Mark) -> bool:
    """Whether, over a stretch of these rows, marks occur just as often among the others as in them."""
    if not len(others):
        return False
    units, matches = file.marks[which, unit], which.copy()
    values, at, counts = np.unique(file.marks[which, kind], return_inverse=True, return_counts=True)
    matches[which] = ~np.isin(units, units[(occurrences(values, np.sort(others)) != counts)[at]])
    firsts, times = matches[which][np.sort(np.unique(units, return_index=True)[1])], file.marks[:, Mark.TIME]
    # Rows find their like by chance in a crowd, or in the second at which a log was cut. Then nearly all must match.
    excess = crowds - CROWD * occurrences(times, np.sort(times))
    is_crowded = max(excess[matches].sum(), excess[which].sum()) > 0
    is_weak = is_crowded or len(np.unique(file.times[matches])) == 1
    is_stretch = _is_stretch(firsts, unit == Mark.FIELDS) and (not is_weak or firsts.mean() >= NEARLY_ALL)
    return is_stretch or file.has_run(which, matches, unit)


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

    def crowds(self, rows: Marks) -> Integers:
        return occurrences(rows[:, Mark.TIME], self._sorted[Mark.TIME][1])

    def near(self, rows: Marks, spare: int) -> Integers:
        """For each mark, at most twice as many as the rows have, and `spare` more."""
        found = []
        for kind, (order, marks) in self._sorted.items():
            wanted, own = np.unique(rows[:, kind], return_counts=True)
            starts, ends = np.searchsorted(marks, wanted), np.searchsorted(marks, wanted, "right")
            counts = np.minimum(ends - starts, 2 * own + spare)
            found.append(order[np.repeat(starts + counts - counts.cumsum(), counts) + np.arange(counts.sum())])
        return np.unique(np.concatenate(found))
