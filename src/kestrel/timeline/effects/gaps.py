"""The minutes whose events a restore or an accepted loss of the log may have taken. See `docs/backup.md`."""

from kestrel.settings import MINUTE_MS
from kestrel.timeline import records
from kestrel.timeline.absences import inside, joined
from kestrel.timeline.effects.common import restate
from kestrel.timeline.prefix import Prefix


def add_gap(timeline: Prefix, present: int = 0) -> None:
    """Call it before any window turns exact after the loss. The lost live events then lie in the other windows."""
    if timeline.level >= 8 and timeline.exact_until < (end := max(present, timeline.time // MINUTE_MS) + 1):
        timeline.gaps = joined([*timeline.gaps, (timeline.exact_until, end)])


def note_loss(timeline: Prefix, record: records.LossNoted) -> bool:
    """Windows have turned exact since only if the loss is from before level 8. Its minutes are then not known."""
    if record.resume <= timeline.noted_loss:
        return False
    timeline.noted_loss = record.resume
    if all(span.version <= record.resume for span in timeline.spans):
        add_gap(timeline, record.present)
    return True


def note_return(timeline: Prefix, record: records.WentBack) -> bool:
    timeline.went_back_at = max(timeline.time, record.present)
    return True


def close_gaps(timeline: Prefix, record: records.GapsClosed) -> bool:
    for start, end in inside(timeline.gaps, timeline.counts_floor, timeline.exact_until):
        restate(timeline, start, end)
    timeline.gaps = []
    return True
