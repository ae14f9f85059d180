"""Finds the minutes in which something has changed since a follower's place. Pure.

| Change | Shown by |
|---|---|
| Windows closed | `exact_until` has moved |
| A replay or backfill recounted them | A span of another cause than `close`, with a newer version |
| Late events amended one | A newer mark, which can only lie in a newer block |
| A lost block was given up | A backfill's span, over `erased` minutes |
| Any of these, and the minute has expired | `revisions` |
"""

from msgspec.structs import replace

from kestrel.changes.cursor import CursorLost, Mark, Place, Scope, Slice
from kestrel.changes.lines import Reading
from kestrel.serving.windows import outline
from kestrel.settings import DAY_MINUTES, END_OF_TIME, MINUTE_MS
from kestrel.timeline.absences import Range, inside, joined, outside
from kestrel.timeline.files import visible
from kestrel.timeline.revisions import first_revised
from kestrel.timeline.timeline import Timeline


def resume(timeline: Timeline, scope: Scope, place: Place) -> Place:
    """Goes on with the pass, or begins one. If there is nothing to send, that pass has already ended."""
    if place.seen > timeline.position or timeline.has_lost(place.seen):
        raise CursorLost("the cluster was restored from a backup, or has lost records that this cursor covers")
    if place.seen and place.seen_minute < timeline.counts_floor:
        raise CursorLost("this cursor is older than retention")
    place = replace(place, seen=timeline.position, seen_minute=timeline.time // MINUTE_MS)
    if place.slice is None:
        return next_slice(timeline, scope, replace(place, target=Mark(timeline.position, timeline.exact_until)), 0)
    part = place.slice
    place, start = _above_floor(timeline, scope, place, scope.round_down(part.start))
    end = scope.round_down(min(part.end, timeline.exact_until))
    if start >= end:
        return next_slice(timeline, scope, place, start)
    # A replay since the slice was chosen has dropped the marks of its amendments.
    whole = part.whole or bool(inside(_recounted(timeline, place.done.position), start, end))
    return replace(place, slice=replace(part, start=start, end=end, whole=whole))


def _recounted(timeline: Timeline, since: int) -> list[Range]:
    return [(span.start, span.end) for span in timeline.spans if span.cause != "close" and span.version > since]


def _above_floor(timeline: Timeline, scope: Scope, place: Place, start: int) -> tuple[Place, int]:
    """Where a pass goes on from that minute. It notes what has changed in the minutes that it must leave out."""
    start, floor, done = max(start, scope.round_down(scope.start)), scope.round_up(timeline.counts_floor), place.done
    first = max(start, scope.round_down(min(first_revised(timeline.revisions, done.position), done.exact_until)))
    if done.exact_until and first < floor:
        place = replace(place, expired=(*place.expired, (first, floor)))
    return place, max(start, floor)


def next_slice(timeline: Timeline, scope: Scope, place: Place, start: int) -> Place:
    """Moves to the first slice from this minute on that may hold a change, or ends the pass."""
    place, start = _above_floor(timeline, scope, place, start)
    end, since = scope.round_down(min(place.target.exact_until, timeline.exact_until)), place.done.position
    changed = [*_recounted(timeline, since), (place.done.exact_until, end)]
    whole = joined((max(start, scope.round_down(low)), min(end, scope.round_up(high))) for low, high in changed)
    ranges = [(*each, True) for each in whole] + [(*each, False) for each in outside(whole, start, end)]
    for low, high, is_whole in sorted(ranges):
        extents = _extents(timeline, low, high, None if is_whole else since)
        if extents := extents + (_erased(timeline, place, low, high) if is_whole else []):
            # Blocks are sorted by advertiser, so each slice that cuts one reads all of it. A busy day has its own.
            first, last = min(first for first, _ in extents), min(last for _, last in extents)
            part = Slice(scope.round_down(first), min(high, last + -last % DAY_MINUTES), is_whole)
            nameless = inside(timeline.nameless, part.start, part.end) if is_whole and since else []
            return replace(place, slice=part, expired=(*place.expired, *nameless))
    return replace(place, done=place.target, target=Mark(), slice=None)


def _extents(timeline: Timeline, start: int, end: int, since: int | None) -> list[Range]:
    """The minutes of each file that can show a change: of the blocks that are newer than `since`, or else of all."""
    blocks = [block for block in timeline.campaign_blocks(start, end) if block.version > (since or 0)]
    shown = visible(blocks, timeline.schedule, start, end)
    shown += [(file, (start, end)) for file in timeline.select("emptied", start, end) if since is None]
    return [(max(file.start, low), min(file.end, high)) for file, (low, high) in shown]


def _erased(timeline: Timeline, place: Place, start: int, end: int) -> list[Range]:
    """In its first pass, a follower has no window that could have been erased."""
    return inside(timeline.erased, start, end) if place.done.position else []


def reading_of(timeline: Timeline, scope: Scope, place: Place, part: Slice) -> Reading:
    shown = visible(timeline.campaign_blocks(part.start, part.end), timeline.schedule, part.start, part.end)
    emptied = timeline.select("emptied", part.start, part.end) if part.whole else []
    files = [*dict.fromkeys(block for block, _ in shown), *emptied]
    erased = _erased(timeline, place, part.start, part.end) if part.whole else []
    advertisers = timeline.advertisers | dict.fromkeys(filter(None, timeline.books), END_OF_TIME) if erased else {}
    labels = outline(timeline, part.start, part.end)
    return Reading(labels, files, part, scope.step, place.done.position, erased, advertisers)
