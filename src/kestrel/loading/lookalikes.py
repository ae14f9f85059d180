"""Finds the rows that made ids would get wrong: those that look like events which were imported before.

An id can't say whether a row is new. A moved row has another id and would count again, and a row of another file
may have the same id and would not count. So the rows' marks are compared with the cluster's before any is sent.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
import pyarrow as pa

from kestrel.audit.marks import MARK, Mark, Marks, marks_of
from kestrel.client.asynchronous import LOG_SILENCE_S
from kestrel.client.tasks import task_group
from kestrel.client.transport import Request, Transport
from kestrel.errors import Expired, Invalid
from kestrel.loading.rows import Events, Integers, Mask
from kestrel.settings import END_OF_TIME, MINUTE_MS

ROWS_IN_QUESTION = 150_000
QUESTIONS_AT_ONCE = 4


class Lookalikes(NamedTuple):
    """Of each source, the lines."""

    taken: list[Integers]
    """Another event has the id, so these would not count."""
    moved: list[Integers]
    """They seem to count already, under other ids."""
    ids: list[Marks]
    """Not lines, which rows may share, but the marks of the ids of both kinds."""


class _Answer(msgspec.Struct):
    marks: bytes


class Survey:
    """All the rows of a run, in order."""

    def __init__(self, sources: int, is_salted: bool) -> None:
        self._sources = sources
        self._content = Mark.SALTED_CONTENT if is_salted else Mark.CONTENT
        self._advertisers: dict[str, int] = {}
        self._marks = [np.zeros((0, len(Mark)), MARK)]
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
        self._places.append(np.stack([np.full(len(lines), source), lines, advertisers, decoded.columns.minute], axis=1))

    async def compare(self, transport: Transport, patience: float, window_ms: int, from_line: int) -> Lookalikes:
        marks, places = np.concatenate(self._marks), np.concatenate(self._places)
        self._marks, self._places = [marks], [places]
        source, line, advertiser, minute = places.T
        reach = -(-window_ms // MINUTE_MS) + 1
        questions, answers = self._questions(marks, advertiser, minute, reach), [marks[:0]]

        async def ask() -> None:
            for request in questions:
                try:
                    reply = await transport.call(request, patience)
                except Expired as error:
                    raise Invalid(
                        f"can't tell which rows were imported before, since {error}; "
                        "if none has moved or changed since, pass --lookalikes send"
                    ) from error
                for each in msgspec.json.Decoder(_Answer).decode_lines(reply.body):
                    answers.append(np.frombuffer(each.marks, MARK).reshape(-1, len(Mark)))

        async with task_group() as tasks:
            for _ in range(QUESTIONS_AT_ONCE):
                tasks.create_task(ask())
        saved = np.concatenate(answers)
        is_saved = np.isin(marks[:, Mark.ID] ^ marks[:, self._content], saved[:, Mark.ID] ^ saved[:, self._content])
        taken = ~is_saved & (np.isin(marks[:, Mark.ID], saved[:, Mark.ID]) | _clashes(marks, minute, reach))
        saved = _merged(saved)
        is_claimed = np.isin(saved[:, Mark.ID], marks[:, Mark.ID])
        others = saved[~is_claimed]
        known, unpaired = is_saved | taken, np.ones(len(others), np.bool_)
        for kind in Mark.ROW, self._content:
            _pair(marks[:, kind], ~known, known, others[:, kind], unpaired)
        for kind in Mark.ROW, self._content:
            _pair_across_files(marks, kind, source, known, saved[is_claimed])
        of_source = [source == each for each in range(self._sources)]
        inside, begun = _among_known(known, source, line), np.isin(source, source[known])
        for kind, free in (Mark.NUMBER_AND_TIME, begun), (Mark.NUMBER_AND_REST, inside):
            # If such a mark also fits rows that are saved as they are, it is another file's.
            ambiguous = source[is_saved & np.isin(marks[:, kind], others[:, kind])]
            _pair(marks[:, kind], free & ~known & ~np.isin(source, ambiguous), known, others[:, kind], unpaired)
        fields, alike = marks[:, Mark.NUMBER_AND_FIELDS], others[:, Mark.NUMBER_AND_FIELDS]
        for rows in of_source:  # A file that was converted, or has gained a column.
            if np.isin(fields[rows], alike).all():
                _pair(fields, rows & ~known, known, alike, unpaired)
        sent = (source > 0) | (line >= from_line)
        taken, moved = taken & sent, known & ~is_saved & ~taken & sent
        return Lookalikes(
            [line[taken & rows] for rows in of_source],
            [line[moved & rows] for rows in of_source],
            [marks[(taken | moved) & rows, Mark.ID] for rows in of_source],
        )

    def _questions(self, marks: Marks, advertiser: Integers, minute: Integers, reach: int) -> Iterator[Request]:
        kinds = [Mark.ID, self._content, Mark.ROW, Mark.NUMBER_AND_TIME, Mark.NUMBER_AND_REST, Mark.NUMBER_AND_FIELDS]
        order = np.lexsort((minute, advertiser))
        groups = np.split(order, np.flatnonzero(np.diff(advertiser[order])) + 1)
        for name, group in zip(self._advertisers, groups, strict=False):
            for first in range(0, len(group), ROWS_IN_QUESTION):
                rows = group[first : first + ROWS_IN_QUESTION]
                start, end = max(0, int(minute[rows[0]]) - reach), min(END_OF_TIME, int(minute[rows[-1]]) + 1 + reach)
                span = {"from": start * MINUTE_MS, "to": end * MINUTE_MS}
                body = msgspec.json.encode({"advertiser": name, **span, "marks": marks[rows][:, kinds].tobytes()})
                yield Request("POST", "/v1/lookalikes", body=body, silence=LOG_SILENCE_S)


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


def _pair(own: Marks, free: Mask, known: Mask, others: Marks, unpaired: Mask) -> None:
    """Pairs free rows with unpaired events of the same mark, one with one. Updates `known` and `unpaired`."""
    events = np.flatnonzero(unpaired)
    rows = np.flatnonzero(free & np.isin(own, others[events]))
    _, left, right = np.intersect1d(_numbered(own[rows]), _numbered(others[events]), return_indices=True)
    known[rows[left]], unpaired[events[right]] = True, False


def _pair_across_files(marks: Marks, kind: Mark, source: Integers, known: Mask, claimed: Marks) -> None:
    """Pairs rows with the events whose ids only other files of the run have, as if each file were imported alone."""
    claimed = claimed[np.isin(claimed[:, kind], marks[~known, kind])]
    for each in np.unique(source[~known & np.isin(marks[:, kind], claimed[:, kind])]):
        rows = slice(*np.searchsorted(source, [each, each + 1]))
        unpaired = ~np.isin(claimed[:, Mark.ID], marks[rows, Mark.ID])
        _pair(marks[rows, kind], ~known[rows], known[rows], claimed[:, kind], unpaired)


def _numbered(marks: Marks) -> Marks:
    """Adds to each mark how many equal ones precede it."""
    order = np.argsort(marks, kind="stable")
    ordered, numbered = marks[order], np.empty_like(marks)
    numbered[order] = ordered + (np.arange(len(marks)) - np.searchsorted(ordered, ordered)).astype(MARK)
    return numbered


def _among_known(known: Mask, source: Integers, line: Integers) -> Mask:
    """The rows that were not just appended: those before a known row of their file, or last and right after one."""
    inside = np.zeros(len(known), np.bool_)
    for rows in np.split(np.arange(len(known)), np.flatnonzero(np.diff(source)) + 1):
        if len(lines := line[rows][known[rows]]):
            later = np.unique(line[rows][line[rows] > lines[-1]])
            inside[rows] = (line[rows] <= lines[-1]) | (len(later) == 1)
    return inside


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
                f"line {moved[0]:,}: a row like this was imported under another id, so it may count twice; "
                "rows were deleted, moved or edited since, or another file had such rows"
            )
        else:
            continue
        or_send = "" if len(taken) else ", or --lookalikes send if they are new"
        return Invalid(
            f"{name}, {cause}. Nothing was sent. Rows in doubt: {len(taken) + len(moved):,}. "
            f"If this file was imported before, pass --lookalikes skip to leave them out{or_send}. "
            "If it never was, import it alone with --id-salt NAME, and keep that name for it"
        )
    return None
