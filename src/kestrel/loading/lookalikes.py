"""Finds the rows that made ids would get wrong: those that look like events which were imported before.

An id can't say whether a row is new. A moved row has another id and would count again, and a row of another file
may have the same id and would not count. So the rows' marks are compared with the cluster's before any is sent.
"""

from collections.abc import Sequence
from itertools import pairwise
from typing import NamedTuple

import numpy as np
import pyarrow as pa

from kestrel.audit.marks import MARK, Mark, Marks, marks_of
from kestrel.client.transport import Transport
from kestrel.errors import Invalid
from kestrel.loading.chance import Sample, occurrences, traits_of
from kestrel.loading.pairing import Index, paired, versions
from kestrel.loading.questions import Group, Questions
from kestrel.loading.rows import Events, Integers, Mask
from kestrel.settings import DAY_MINUTES, MINUTE_MS

ZONES_APART_MINUTES = 26 * 60
_ASKED = [kind for kind in Mark if kind not in (Mark.CONTENT, Mark.SALTED_CONTENT)]


class Lookalikes(NamedTuple):
    """Of each source, the lines."""

    taken: list[Integers]
    """Another event has the id, so these would not count."""
    moved: list[Integers]
    """They seem to count already, under other ids."""
    ids: list[Marks]
    """Not lines, which rows may share, but the marks of the ids of both kinds."""


