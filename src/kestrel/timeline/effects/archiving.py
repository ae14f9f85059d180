"""Steps of the slow path, which archive the log and make windows exact."""

from collections.abc import Sequence

from kestrel.timeline import records, unlisted
from kestrel.timeline.absences import Absence
from kestrel.timeline.effects.common import add_files, drop_files, mark_span, note_revision
from kestrel.timeline.effects.exemptions import note_late
from kestrel.timeline.effects.losses import mark_later_losses
from kestrel.timeline.effects.stripes import archive_rounds
from kestrel.timeline.prefix import Closing, Prefix
from kestrel.timeline.revisions import ADVERTISERS, note_advertisers


def cut_over(timeline: Prefix, record: records.Cutover) -> bool:
    if record.after != timeline.archived or record.switched != timeline.switched:
        return False
    if not record.after <= record.through < timeline.position:
        return False
    if (record.through, record.exact_until) == (timeline.archived, timeline.exact_until):
        # A closing with no records left to archive has the same `after` when it is proposed a second time.
        return False
    closing = timeline.closings[0] if timeline.closings else None
    if closing and record.through > closing.through:
        return False
    era = timeline.spread.archiving
    if record.through > era.until or (record.through == era.until and record.deferred):
        return False
    if record.removed[:1] != ((timeline.deferred.file.name,) if timeline.deferred else ()):
        return False
    if record.exact_until != timeline.exact_until:
        if closing != Closing(record.exact_until, record.through):
            return False
        del timeline.closings[0]
        mark_span(timeline, timeline.exact_until, record.exact_until, record.through, "close")
        timeline.exact_until = record.exact_until
        while timeline.runs and timeline.runs[0].file.end <= timeline.settings.dedup_start(timeline.exact_until):
            del timeline.runs[0]
    timeline.archived, timeline.archived_time = record.through, record.through_time
    drop_files(timeline, [timeline.files[name] for name in record.removed if name in timeline.files])
    add_files(timeline, record.files)
    note_late(timeline, [*record.amended.items()])
    note_revision(timeline, (start for start, _ in record.amended.values()))
    _note_advertisers(timeline, record.advertisers)
    timeline.unnamed |= not record.advertisers and any(file.kind == "archive" for file in record.files)
    timeline.deferred = None
    for name, waiting in record.deferred.items():
        timeline.deferred = Absence.of(timeline.files[name], timeline.settings).holding(*waiting)
    for name in timeline.absent.keys() & record.held.keys():
        timeline.absent[name] = timeline.absent[name].holding(*record.held[name])
    mark_later_losses(timeline, timeline.absent.keys() & record.held.keys())
    archive_rounds(timeline, record)
    return True


def seal(timeline: Prefix, record: records.Sealed) -> bool:
    run = record.run
    if (run.file.first - 1, run.since) != timeline.unsealed() or run.file.last != timeline.archived:
        return False
    timeline.runs.append(run)
    return True


def name_advertisers(timeline: Prefix, record: records.Named) -> bool:
    if timeline.level >= 8 and len(timeline.advertisers) >= ADVERTISERS:  # They would push out more recent ones.
        timeline.unlisted = unlisted.with_names(timeline.unlisted, record.advertisers)
    else:
        _note_advertisers(timeline, record.advertisers)
    timeline.unnamed &= not record.is_last
    return True


def _note_advertisers(timeline: Prefix, names: Sequence[str]) -> None:
    until = timeline.settings.first_unreached(timeline.time)
    dropped = note_advertisers(timeline.advertisers, names, until, timeline.counts_floor)
    if timeline.level < 8 or len(timeline.advertisers) < ADVERTISERS:
        timeline.unlisted = b""  # The oldest of the list have expired, and so have all that it dropped before them.
    elif len(names) >= ADVERTISERS:  # A step names no more than that.
        timeline.unlisted = unlisted.EVERYONE
    else:
        timeline.unlisted = unlisted.with_names(timeline.unlisted, dropped)
