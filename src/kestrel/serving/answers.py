"""The workers' part of `GET /v1/counts`: a capture and its blocks become an answer's text.

A small answer has an object for each count, and costs least that way. A large one stays in columns until it is written.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from itertools import pairwise
from pickle import PickleBuffer

import msgspec
import numpy as np
from msgspec.structs import replace

from kestrel import limits
from kestrel.archive.query import Bucket, read_counts, too_many
from kestrel.archive.scan_counts import Scan, add_up, remembering
from kestrel.counting.cells import Cells
from kestrel.counting.epoch import Schedule
from kestrel.errors import Invalid
from kestrel.serving import calendar, render, top
from kestrel.serving.recent import RecentSums
from kestrel.serving.render import Exact, Tally, Window
from kestrel.serving.windows import Capture, Query, assemble, labels_of, parsed, rendered, with_cells
from kestrel.storage.store import FileStore
from kestrel.timeline.files import FileRef

PIECE_BYTES = 512 * limits.KIB
SMALL_ROWS = 20_000
"""Some 10 ms of a worker's time."""
SHORTEST_ROW_BYTES = 78

_recent = RecentSums()


def read_windows(store: FileStore, captured: Capture, most_rows: int | None = None) -> tuple[list[Window], int | None]:
    """With a top, also how many campaigns were ranked. Raises `TooMany` early if blocks hold over `most_rows`."""
    query, schedule = captured.query, captured.timeline.schedule
    if query.rollup:
        exact = _recent.read(store, captured, most_rows)
    else:
        subject = query.advertiser, query.campaign
        exact = [
            *map(rendered, read_counts(store, captured.blocks, schedule, *subject, captured.exact_edges, most_rows))
        ]
    if query.top is None:
        return assemble(captured, exact), None
    counts, ranked = top.cut(with_cells(captured, [*map(parsed, exact)]), query.top)
    return [Window(label, *each) for label, each in zip(labels_of(captured, exact), counts, strict=True)], ranked


def write_exact(store: FileStore, captured: Capture, most_rows: int) -> tuple[bytes, list[Exact]]:
    """A roll-up's exact windows as JSON, and the exact part of the next one if it has any."""
    exact = _recent.read(store, captured, most_rows)
    whole = bisect_right(captured.query.edges, captured.timeline.exact_until) - 1
    return render.json_windows(assemble(captured, exact)[:whole]), exact[whole:]


def write_small(
    store: FileStore, captured: Capture, csv: bool, most_rows: int | None = None
) -> tuple[bytes, int | None]:
    windows, ranked = read_windows(store, captured, most_rows)
    return render.csv_rows(captured.query.advertiser, windows) if csv else render.json_windows(windows), ranked


def scan_windows(store: FileStore, captured: Capture) -> tuple[Iterator[Window], int | None]:
    """`read_windows`, for any size. The capture's provisional minutes must be cells."""
    query, timeline = captured.query, captured.timeline
    if query.steps is not None:
        step, zone = query.steps
        query = replace(query, edges=calendar.edges(query.edges[0], query.edges[-1], step, calendar.zone_named(zone)))
        captured = replace(captured, query=query)
    history = store, captured.blocks, timeline.schedule
    labels = labels_of(captured, read_marks(*history, query.advertiser, captured.exact_edges))
    counts, ranked = scan_counts(*history, query, timeline.exact_until, captured.cells)
    return (Window(label, *each) for label, each in zip(labels, counts, strict=True)), ranked


def read_marks(
    store: FileStore, blocks: list[FileRef], schedule: Schedule, advertiser: str, edges: list[int]
) -> list[Bucket]:
    """No campaign has an empty name, so these buckets hold only the marks of amendments."""
    return read_counts(store, blocks, schedule, advertiser, "", edges)


def scan_counts(
    store: FileStore, blocks: list[FileRef], schedule: Schedule, query: Query, exact_until: int, live: dict[int, Cells]
) -> tuple[Iterator[tuple[bytes, Tally | None]], int | None]:
    """Each window's campaigns as JSON and any `other`, one at a time."""
    subject, ranked, totals = (query.advertiser, query.campaign), None, None
    most_rows = min(limits.ROWS_IN_ANSWER, limits.ANSWER_BYTES // SHORTEST_ROW_BYTES)
    with remembering(*subject) as known:
        scan = Scan(store, blocks, schedule, subject, query.edges, exact_until, live, known)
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

    def windows() -> Iterator[tuple[bytes, Tally | None]]:
        bounds = pairwise(rows.window.searchsorted(np.arange(len(query.edges))).tolist())
        for index, (first, end) in enumerate(bounds):
            counts, shown = rows.counts[:, first:end], map(names.__getitem__, rows.campaign[first:end].tolist())
            campaigns = msgspec.json.encode(dict(zip(shown, map(Tally, *counts.tolist()), strict=True)))
            other = None if totals is None else Tally(*(totals[:, index] - counts.sum(axis=1)).tolist())
            yield campaigns, other

    return windows(), ranked


def write_large(store: FileStore, captured: Capture, csv: bool) -> tuple[list[PickleBuffer], int | None]:
    """The text comes in pieces, which reach the node as bytes."""
    windows, ranked = scan_windows(store, captured)
    if csv:
        texts = (render.csv_rows(captured.query.advertiser, [window]) for window in windows)
    else:
        texts = (b"," * bool(index) + window.json() for index, window in enumerate(windows))
    return list(map(PickleBuffer, _pieces(texts))), ranked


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
