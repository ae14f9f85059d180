"""Puts windows together from one log position. Pure: it touches no socket, file or clock.

`capture` copies what an answer needs from the moving timeline and fold. The exact counts are then read from immutable
blocks, at leisure and in another process, and `assemble` joins the two.
"""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from functools import lru_cache
from itertools import pairwise
from operator import add
from typing import TYPE_CHECKING, Any, Protocol

import msgspec
from msgspec import Struct
from msgspec.structs import astuple, replace

from kestrel.counting import schedule
from kestrel.counting.cells import Cells
from kestrel.errors import Expired, NotLeader
from kestrel.serving.render import EMPTY, Exact, Label, Tally, Window, decode_campaigns
from kestrel.settings import END_OF_TIME
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

if TYPE_CHECKING:
    from kestrel.archive.query import Bucket
    from kestrel.counting.definition import Counts
    from kestrel.counting.fold import Fold


class Amendment(Protocol):
    """An advertiser's newest in some minutes. Zeros if there is none."""

    @property
    def version(self) -> int: ...

    @property
    def through(self) -> int: ...


NOT_AMENDED = Exact(EMPTY)


class Top(Struct, frozen=True):
    """Campaigns rank by their events in the range, and then by name."""

    count: int
    offset: int = 0
    search: str = ""
    """Only names that hold this text, in any case, are ranked."""
    names: tuple[str, ...] | None = None
    """A choice that was made earlier, in place of a new one."""


class Query(Struct, frozen=True):
    advertiser: str
    campaign: str | None
    edges: list[int]
    """Each window is [edges[i], edges[i + 1])."""
    rollup: bool = False
    top: Top | None = None
    steps: tuple[str, str] | None = None
    """A step and a zone, by which `edges` is still to be cut."""


class Capture(Struct, frozen=True):
    query: Query
    timeline: Timeline
    """An `outline`."""
    blocks: list[FileRef]
    live: dict[int, bytes]
    """The campaigns, as JSON, of each provisional minute."""
    cells: dict[int, Cells] = {}
    """In place of `live`, for minutes that won't be sent as they are."""
    shared: dict[str, Any] = {}
    """What a worker has worked out for other advertisers from the same edges, outline and blocks."""

    def __reduce__(self) -> tuple[object, ...]:
        """Pickle would look up a dozen classes by name, which takes longer than the rest of the node's part."""
        query, timeline, encode = self.query, self.timeline, msgspec.msgpack.encode
        layout = encode((query.edges, query.rollup, replace(timeline, position=0, time=0), self.blocks))
        return _unpack_capture, (layout, encode(query), timeline.position, timeline.time, self.live, self.cells)

    @property
    def exact_edges(self) -> list[int]:
        """The bounds of the windows' exact parts."""
        edges, until = self.query.edges, self.timeline.exact_until
        return edges if edges[-1] <= until else [*edges[: bisect_left(edges, until)], until]


@lru_cache(maxsize=16)
def _unpack_layout(layout: bytes) -> tuple[Timeline, list[FileRef], dict[str, Any]]:
    _, _, timeline, blocks = msgspec.msgpack.decode(layout, type=tuple[Any, Any, Timeline, list[FileRef]])
    return timeline, blocks, {}


def _unpack_capture(
    layout: bytes, query: bytes, position: int, time: int, live: dict[int, bytes], cells: dict[int, Cells]
) -> Capture:
    timeline, blocks, shared = _unpack_layout(layout)
    timeline = replace(timeline, position=position, time=time)
    return Capture(msgspec.msgpack.decode(query, type=Query), timeline, blocks, live, cells, shared)


def check_kept(floor: int, start: int) -> None:
    if start < floor:
        raise Expired(f"the minutes before {format_minute(floor)} have expired; start at that time or later")


def capture(timeline: Timeline, fold: Fold | None, query: Query, cells: dict[int, Cells] | None = None) -> Capture:
    """With `cells`, which must be current, it needn't copy the provisional minutes."""
    start, end = query.edges[0], query.edges[-1]
    check_kept(timeline.floor, start)
    timeline.check_counted(start, end)
    live = {}
    if cells is None and (query.rollup or query.top is not None):
        cells = provisional_cells(timeline, fold, query)
    elif cells is None and (minutes := provisional_minutes(timeline, query)):
        texts = (counting(fold).render(query.advertiser, minute, query.campaign) for minute in minutes)
        live = dict(zip(minutes, texts, strict=True))
    return Capture(query, outline(timeline, start, end), visible_blocks(timeline, start, end), live, cells or {})


def provisional_cells(timeline: Timeline, fold: Fold | None, query: Query) -> dict[int, Cells]:
    minutes = provisional_minutes(timeline, query)
    return counting(fold).cells(query.advertiser, minutes.start, minutes.stop, query.campaign) if minutes else {}


def provisional_minutes(timeline: Timeline, query: Query) -> range:
    end = min(query.edges[-1], timeline.settings.first_unreached(timeline.time))
    return range(max(query.edges[0], timeline.exact_until), end)


def counting(fold: Fold | None) -> Fold:
    if fold is None:
        raise NotLeader("this replica is still rebuilding its provisional counts")
    return fold


