"""One task of a breakdown: judges archived records as a replay does, and adds them up by key. Runs in a worker."""

from collections.abc import Iterator

from kestrel.archive.minutes import Minutes
from kestrel.archive.ordered import read_all
from kestrel.archive.repeats import find_duplicates, is_unjudged
from kestrel.archive.scan import Selection
from kestrel.archive.tally import caps_clicks
from kestrel.breakdown.cells import Cells, as_keys, check_size
from kestrel.breakdown.fields import Judge
from kestrel.breakdown.groups import KINDS, Groups, Rows
from kestrel.breakdown.messages import Found, Question, Task
from kestrel.breakdown.types import NO_ROWS, Listed, TypeSums
from kestrel.breakdown.users import Pairs
from kestrel.counting.columns import Columns
from kestrel.counting.definition import by_epoch, pieces_of
from kestrel.counting.guarded import built_in_of
from kestrel.counting.tallies import Kinds
from kestrel.counting.text import Mask, Text
from kestrel.counting.versions import version_of
from kestrel.storage.store import FileStore

_Judged = Iterator[tuple[Columns, list[Text], Kinds, Mask]]


def scan(store: FileStore, task: Task) -> Found:
    question, schedule, wanted = task.question, task.schedule, task.wanted
    selection = Selection(Minutes(question.start, question.end), 0, task.through, _advertisers_of(question))
    parts = selection.parts(store, task.files)
    unjudged = is_unjudged(selection, parts, schedule)
    verdicts = find_duplicates(store, task.settings, task.files, selection, schedule) if unjudged else None
    has_types = any(part.group.added_types for part in parts) or any(
        piece.sums for piece in pieces_of(schedule, question.start, question.end)
    )
    if wanted.users:
        parts = [part for part in parts if not part.group.clicks]
    # A count doesn't depend on which clicks exceed the cap, but a publisher's or an address's share of it does.
    batches, judge = (
        read_all(selection, parts, verdicts, caps_clicks(schedule)),
        Judge(question, schedule, question.top > 0),
    )
    judged = ((events, *found) for events, counted in batches if (found := judge.judge(events, counted)))
    if wanted.cells_of is None:
        return _by_key(task, judged, has_types)
    cells = Cells(question, Rows.unpack(wanted.cells_of))
    if wanted.users:
        return _users(task, judged, cells, Pairs(wanted.users))
    return _by_cell(task, judged, cells, has_types)


def _advertisers_of(question: Question) -> list[str] | None:
    """The only ones whose records need reading. The cap never spans two."""
    if question.advertiser is not None:
        return [question.advertiser]
    return next(([*values] for name, values in question.where if name == "advertiser"), None)


def _by_key(task: Task, judged: _Judged, has_types: bool) -> Found:
    groups, types = Groups(len(task.question.by), task.wanted), TypeSums(task.schedule)
    listed = Listed(Rows.unpack(task.wanted.types_of)) if task.wanted.types_of else None
    for events, fields, kinds, counted in judged:
        if listed:
            types.add(events, listed.keys_of(fields, len(events)), kinds, counted)
        else:
            groups.add_records(fields, kinds, counted)
            check_size(task.question, groups.keys)
        if groups.overflowed:
            break
    if has_types:
        groups.types.append(types.result() if listed else NO_ROWS)
    return groups.result()


def _by_cell(task: Task, judged: _Judged, cells: Cells, has_types: bool) -> Found:
    groups, types = Groups(1, task.wanted), TypeSums(task.schedule)
    for events, fields, kinds, counted in judged:
        groups.add_records([keys := as_keys(cells.of(events, fields))], kinds, counted)
        if has_types:
            types.add(events, keys, kinds, counted)
    if has_types:
        groups.types.append(types.result())
    return groups.result()


def _users(task: Task, judged: _Judged, cells: Cells, pairs: Pairs) -> Found:
    for events, fields, kinds, counted in judged:
        own, valid = cells.of(events, fields), events.built_in(counted & (kinds == 0))
        for epoch, governed in by_epoch(events, task.schedule, valid):
            for piece, some in by_epoch(events, epoch.pieces(), governed):
                pairs.add(built_in_of(version_of(piece)).shown(events).text("user"), own, some)
    return Found([0] * KINDS, NO_ROWS, users=tuple(pairs.result()))
