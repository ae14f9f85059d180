"""Large answers, which a worker keeps in columns until they are written."""

from collections.abc import Iterable, Iterator
from itertools import chain, pairwise, repeat
from pickle import PickleBuffer

import msgspec
import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.query import Bucket, read_counts, too_many
from kestrel.archive.scan_counts import Scan, add_up, remembering
from kestrel.counting.cells import Cells
from kestrel.errors import Invalid
from kestrel.serving import calendar, render, top
from kestrel.serving.render import SHORTEST_ROW_BYTES, Exact, Tally, with_other
from kestrel.serving.rendered import Tag
from kestrel.serving.windows import Query, amended, exact_edges, labels_of, outline, visible_blocks
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

PIECE_BYTES = 512 * limits.KIB


class Capture(Struct, frozen=True):
    """What an answer needs of the moving timeline and fold."""

    query: Query
    timeline: Timeline
    """An `outline`."""
    blocks: list[FileRef]
    cells: dict[int, Cells]
    """Of the provisional minutes."""


def capture(timeline: Timeline, query: Query, cells: dict[int, Cells]) -> Capture:
    start, end = query.edges[0], query.edges[-1]
    return Capture(query, outline(timeline, start, end), visible_blocks(timeline, start, end), cells)


def write_large(store: FileStore, captured: Capture, csv: bool) -> tuple[list[PickleBuffer], int | None, bytes]:
    """The text in pieces, which reach the node as bytes; with a top, how many campaigns were ranked; and JSON's tag."""
    query = captured.query
    if query.steps is not None:
        step, zone = query.steps
        query = replace(query, edges=calendar.edges(query.edges[0], query.edges[-1], step, calendar.zone_named(zone)))
    counts, marks, ranked = _scan(store, replace(captured, query=query))
    labels = map(amended, labels_of(captured.timeline, query.edges, query.rollup), chain(marks, repeat(Bucket())))
    windows, tag = zip(labels, counts, strict=True), Tag()
    if csv:
        marked = bool(captured.timeline.incomplete_in(query.edges[0], query.edges[-1]))
        texts = (render.csv_rows(query.advertiser, [window], marked) for window in windows)
    else:
        texts = (b"%b%b%b}" % (b"," * bool(at), label.opening(), text) for at, (label, text) in enumerate(windows))
    return list(map(PickleBuffer, _pieces(texts if csv else map(tag.add, texts)))), ranked, tag.text


def scan_exact(store: FileStore, captured: Capture) -> list[Exact]:
    counts, marks, _ = _scan(store, captured)
    return [Exact(text, mark.version, mark.through) for text, mark in zip(counts, marks, strict=True)]


def _scan(store: FileStore, captured: Capture) -> tuple[Iterator[bytes], list[Bucket], int | None]:
    """Each window's counts, one at a time; the marks of the exact ones' amendments; and how many were ranked."""
    query, timeline, ranked, totals = captured.query, captured.timeline, None, None
    history, subject = (store, captured.blocks, timeline.schedule), (query.advertiser, query.campaign)
    marks = read_counts(*history, query.advertiser, "", exact_edges(timeline, query.edges))  # No campaign is named so.
    most_rows = min(limits.ROWS_IN_ANSWER, limits.ANSWER_BYTES // SHORTEST_ROW_BYTES)
    with remembering(*subject) as known:
        scan = Scan(*history, subject, query.edges, timeline.exact_until, captured.cells, known)
        if query.top is None:
            rows = add_up(scan.rows(), most_rows)
        else:
            events, totals = scan.totals()
            chosen, ranked = top.choose(scan.keys, events, query.top)
            if query.top.names is not None:
                chosen = [scan.prefix + name.encode() for name in query.top.names]
            rows = add_up(scan.rows_of(chosen), most_rows)
        keys, skipped = scan.keys, len(scan.prefix)
    if rows is None:
        raise too_many(most_rows)
    names = {number: keys[number][skipped:].decode() for number in np.flatnonzero(np.bincount(rows.campaign)).tolist()}

    def windows() -> Iterator[bytes]:
        bounds = pairwise(rows.window.searchsorted(np.arange(len(query.edges))).tolist())
        for index, (first, end) in enumerate(bounds):
            counts, shown = rows.counts[:, first:end], map(names.__getitem__, rows.campaign[first:end].tolist())
            text = msgspec.json.encode(dict(zip(shown, map(Tally, *counts.tolist()), strict=True)))
            yield text if totals is None else with_other(text, Tally(*(totals[:, index] - counts.sum(axis=1)).tolist()))

    return windows(), marks, ranked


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
