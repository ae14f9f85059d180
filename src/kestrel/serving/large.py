"""Large answers, which a worker keeps in columns until they are written."""

import math
from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from itertools import chain, repeat
from pickle import PickleBuffer
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.block import VIEW_PAGE_KEYS, spaces_in
from kestrel.archive.overflow import overflowed_minutes
from kestrel.archive.query import Bucket, read_counts, too_many
from kestrel.archive.scan_counts import ALL_NAMES, Known, Names, Rows, Scan, TooManyKeys, add_up, remembering
from kestrel.archive.series import Integers
from kestrel.counting.cells import Cells
from kestrel.counting.figures import tallies_of
from kestrel.counting.schedule import partly_summed
from kestrel.counting.spaces import OVERFLOW, Space, SpacePart
from kestrel.counting.tallies import CopiedWindow
from kestrel.errors import Invalid
from kestrel.serving import calendar, render, top
from kestrel.serving.render import SHORTEST_ROW_BYTES, Exact, Tally, with_other
from kestrel.serving.rendered import Tag
from kestrel.serving.table import Table
from kestrel.serving.views import fields_at, key_test
from kestrel.serving.views import overflowed as overflow_in
from kestrel.serving.windows import Query, Top, amended, exact_edges, labels_of, outline, visible_blocks
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

PIECE_BYTES = 512 * limits.KIB
_ROWS_IN_BATCH = 100
"""Reading from a block at all takes about as long as writing this many counts."""
KEYS_AT_ONCE = 400_000
"""A view with more keys than this in the range is ranked a part at a time."""


class Capture(Struct, frozen=True):
    """What an answer needs of the moving timeline and fold."""

    query: Query
    timeline: Timeline
    """An `outline`."""
    blocks: list[FileRef]
    cells: dict[int, dict[Space, Cells]]
    """Of the provisional minutes."""
    view_windows: list[CopiedWindow] = []
    """The job adds these to the cells."""
    most_rows: float = math.inf
    """The job raises `TooMany` once it has done the work of reading so many counts."""


def capture(timeline: Timeline, query: Query, cells: dict[int, dict[Space, Cells]]) -> Capture:
    start, end = query.edges[0], query.edges[-1]
    return Capture(query, outline(timeline, start, end), visible_blocks(timeline, start, end, bool(query.view)), cells)


def write_large(store: FileStore, captured: Capture, csv: bool) -> tuple[list[PickleBuffer], int | None, bytes]:
    """The text in pieces, which reach the node as bytes; with a top, how many campaigns were ranked; and JSON's tag."""
    query = captured.query
    if query.steps is not None:
        step, zone = query.steps
        query = replace(query, edges=calendar.edges(query.edges[0], query.edges[-1], step, calendar.zone_named(zone)))
    counts, marks, ranked, table = _scan(store, replace(captured, query=query), bool(query.where))
    labels = map(amended, labels_of(captured.timeline, query.edges, query.rollup), chain(marks, repeat(Bucket())))
    windows, tag = zip(labels, counts, strict=True), Tag()
    if csv:
        marked = bool(captured.timeline.marked_in(query.edges[0], query.edges[-1]))
        rows = (render.csv_rows(query.advertiser, [window], marked, table) for window in windows)
        texts: Iterator[bytes] = chain([render.csv_opening(table)], rows)
    else:
        texts = (
            b"%b%b%b}" % (b"," * bool(at), label.opening(table.member), text)
            for at, (label, text) in enumerate(windows)
        )
    return list(map(PickleBuffer, _pieces(texts if csv else map(tag.add, texts)))), ranked, tag.text


def scan_exact(store: FileStore, captured: Capture) -> list[Exact]:
    counts, marks, _, _ = _scan(store, captured)
    return [Exact(text, mark.version, mark.through) for text, mark in zip(counts, marks, strict=True)]


class _Scanned(NamedTuple):
    counts: Iterator[bytes]
    """Each window's, one at a time."""
    marks: list[Bucket]
    """Of the exact windows' amendments."""
    ranked: int | None
    table: Table


