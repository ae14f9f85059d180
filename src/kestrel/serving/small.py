"""Small answers, which are put together from each window's text. Pure.

A dashboard asks for the same past days again and again, so a node keeps their sums, and reads only those that are new.
"""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections import defaultdict
from itertools import pairwise
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct
from xxhash import xxh3_128_digest

from kestrel import limits
from kestrel.archive.query import TooMany
from kestrel.archive.recent import ENTRY_BYTES, Recent
from kestrel.counting import schedule
from kestrel.serving import render, top
from kestrel.serving.render import EMPTY, Exact, Label, decode_campaigns
from kestrel.serving.table import Table, types_in
from kestrel.serving.windows import (
    Query,
    amended,
    check_readable,
    counting,
    exact_edges,
    labels_of,
    provisional_minutes,
    visible_blocks,
)
from kestrel.timeline.files import FileRef
from kestrel.timeline.timeline import Timeline

if TYPE_CHECKING:
    from kestrel.counting.fold import Fold


class Layout:
    """What all advertisers' answers between the same edges share, until a window closes or an exact one changes."""

    def __init__(self, timeline: Timeline, edges: list[int], rollup: bool) -> None:
        self.closed_labels = labels_of(timeline, edges[: bisect_right(edges, timeline.closed_until)], rollup)
        self.partly_summed = schedule.partly_summed(timeline.schedule, edges) if rollup else {}
        self.exact_edges = exact = exact_edges(timeline, edges)
        names: list[list[str]] = [[] for _ in exact[1:]]
        for block in visible_blocks(timeline, edges[0], edges[-1]):
            for each in names[max(0, bisect_right(exact, block.start) - 1) : bisect_left(exact, block.end)]:
                each.append(block.name)
        layers = [(first, epoch.layer) for first, epoch in schedule.between(timeline.schedule, edges[0], edges[-1])]
        sources = zip(pairwise(exact), names, strict=True)
        self.keys = [xxh3_128_digest(msgspec.msgpack.encode((source, layers))) for source in sources]
        """Of the windows' exact parts. Blocks never change and names are never reused, so no sum is ever outdated."""

    def reading(self, timeline: Timeline, known: list[Exact | None]) -> tuple[list[FileRef], list[int]]:
        """The blocks and edges of the parts that are not known. Sums between those parts will be partial."""
        starts, ends = zip(
            *(bounds for bounds, each in zip(pairwise(self.exact_edges), known, strict=True) if not each), strict=True
        )
        blocks = visible_blocks(timeline, starts[0], ends[-1])
        needed = [block for block in blocks if bisect_right(ends, block.start) < bisect_left(starts, block.end)]
        return needed, sorted({*starts, *ends})


class Sums:
    """One node's recent layouts, and its advertisers' exact sums."""

    def __init__(self, budget: int = 32 * limits.MIB) -> None:
        self._most_bytes = budget // 8
        self._layouts, self._sums = Recent[Layout](budget // 8), Recent[dict[bytes, Exact]](budget)

    def look_up(self, revision: object, timeline: Timeline, query: Query) -> tuple[Layout, list[Exact | None]]:
        """`revision` must differ between partitions, and after any record that changes an exact window."""
        check_readable(timeline, query.edges[0], query.edges[-1])
        if (layout := self._layouts.get(key := (revision, timeline.closed_until, query.rollup, *query.edges))) is None:
            layout = Layout(timeline, query.edges, query.rollup)
            self._layouts.put(key, layout, 2 * ENTRY_BYTES * len(query.edges))
        return layout, [*map((self._sums.get(_subject(query)) or {}).get, layout.keys)]

    def keep(self, query: Query, layout: Layout, known: list[Exact | None], read: dict[int, Exact]) -> list[Exact]:
        """Completes `known` with the windows that were read, by their first minute."""
        exact = [each or read[start] for each, start in zip(known, layout.exact_edges, strict=False)]
        size = sum([ENTRY_BYTES + len(each.campaigns) for each in exact])
        if size > self._most_bytes:  # A range that moves on can gather more than any one job reads.
            raise TooMany("the windows are too large to be joined on the loop")
        self._sums.put(_subject(query), dict(zip(layout.keys, exact, strict=True)), size)
        return exact


def _subject(query: Query) -> tuple[object, ...]:
    return query.advertiser, query.campaign, len(query.edges)


class Snapshot(Struct, frozen=True):
    """What an answer needs of the moving timeline and fold. Its exact counts can then be read at leisure."""

    query: Query
    labels: list[Label]
    live: dict[int, bytes]
    """The campaigns of each provisional minute that has any."""
    partly_summed: dict[int, set[str]]


def snapshot(timeline: Timeline, fold: Fold | None, query: Query, layout: Layout) -> Snapshot:
    closed, minutes = layout.closed_labels, provisional_minutes(timeline, query)
    # Before the first cutover, or while the slow path is stuck, a long range has very many empty ones.
    held = minutes and counting(fold).cells(query.advertiser, minutes.start, minutes.stop, query.campaign, named=False)
    live = {minute: counting(fold).render(query.advertiser, minute, query.campaign) for minute in held}
    return Snapshot(
        query, closed + labels_of(timeline, query.edges[len(closed) :], query.rollup), live, layout.partly_summed
    )


def write_small(_: object, taken: Snapshot, exact: list[Exact], csv: bool) -> tuple[bytes, int | None]:
    """With a top, also how many campaigns were ranked. As a worker's job, it is given a store that it doesn't need."""
    query, labels, ranked = taken.query, [*taken.labels], None
    for index in [index for index, each in enumerate(exact) if each.version]:
        labels[index] = amended(labels[index], exact[index])
    counts = [each.campaigns for each in exact] + [EMPTY] * (len(labels) - len(exact))
    live: defaultdict[int, list[bytes]] = defaultdict(list)
    for minute, campaigns in taken.live.items():
        live[bisect_right(query.edges, minute) - 1].append(campaigns)
    for index, parts in live.items():
        counts[index] = _added([part for part in (counts[index], *parts) if part != EMPTY])
    for index, types in taken.partly_summed.items():
        tallies = decode_campaigns(counts[index])
        counts[index] = msgspec.json.encode({name: tally.summing(types) for name, tally in tallies.items()})
    if query.top is not None:
        counts, ranked = top.cut(counts, query.top)
    if csv:
        marked = any(label.incomplete for label in labels)
        typed = (msgspec.json.decode(b'{"campaigns":%b}' % text) for text in counts if render.TYPES in text)
        table = Table().with_types(found for window in typed for found in types_in(window))
        rows = render.csv_rows(query.advertiser, zip(labels, counts, strict=True), marked, table)
        return render.csv_opening(table) + rows, ranked
    return render.json_windows(map(Label.opening, labels), counts), ranked


def _added(parts: list[bytes]) -> bytes:
    if len(parts) < 2:
        return parts[0] if parts else EMPTY
    total, *others = map(decode_campaigns, parts)
    for campaigns in others:
        total |= {name: total[name] + tally if name in total else tally for name, tally in campaigns.items()}
    return msgspec.json.encode(total)
