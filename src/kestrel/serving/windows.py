"""What a query asks for, and what a timeline says of its windows: their labels and their blocks. Pure."""

from __future__ import annotations

from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from itertools import pairwise
from typing import TYPE_CHECKING, Protocol

from msgspec import Struct
from msgspec.structs import replace

from kestrel.counting import schedule
from kestrel.errors import Expired, NotLeader
from kestrel.serving.render import NOTHING, Label
from kestrel.serving.where import Where
from kestrel.settings import END_OF_TIME
from kestrel.timeline import unlisted
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.revisions import ADVERTISERS
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_minute

if TYPE_CHECKING:
    from kestrel.counting.fold import Fold


class Amendment(Protocol):
    """An advertiser's newest in some minutes. Zeros if there is none."""

    @property
    def version(self) -> int: ...

    @property
    def through(self) -> int: ...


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
    view: str = ""
    where: Where = ()
    """With it, `campaign` is None, and is among the fields."""


def check_kept(floor: int, start: int) -> None:
    if start < floor:
        raise Expired(f"the minutes before {format_minute(floor)} have expired; start at that time or later")


def check_raw(timeline: Timeline, start: int) -> None:
    if start < timeline.floor and timeline.counts_floor < timeline.floor:
        raise Expired(
            f"the raw records before {format_minute(timeline.floor)} have expired, and only their counts are kept; "
            "start at that time or later"
        )
    check_kept(timeline.floor, start)


def check_readable(timeline: Timeline, start: int, end: int) -> None:
    check_kept(timeline.counts_floor, start)
    timeline.check_counted(start, end)


def exact_edges(timeline: Timeline, edges: list[int]) -> list[int]:
    """The bounds of the windows' exact parts."""
    until = timeline.exact_until
    return edges if edges[-1] <= until else [*edges[: bisect_left(edges, until)], until]


def provisional_minutes(timeline: Timeline, query: Query) -> range:
    end = min(query.edges[-1], timeline.settings.first_unreached(timeline.time))
    return range(max(query.edges[0], timeline.exact_until), end)


def counting(fold: Fold | None) -> Fold:
    if fold is None:
        raise NotLeader("this replica is still rebuilding its provisional counts")
    return fold


def is_known(timeline: Timeline, fold: Fold | None, advertiser: str) -> bool:
    """False only if it is certain that the advertiser has no rates, and no counts that are still kept."""
    if advertiser in timeline.advertisers or advertiser in timeline.books:
        return True
    if fold is None or timeline.unnamed or unlisted.may_have(timeline.unlisted, advertiser):
        return True
    if timeline.level < 8 and len(timeline.advertisers) >= ADVERTISERS:
        return True
    return fold.size(advertiser, timeline.exact_until, END_OF_TIME) > 0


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
        enforced={},
        changed={},
        restated={},
        raised={},
        expired_unjudged={},
        replay=None,
        files={},
        unheld={},
        spread=timeline.spread.outline(),
        runs=[],
        absent=dict(timeline.absent),
        books={},
        sources={},
        advertisers={},
        unlisted=b"",
        histories=[],
        revisions=[],
    )


def visible_blocks(timeline: Timeline, start: int, end: int, views: bool = False) -> list[FileRef]:
    """The blocks that can hold a visible row of [start, end). Staged and retracted ones are left out."""
    end = min(end, timeline.exact_until)
    blocks = timeline.select("block", start, end) if start < end else []
    blocks = [block for block in blocks if views or not block.has_only_views]
    return list({block.name: block for block, _ in visible(blocks, timeline.schedule, start, end)}.values())


def labels_of(timeline: Timeline, edges: Sequence[int], rollup: bool) -> list[Label]:
    """For an advertiser without amendments."""
    if rollup:
        return [label_rollup(timeline, start, end) for start, end in pairwise(edges)]
    return [label_minute(timeline, minute) for minute in edges[:-1]]


def label_minute(timeline: Timeline, minute: int, mark: Amendment = NOTHING) -> Label:
    epoch = timeline.epoch_of(minute).number
    if minute >= timeline.exact_until:
        closed = minute < timeline.closed_until
        return Label(minute, minute + 1, "provisional", closed, timeline.provisional_version(minute), epoch)
    span = timeline.span_of(minute)
    label = Label(minute, minute + 1, "exact", True, span.version, epoch, span.cause, span.through)
    return amended(_with_losses(timeline, label), mark)


def label_rollup(timeline: Timeline, start: int, end: int, mark: Amendment = NOTHING) -> Label:
    versions = [0]
    if start < timeline.exact_until:
        first = bisect_right(timeline.spans, start, key=lambda span: span.end)
        last = bisect_left(timeline.spans, end, key=lambda span: span.start)
        versions += [span.version for span in timeline.spans[first:last]]
    if end > timeline.exact_until:
        versions.append(timeline.provisional_version(end - 1))
    epochs = tuple(sorted({epoch.number for _, _, epoch in schedule.epoch_ranges(timeline.schedule, start, end)}))
    kind = "exact" if end <= timeline.exact_until else "provisional"
    label = Label(start, end, kind, end <= timeline.closed_until, max(versions), epochs[-1], epochs=epochs)
    return amended(_with_losses(timeline, label), mark)


def _with_losses(timeline: Timeline, label: Label) -> Label:
    is_incomplete = (timeline.incomplete or timeline.gaps) and timeline.marked_in(label.start, label.end)
    return replace(label, incomplete=True) if is_incomplete else label


def amended(label: Label, mark: Amendment) -> Label:
    """Merging old spans can lift their version above an amendment's. The amendment is still the last change."""
    if not mark.version:
        return label
    if label.through is not None:
        label = replace(label, cause="amendment", through=max(label.through, mark.through))
    return replace(label, version=max(label.version, mark.version))