def _scan(store: FileStore, captured: Capture, needs_keys: bool = False) -> _Scanned:
    """With `needs_keys`, a minute that has overflowed is an error. Streams find that out by themselves."""
    cells = dict(captured.cells)
    for window in captured.view_windows:
        cells[window.minute] = cells.get(window.minute, {}) | window.rows()
    captured = replace(captured, cells=cells)
    query, timeline, ranked = captured.query, captured.timeline, None
    history, exact = (store, captured.blocks, timeline.schedule), exact_edges(timeline, query.edges)
    marks = read_counts(*history, query.advertiser, "", exact)  # No campaign is named so.
    fields, overflowed = fields_at(timeline.schedule, query.view, query.edges[0]), np.empty(0, np.int64)
    if query.view:
        overflowed = overflowed_minutes(*history, query.advertiser, query.view, query.edges[0], exact[-1])
    live = (minute for minute, cells in captured.cells.items() if query.view and _has_overflowed(cells, query.view))
    if (keyless := [*overflowed.tolist(), *live]) and needs_keys:
        raise overflow_in(query.view, min(keyless))

    with ExitStack() as stack:
        if query.top is None and not (query.view and query.campaign is not None):
            scans, totals = _open(stack, store, captured, query.view, overflowed), dict[Space, Integers]()
            rows = {space: _added(scan.rows()) for space, scan in scans.items()}
        else:
            scans, (chosen, ranked, totals) = _rank(stack, store, captured, fields, overflowed)
            rows = {
                space: _added(scan.rows_of([scan.prefix + name for name in chosen])) for space, scan in scans.items()
            }
            if query.view and query.campaign is not None:  # Rows that have overflowed no longer name their campaign.
                whole = _open(stack, store, captured, "", overflowed[:0])
                totals = {space._replace(view=query.view): scan.totals()[1] for space, scan in whole.items()}
        names = {space: _names(scans[space], each) for space, each in rows.items()}

    overflows = {bisect_right(query.edges, minute) - 1 for minute in keyless}
    used = [space for space in rows | totals if len(rows.get(space, ())) or (space in totals and totals[space].any())]
    table = Table(fields).with_types((space.type, space.part != SpacePart.COUNTED) for space in used if space.type)
    summed = partly_summed(timeline.schedule, query.edges) if query.rollup else {}
    table = table.with_types((name, True) for types in summed.values() for name in types)
    return _Scanned(_windows(query, rows, names, totals, summed, overflows), marks, ranked, table)


def _open(
    stack: ExitStack | None,
    store: FileStore,
    captured: Capture,
    view: str,
    overflowed: Integers,
    names: Names = ALL_NAMES,
) -> dict[Space, Scan]:
    """A scan for each space that the view, or else the campaigns, may have rows in. They remember within `stack`."""
    query, timeline, scans = captured.query, captured.timeline, dict[Space, Scan]()
    found = chain([Space(view)], *map(spaces_in, store.need(captured.blocks)), *captured.cells.values())
    subject = query.advertiser, None if view else query.campaign
    room = captured.most_rows
    matches = key_test(fields_at(timeline.schedule, view, query.edges[0]), None, query.where) if query.where else None

    def charge(rows: int) -> None:
        nonlocal room
        if (room := room - rows - _ROWS_IN_BATCH) < 0:
            raise too_many(int(captured.most_rows))

    for space in {space for space in found if space.view == view}:
        live = {minute: cells[space] for minute, cells in captured.cells.items() if space in cells}
        known = stack.enter_context(remembering(*subject, space, query.where)) if stack else Known()
        scope = subject, query.edges, timeline.exact_until, live, known, space, overflowed, names, matches
        scans[space] = Scan(store, captured.blocks, timeline.schedule, *scope)
        scans[space].on_read = charge
    return scans


class _Ranking(NamedTuple):
    chosen: dict[bytes, int]
    """The names to show, with their events if they were chosen by those."""
    ranked: int | None
    totals: dict[Space, Integers]
    """Of all names, for each window."""


