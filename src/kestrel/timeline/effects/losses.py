"""Files that go missing, come back, or are given up. See `docs/lost-files.md`."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from kestrel.settings import END_OF_TIME
from kestrel.timeline import records
from kestrel.timeline.absences import Absence, GivenUpBlock, Range, inside, joined, outside
from kestrel.timeline.effects.catalog import rewrite
from kestrel.timeline.effects.common import add_files, drop_files, mark_span, restate
from kestrel.timeline.effects.exemptions import note_late
from kestrel.timeline.files import FileRef
from kestrel.timeline.lists import absence_of
from kestrel.timeline.prefix import Prefix


def miss(timeline: Prefix, record: records.Missing) -> bool:
    before = dict(timeline.absent)
    waiting = [each for each in before.values() if each.held and not each.frozen]
    for name in (name for name in record.names if name in timeline.files):
        if (absence := timeline.absent.get(name)) is None:
            absence = Absence.of(timeline.files[name], timeline.settings)
            if timeline.deferred and timeline.deferred.file.name == name:
                absence, timeline.deferred = (
                    absence.holding(timeline.deferred.held, timeline.deferred.advertisers),
                    None,
                )
            # Records that already wait in its minutes now need this file too.
            for other in waiting:
                if other.overlaps(absence.start, absence.end):
                    absence = absence.holding(other.held, other.advertisers)
        if absence.refolded:
            whole = Absence.of(absence.file, timeline.settings)
            absence = replace(absence, start=whole.start, end=whole.end, refolded=False)
        if record.folding and absence.file.kind == "archive" and timeline.exact_until < absence.end:
            first = min(absence.uncounted_from, max(absence.start, timeline.exact_until))
            absence = replace(absence, uncounted_from=first)
        timeline.absent[name] = replace(absence, found=False)
    for file in record.lists:
        _miss_list(timeline, file, record.folding)
    if timeline.absent == before:
        return False
    timeline.switched = timeline.position
    return True


def _miss_list(timeline: Prefix, file: FileRef, folding: bool) -> None:
    absence = absence_of(file, timeline.schedule, timeline.floor)
    if file.name not in timeline.files:
        if file.name not in timeline.needed_lists():
            return
        add_files(timeline, (file,))
    if (known := timeline.absent.get(file.name)) and known.end:
        start = min(known.start, absence.start) if absence.end else known.start
        absence = replace(known, start=start, end=max(known.end, absence.end), found=False)
    if folding and timeline.exact_until < absence.end:
        absence = replace(absence, uncounted_from=min(absence.uncounted_from, max(absence.start, timeline.exact_until)))
    timeline.absent[file.name] = absence


def find(timeline: Prefix, record: records.Found) -> bool:
    for name in timeline.absent.keys() & set(record.names):
        _find(timeline, timeline.absent[name], record.refolds)
    return True


def _find(timeline: Prefix, absence: Absence, refolds: bool) -> None:
    absence = replace(absence, found=True)
    if absence.file.kind == "list" and absence.end:
        if absence.hides(timeline.closed_until, END_OF_TIME):
            timeline.refolded = timeline.position
        absence = absence.ended_at(timeline.closed_until if absence.owes_counts else 0)
        timeline.switched = timeline.position
    elif refolds and absence.file.kind in ("archive", "index") and timeline.exact_until < absence.end:
        if absence.uncounted_from < absence.end:
            timeline.refolded = timeline.position
        absence, timeline.switched = replace(absence, refolded=True).ended_at(timeline.exact_until), timeline.position
    timeline.absent[absence.file.name] = absence


def accept_loss(timeline: Prefix, record: records.AcceptLoss) -> bool:
    absence = timeline.absent.get(record.removed[0])
    if absence is None or absence.end > timeline.exact_until or not rewrite(timeline, record):
        return False
    if absence.file.kind in ("block", "emptied"):
        timeline.erased = joined([*timeline.erased, minutes := (absence.file.start, absence.file.end)])
        timeline.nameless = joined([*timeline.nameless, minutes]) if timeline.unnamed else timeline.nameless
    first = absence.start if absence.file.kind == "block" else absence.uncounted_from
    timeline.absent[record.removed[0]] = replace(absence, accepted=True, uncounted_from=first)
    if timeline.level >= 7:
        date_losses(timeline)
    mark_lost_events(timeline, timeline.absent[record.removed[0]])
    timeline.switched = timeline.position
    return True


def date_losses(timeline: Prefix) -> None:
    """Notes what is needed to take back the files that have been given up so far."""
    blocks = {name: each for name, each in timeline.given_up_blocks.items() if each.file.end > timeline.counts_floor}
    for name, absence in timeline.absent.items():
        if absence.accepted and not absence.accepted_by:
            timeline.absent[name] = replace(absence, accepted_by=timeline.position)
            if absence.file.kind == "block":
                blocks[name] = GivenUpBlock(absence.file)
    timeline.given_up_blocks = blocks


def mark_lost_events(timeline: Prefix, absence: Absence) -> None:
    """Events that wait for an archive which was given up will never be counted."""
    if absence.held and absence.frozen:
        timeline.incomplete = joined([*timeline.incomplete, (absence.start, absence.end)])
        restate(timeline, absence.start, absence.end)


def mark_later_losses(timeline: Prefix, names: Iterable[str]) -> None:
    """For events that were saved before an archive was given up, and archived afterwards. Level 5 leaves no mark."""
    for absence in (timeline.absent[name] for name in sorted(names) if timeline.level >= 6):
        if any(outside(timeline.incomplete, max(absence.start, timeline.counts_floor), absence.end)):
            mark_lost_events(timeline, absence)


def backfill(timeline: Prefix, record: records.Backfill) -> bool:
    if record.switched != timeline.switched or not timeline.absent.keys() >= set(record.names):
        return False
    if not timeline.files.keys() >= set(record.removed):
        return False
    drop_files(timeline, [timeline.files[name] for name in record.removed])
    add_files(timeline, record.added)
    _add_refilled(timeline, [(file.start, file.end) for file in record.added if file.kind == "block"])
    for start, end in joined((max(start, timeline.floor), end) for start, end in record.minutes):
        mark_span(timeline, start, end, record.through, "amendment")
    waited = [timeline.absent[name] for name in record.names]
    note_late(timeline, [(name, (each.start, each.end)) for each in waited for name in each.advertisers])
    # These minutes had no counts, and not all of their raw records are left to count them from.
    uncounted = [(timeline.absent[name].uncounted_from, timeline.absent[name].end) for name in record.names]
    for start, end in joined(inside(uncounted, timeline.counts_floor, timeline.floor)):
        mark_span(timeline, start, end, record.through, "amendment")
    recountable = list(outside(timeline.frozen(), timeline.floor, END_OF_TIME))
    timeline.incomplete = joined(
        [*timeline.incomplete, *(part for each in uncounted for part in outside(recountable, *each))]
    )
    for name in record.names:
        absence = replace(timeline.absent.pop(name), uncounted_from=END_OF_TIME)
        if absence.frozen:
            timeline.absent[name] = absence
        elif held := tuple(end for end in absence.held if end > record.through):
            timeline.absent[name] = replace(absence, held=held)
    timeline.switched = timeline.position
    return True


def may_relist(timeline: Prefix, names: Sequence[str]) -> bool:
    """Whether those given-up files could be listed again now."""
    if timeline.level < 7 or timeline.deferred:  # A recount would count its records, and so would the next step.
        return False
    return all(_may_relist(timeline, name) for name in names)


def _may_relist(timeline: Prefix, name: str) -> bool:
    if block := timeline.given_up_blocks.get(name):
        # Records that wait in its minutes would pass for counted ones.
        unsettled = (each for each in timeline.absent.values() if not each.settled)
        return not any(each.overlaps(block.file.start, block.file.end) for each in unsettled)
    if (absence := timeline.absent.get(name)) is None or not absence.settled:
        return False
    # A replay may have staged counts of those minutes without the file.
    return timeline.replay is None or absence.end <= timeline.replay.start


def relist(timeline: Prefix, record: records.Relisted) -> bool:
    if record.switched != timeline.switched or not may_relist(timeline, record.names):
        return False
    archives = [timeline.absent[name] for name in record.names if name in timeline.absent]
    floor = timeline.floor if archives else timeline.counts_floor
    if any(start < floor for start, _ in record.minutes) or not timeline.files.keys() >= set(record.removed):
        return False
    if any(end > record.through for each in archives for end in each.held):
        return False
    drop_files(timeline, [timeline.files[name] for name in record.removed])
    add_files(timeline, record.added)
    for name in record.names:
        timeline.absent.pop(name, None)
        timeline.given_up_blocks.pop(name, None)
    for start, end in record.minutes:
        mark_span(timeline, start, end, record.through, "amendment")
    for absence in archives:
        _end_loss(timeline, absence, record.minutes)
    timeline.switched = timeline.position
    return True


def _end_loss(timeline: Prefix, absence: Absence, recounted: Sequence[Range]) -> None:
    timeline.incomplete = [part for each in timeline.incomplete for part in outside(recounted, *each)]
    _add_refilled(timeline, recounted)
    note_late(timeline, [(name, (absence.start, absence.end)) for name in absence.advertisers])
    # Its held records stay uncounted in the minutes that lack another archive too.
    for name, other in timeline.absent.items():
        if absence.held and other.frozen and other.overlaps(absence.start, absence.end):
            timeline.absent[name] = other.holding(absence.held, absence.advertisers)


def _add_refilled(timeline: Prefix, minutes: Sequence[Range]) -> None:
    for name, block in timeline.given_up_blocks.items():
        refilled = joined([*block.refilled, *inside(minutes, block.file.start, block.file.end)])
        timeline.given_up_blocks[name] = replace(block, refilled=tuple(refilled))
