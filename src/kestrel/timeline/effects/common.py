"""Changes that records of several subjects make."""

from collections.abc import Iterable

from msgspec.structs import replace

from kestrel.counting.epoch import Epoch
from kestrel.timeline.files import FileRef
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.revisions import with_revision
from kestrel.timeline.spans import RECENT_SPANS, Span, overwrite


def add_files(timeline: Prefix, files: tuple[FileRef, ...]) -> None:
    for file in files:
        timeline.files[file.name] = replace(file, version=timeline.position)


def drop_files(timeline: Prefix, files: list[FileRef]) -> None:
    for file in files:
        del timeline.files[file.name]
        if file.bucket:
            timeline.unheld[file.name] = file


def mark_span(timeline: Prefix, start: int, end: int, through: int, cause: str) -> None:
    # Merging would carry a window's `through` past records that are held.
    merging = all(each.frozen for each in timeline.absent.values())
    if timeline.deferred:
        merging &= all(span.through < timeline.deferred.file.first for span in timeline.spans[: 1 - RECENT_SPANS])
    timeline.spans = overwrite(timeline.spans, Span(start, end, timeline.position, through, cause), merging)
    if cause != "close":
        note_revision(timeline, (first for first, _ in timeline.counted_ranges(start, end)))


def restate(timeline: Prefix, start: int, end: int) -> None:
    """Gives the exact windows among these minutes a new version, for a change of their marks."""
    for span in [span for span in timeline.spans if span.start < end and start < span.end]:
        mark_span(timeline, max(span.start, start), min(span.end, end), span.through, "amendment")
    timeline.switched = timeline.position


def note_revision(timeline: Prefix, minutes: Iterable[int]) -> None:
    if (first := min(minutes, default=None)) is not None:
        timeline.revisions = with_revision(timeline.revisions, timeline.position, first)


def govern(timeline: Prefix, start: int, epoch: Epoch) -> None:
    timeline.began = timeline.beginnings() | {epoch.number: start}
    timeline.schedule = [*(item for item in timeline.schedule if item[0] < start), (start, epoch)]


def note_changed(timeline: Prefix, number: int, advertisers: tuple[str, ...]) -> None:
    if advertisers:
        timeline.changed[number] = tuple(dict.fromkeys((*timeline.changed.get(number, ()), *advertisers)))