def _rank(
    stack: ExitStack, store: FileStore, captured: Capture, fields: tuple[str, ...], overflowed: Integers
) -> tuple[dict[Space, Scan], _Ranking]:
    query = captured.query
    scope = store, captured, query.view, overflowed
    with suppress(TooManyKeys), ExitStack() as attempt:
        scans = _open(attempt, *scope)
        ranking = _choose(query, fields, scans, KEYS_AT_ONCE if query.view else math.inf)
        stack.enter_context(attempt.pop_all())
        return scans, ranking
    scans = _open(None, *scope)
    ranges = scans[Space(query.view)].ranges(KEYS_AT_ONCE // VIEW_PAGE_KEYS)
    return scans, _choose_in_parts(query, fields, ranges, partial(_open, None, *scope))


def _choose_in_parts(
    query: Query, fields: tuple[str, ...], ranges: list[Names], scan: Callable[[Names], dict[Space, Scan]]
) -> _Ranking:
    """No name is in two parts, so the top of all is among the parts' tops."""
    wanted = query.top and replace(query.top, count=query.top.offset + query.top.count, offset=0)
    chosen, ranked, totals = dict[bytes, int](), 0, dict[Space, Integers]()
    for names in ranges:
        part = _choose(replace(query, top=wanted), fields, scans := scan(names))
        if names is ranges[0] and scans[Space(query.view)].key_count * len(ranges) > limits.RANKED_KEYS:
            raise Invalid(
                f"the view seems to have over {limits.RANKED_KEYS:,} keys in this range; ask for a shorter one"
            )
        scans.clear()
        chosen, ranked = chosen | part.chosen, ranked + (part.ranked or 0)
        totals = {space: windows + totals.get(space, 0) for space, windows in part.totals.items()}
        if wanted and wanted.names is None:
            chosen = _best(chosen, Top(wanted.count))
        elif len(chosen) > _most_rows():
            raise too_many(_most_rows())
    if query.top and query.top.names is None:
        chosen = _best(chosen, Top(query.top.count, query.top.offset))
    return _Ranking(chosen, ranked if wanted else None, totals)


def _best(events: dict[bytes, int], wanted: Top) -> dict[bytes, int]:
    return {name: events[name] for name in top.choose([*events], np.array([*events.values()], np.int64), wanted)[0]}


def _choose(query: Query, fields: tuple[str, ...], scans: dict[Space, Scan], most_keys: float = math.inf) -> _Ranking:
    events, totals = dict[Space, Integers](), dict[Space, Integers]()
    for space, scan in scans.items():
        events[space], totals[space] = scan.totals(most_keys)
    basic, total = scans[Space(query.view)], events[Space(query.view)]
    for space, scan in scans.items():
        if space.type and len(some := np.flatnonzero(events[space])):
            keys, skipped = scan.keys, len(scan.prefix)
            total[basic.number([basic.prefix + keys[at][skipped:] for at in some.tolist()])] += events[space][some]
    keys, skipped = basic.keys, len(basic.prefix)
    if query.view:
        is_wanted = key_test(fields, query.campaign)
        total = total * np.fromiter((is_wanted(key[skipped:].decode()) for key in keys), np.bool_, len(total))
    if query.top is None:
        return _Ranking({keys[at][skipped:]: 0 for at in np.flatnonzero(total).tolist()}, None, totals)
    chosen, ranked = top.choose(keys, total, query.top, bool(query.view))
    if query.top.names is not None:
        return _Ranking(dict.fromkeys(map(str.encode, query.top.names), 0), ranked, totals)
    names = (key[skipped:] for key in chosen)
    return _Ranking(dict(zip(names, total.take(basic.number(chosen)).tolist(), strict=True)), ranked, totals)


def _most_rows() -> int:
    return min(limits.ROWS_IN_ANSWER, limits.ANSWER_BYTES // SHORTEST_ROW_BYTES)


def _added(parts: Iterable[Rows]) -> Rows:
    if (rows := add_up(parts, _most_rows())) is None:
        raise too_many(_most_rows())
    return rows


def _names(scan: Scan, rows: Rows) -> dict[int, str]:
    keys, skipped = scan.keys, len(scan.prefix)
    return {number: keys[number][skipped:].decode() for number in np.flatnonzero(np.bincount(rows.campaign)).tolist()}


def _has_overflowed(cells: dict[Space, Cells], view: str) -> bool:
    return Space(view) in cells and cells[Space(view)].is_nameless


def _windows(
    query: Query,
    rows: dict[Space, Rows],
    names: dict[Space, dict[int, str]],
    totals: dict[Space, Integers],
    summed: dict[int, set[str]],
    overflows: set[int],
) -> Iterator[bytes]:
    """`totals` is empty unless some names are left out of the rows."""
    bounds = {space: each.window.searchsorted(np.arange(len(query.edges))).tolist() for space, each in rows.items()}
    filled = {*summed, *overflows}
    for starts in bounds.values():
        filled.update(np.flatnonzero(np.diff(starts)).tolist())
    for windows in totals.values():
        filled.update(np.flatnonzero(windows.any(axis=0)).tolist())

    def text_of(index: int) -> bytes:
        shown, rest = {}, {space: each[:, index] for space, each in totals.items()}
        for space, each in rows.items():
            own = slice(*bounds[space][index : index + 2])
            counts, named = each.counts[:, own], map(names[space].__getitem__, each.campaign[own].tolist())
            shown[space] = dict(zip(named, zip(*counts.tolist(), strict=True), strict=True))
            if space in rest:  # A view can have more than its campaign where that one's block was given up.
                rest[space] = (rest[space] - counts.sum(axis=1)).clip(0)
        tallies = tallies_of(shown) | tallies_of({space: {OVERFLOW: each.tolist()} for space, each in rest.items()})
        if index in summed:
            tallies = {name: tally.summing(summed[index]) for name, tally in tallies.items()}
        other = tallies.pop(OVERFLOW, Tally())
        if query.view:
            return render.view_rows(tallies, other, index in overflows)
        return with_other(msgspec.json.encode(tallies), other) if totals else msgspec.json.encode(tallies)

    empty = b""
    for index in range(len(query.edges) - 1):
        yield text_of(index) if index in filled else (empty := empty or text_of(index))


def _pieces(texts: Iterable[bytes]) -> Iterator[bytes]:
    rest, size = bytearray(), 0
    for text in texts:
        if (size := size + len(text)) > limits.ANSWER_BYTES:
            raise Invalid(
                f"the answer would take over {limits.ANSWER_BYTES // limits.MIB} MiB;"
                " ask for the top campaigns, one campaign, a shorter range or a longer step"
            )
        rest += text
        while len(rest) > PIECE_BYTES:
            yield bytes(rest[:PIECE_BYTES])
            del rest[:PIECE_BYTES]
    yield bytes(rest)