class Survey:
    """All the rows of a run, in order."""

    def __init__(self, sources: int, is_salted: bool, has_zone: bool) -> None:
        self._sources, self._has_zone = sources, has_zone
        self._content = Mark.SALTED_CONTENT if is_salted else Mark.CONTENT
        self._advertisers: dict[str, int] = {}
        self._marks = [np.zeros((0, len(Mark)), MARK)]
        self._traits = [np.zeros((0, 4), MARK)]
        self._places = [np.zeros((0, 4), np.int64)]
        """Each event's source, line, advertiser and minute."""

    def add(self, source: int, events: Events) -> None:
        decoded = events.decoded()
        if not len(decoded.indexes):
            return
        table = decoded.columns.to_arrow()
        names: pa.DictionaryArray = table["advertiser"].combine_chunks().dictionary_encode()
        codes = [self._advertisers.setdefault(name, len(self._advertisers)) for name in names.dictionary.to_pylist()]
        advertisers, lines = np.array(codes)[names.indices.to_numpy()], events.lines[decoded.indexes]
        self._marks.append(marks_of(table))
        self._traits.append(traits_of(table))
        self._places.append(np.stack([np.full(len(lines), source), lines, advertisers, decoded.columns.minute], axis=1))

    def subjects(self) -> list[str]:
        """Each advertiser's days."""
        places, names = np.concatenate(self._places), list(self._advertisers)
        keys = np.unique(places[:, 3] // DAY_MINUTES * len(names) + places[:, 2])
        return [f"{key // len(names)} {names[key % len(names)]}" for key in keys.tolist()]

    async def compare(self, transport: Transport, patience: float, window_ms: int, from_line: int) -> Lookalikes:
        marks, places = np.concatenate(self._marks), np.concatenate(self._places)
        self._marks, self._places, self._traits = [marks], [places], [np.concatenate(self._traits)]
        source, line, advertiser, minute = places.T
        reach = -(-window_ms // MINUTE_MS) + 1
        questions, order = Questions(transport, patience, marks, minute), np.lexsort((minute, advertiser))
        parts = np.split(order, np.flatnonzero(np.diff(advertiser[order])) + 1)
        groups = [Group(*each) for each in zip(self._advertisers, parts, strict=False)]
        saved = await questions.ask(groups, [self._content, *_ASKED], reach)
        is_saved = np.isin(marks[:, Mark.ID] ^ marks[:, self._content], saved[:, Mark.ID] ^ saved[:, self._content])
        taken = ~is_saved & (np.isin(marks[:, Mark.ID], saved[:, Mark.ID]) | _clashes(marks, minute, reach))
        shifted = await _in_other_zones(questions, groups, saved, reach) if self._has_zone else saved[:0]
        saved = _merged(np.concatenate([saved, shifted]))
        known = is_saved | taken | np.isin(marks[:, Mark.ID], shifted[:, Mark.ID])
        of_source = [slice(*each) for each in pairwise(np.searchsorted(source, np.arange(self._sources + 1)))]
        self._pair(saved, is_saved, known, of_source)
        sent = (source > 0) | (line >= from_line)
        taken, moved = taken & sent, known & ~is_saved & ~taken & sent
        return Lookalikes(
            [line[rows][taken[rows]] for rows in of_source],
            [line[rows][moved[rows]] for rows in of_source],
            [marks[rows, Mark.ID][taken[rows] | moved[rows]] for rows in of_source],
        )

    def _pair(self, saved: Marks, is_saved: Mask, known: Mask, of_source: list[slice]) -> None:
        """Updates `known`. A file is compared with the events that no file of the run explains, and with its versions.

        So what is accepted at first is accepted again, wherever the run was interrupted.
        """
        marks, source = self._marks[0], self._places[0][:, 0]
        files = [Sample(marks[rows], self._traits[0][rows]) for rows in of_source]
        family = versions(files) if self._sources > 1 else np.zeros(1, np.int64)
        related = np.flatnonzero(np.bincount(family)[family[source]] > 1)
        strangers = saved[~np.isin(saved[:, Mark.ID], marks[:, Mark.ID])]
        among_strangers, among_related = Index(strangers, self._content), Index(marks[related], self._content)
        is_written = np.isin(marks[:, Mark.ID], saved[:, Mark.ID])
        for each, rows in enumerate(of_source):
            if known[rows].all():
                continue
            own, is_related = marks[rows], np.count_nonzero(family == family[each]) > 1
            near = related[among_related.near(own if is_related else own[:0], len(related))]
            counts = is_written[near] | ((source[near] < each) & ~known[near])
            theirs = _merged(marks[near[counts & (family[source[near]] == family[each])]])
            events = np.concatenate([strangers[among_strangers.near(own, 1)], theirs])
            is_own = np.isin(events[:, Mark.ID], own[:, Mark.ID])
            is_copy = np.isin(own[:, Mark.ID], theirs[:, Mark.ID]) & ~known[rows]  # The cluster counts an id once.
            settled = is_saved[rows] | is_copy
            crowds = among_strangers.crowds(own) + occurrences(own[:, Mark.TIME], np.sort(theirs[:, Mark.TIME]))
            found = paired(files[each], settled, known[rows] | is_copy, events[~is_own], crowds, self._content)
            known[rows] = found & ~is_copy


async def _in_other_zones(questions: Questions, groups: list[Group], near: Marks, reach: int) -> Marks:
    """The events that the same rows became under another `--tz`.

    Each question reads two more days of the log, so all rows are asked about only if a sample finds any.
    """
    kinds, reach = [Mark.ID, Mark.ROW], reach + ZONES_APART_MINUTES
    found = await questions.ask([group.sample() for group in groups], kinds, reach)
    if not np.isin(found[:, Mark.ID], near[:, Mark.ID]).all():
        found = await questions.ask(groups, kinds, reach)
    return found[~np.isin(found[:, Mark.ID], near[:, Mark.ID])]


def _clashes(marks: Marks, minute: Integers, reach: int) -> Mask:
    """The events whose id a different one of this run has, near enough in time to be a duplicate."""
    order = np.lexsort((minute, marks[:, Mark.ID]))
    ids, contents = marks[order, Mark.ID], marks[order, Mark.CONTENT]
    pairs = np.flatnonzero((ids[1:] == ids[:-1]) & (contents[1:] != contents[:-1]) & (np.diff(minute[order]) <= reach))
    clashes = np.zeros(len(marks), np.bool_)
    clashes[np.maximum(order[pairs], order[pairs + 1])] = True
    return clashes


def _merged(saved: Marks) -> Marks:
    """One row for each event. Several answers may each have shown some of its marks, and zero for the others."""
    ids, which = np.unique(saved[:, Mark.ID], return_inverse=True)
    merged = np.zeros((len(ids), len(Mark)), MARK)
    np.maximum.at(merged, which, saved)
    return merged


def leaving_out(events: Events, ids: Marks) -> Events:
    keep, decoded = np.ones(len(events.lines), np.bool_), events.decoded()
    keep[decoded.indexes] = ~np.isin(marks_of(decoded.columns.to_arrow())[:, Mark.ID], ids)
    return Events(events.lines[keep], events.json.filter(keep), events.rejects)


def refusal(found: Lookalikes, names: Sequence[str]) -> Invalid | None:
    for name, taken, moved in zip(names, found.taken, found.moved, strict=True):
        if len(taken):
            cause = (
                f"line {taken[0]:,}: a different event has the id that this row would get, so it would not count; "
                "two files begin alike, or this one was imported with other flags"
            )
        elif len(moved):
            cause = (
                f"line {moved[0]:,}: a row like this was imported before, or is in this run, so it may count twice; "
                "rows were deleted, moved or edited since, --tz was another, or another file has such rows"
            )
        else:
            continue
        grown = " If it was imported whole with these flags, and has at most grown since, pass --lookalikes send."
        or_send = "" if len(taken) else grown
        return Invalid(
            f"{name}, {cause}. Nothing was sent. Rows in doubt: {len(taken) + len(moved):,}. "
            "If no version of this file was ever imported, import it alone with --id-salt NAME, and keep that name "
            f"for it.{or_send} If another version was imported, or this one with other flags, pass --lookalikes skip "
            "to leave those rows out"
        )
    return None