def outline(timeline: Timeline, start: int, end: int) -> Timeline:
    """A copy that can label the minutes [start, end), without the files, books and rules that make a timeline large.

    For an empty range it keeps the epoch numbers of all minutes.
    """
    return replace(
        timeline,
        closings=list(timeline.closings),
        spans=[span for span in timeline.spans if span.start < end and start < span.end],
        schedule=schedule.outline(timeline.schedule, *((start, end) if start < end else (0, END_OF_TIME))),
        pending=None,
        began={},
        changed={},
        restated={},
        replay=None,
        files={},
        unheld={},
        runs=[],
        absent=dict(timeline.absent),
        books={},
    )


def visible_blocks(timeline: Timeline, start: int, end: int) -> list[FileRef]:
    """The blocks that can hold a visible row of [start, end). Staged and retracted ones are left out."""
    end = min(end, timeline.exact_until)
    blocks = timeline.select("block", start, end) if start < end else []
    return list({block.name: block for block, _ in visible(blocks, timeline.schedule, start, end)}.values())


def assemble(captured: Capture, exact: Sequence[Exact]) -> list[Window]:
    """`exact` holds the blocks' counts between `captured.exact_edges`. Only one of them can have cells to add."""
    edges, texts = captured.query.edges, [each.campaigns for each in exact]
    texts += [captured.live.get(start, EMPTY) for start in edges[len(exact) : -1]]
    if captured.cells:
        sums: list[dict[str, Counts]] = [{} for _ in exact[1:]] + [*map(parsed, exact[-1:])]
        live = {bisect_right(edges, minute) - 1 for minute in captured.cells}
        for index, total in enumerate(with_cells(captured, sums)):
            texts[index] = campaigns_json(total) if index in live else texts[index]
    return [*map(Window, labels_of(captured, exact), texts)]


def labels_of(captured: Capture, marks: Sequence[Amendment]) -> list[Label]:
    query, timeline = captured.query, captured.timeline

    def label(start: int, end: int, mark: Amendment = NOT_AMENDED) -> Label:
        return label_rollup(timeline, start, end, mark) if query.rollup else label_minute(timeline, start, mark)

    if (closed := captured.shared.get("labels")) is None:
        closed = [label(start, end) for start, end in pairwise(query.edges) if end <= timeline.closed_until]
        captured.shared["labels"] = closed
    labels: list[Label] = closed + [label(start, end) for start, end in pairwise(query.edges[len(closed) :])]
    for index in [index for index, mark in enumerate(marks) if mark.version]:
        labels[index] = label(query.edges[index], query.edges[index + 1], marks[index])
    return labels


def with_cells(captured: Capture, exact: list[dict[str, Counts]]) -> list[dict[str, Counts]]:
    """Each window's counts. It adds to the `exact` ones in place."""
    edges = captured.query.edges
    sums = exact + [{} for _ in edges[len(exact) + 1 :]]
    for minute, cells in captured.cells.items():
        total = sums[bisect_right(edges, minute) - 1]
        for name, counts in cells.by_campaign().items():
            total[name] = tuple(map(add, total[name], counts)) if name in total else counts
    return sums


def label_minute(timeline: Timeline, minute: int, bucket: Amendment = NOT_AMENDED) -> Label:
    epoch = timeline.epoch_of(minute).number
    if minute >= timeline.exact_until:
        closed = minute < timeline.closed_until
        return Label(minute, minute + 1, "provisional", closed, timeline.provisional_version(minute), epoch)
    span = timeline.span_of(minute)
    # Merging old spans can lift their version above an amendment's. The amendment is still the last change.
    cause = "amendment" if bucket.version else span.cause
    version, through = max(span.version, bucket.version), max(span.through, bucket.through)
    return Label(minute, minute + 1, "exact", True, version, epoch, cause, through)


def label_rollup(timeline: Timeline, start: int, end: int, bucket: Amendment) -> Label:
    versions = [bucket.version]
    if start < timeline.exact_until:
        first = bisect_right(timeline.spans, start, key=lambda span: span.end)
        last = bisect_left(timeline.spans, end, key=lambda span: span.start)
        versions += [span.version for span in timeline.spans[first:last]]
    if end > timeline.exact_until:
        versions.append(timeline.provisional_version(end - 1))
    epochs = tuple(sorted({number for _, _, number in schedule.number_ranges(timeline.schedule, start, end)}))
    kind = "exact" if end <= timeline.exact_until else "provisional"
    return Label(start, end, kind, end <= timeline.closed_until, max(versions), epochs[-1], epochs=epochs)


def campaigns_json(campaigns: dict[str, Counts]) -> bytes:
    return msgspec.json.encode({name: Tally(*counts) for name, counts in campaigns.items()}) if campaigns else EMPTY


def rendered(bucket: Bucket) -> Exact:
    return Exact(campaigns_json(bucket.campaigns), bucket.version, bucket.through)


def parsed(window: Exact) -> dict[str, Counts]:
    return {name: astuple(tally) for name, tally in decode_campaigns(window.campaigns).items()}
