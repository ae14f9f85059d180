"""Finds the minutes that lost counts before release 0.4.0, which was the first to mark them `incomplete`."""

from kestrel.timeline.absences import Absence, Range, inside, joined
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.spans import Span


def mark_old_losses(timeline: Prefix) -> None:
    given_up = [absence for absence in timeline.absent.values() if absence.frozen]
    timeline.incomplete = joined([*timeline.incomplete, *(part for each in given_up for part in _lost(timeline, each))])


def _lost(timeline: Prefix, absence: Absence) -> list[Range]:
    """The minutes that may lack counts because this archive was given up."""
    if absence.held:  # Late events waited for it, and were never counted.
        return [(absence.start, absence.end)]
    # Only a backfill makes a span of amendments. Without the archive, it took these minutes only if they had no counts.
    backfills = [
        span for span in timeline.spans if span.cause == "amendment" and absence.overlaps(span.start, span.end)
    ]
    doubtful = [(span.start, span.end) for span in backfills if not _came_before_loss(timeline, span, absence)]
    return inside(doubtful, absence.start, absence.end)


def _came_before_loss(timeline: Prefix, backfill: Span, absence: Absence) -> bool:
    """The time of the loss was not recorded, so this is False wherever the order can't be shown."""
    if backfill.version < absence.file.version:
        return True
    # A backfill that found counts where only this archive had records must have read it.
    known = (*timeline.files.values(), *(each.file for each in timeline.absent.values()))
    archives = [file for file in known if file.kind == "archive"]
    return any(
        {archive.name for archive in archives if archive.overlaps(block.start, block.end)} == {absence.file.name}
        for block in timeline.files.values()
        if block.kind == "block" and block.version == backfill.version and block.start >= timeline.floor
    )
