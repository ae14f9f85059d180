"""Events that are exempt from a custom rule, or that passed it without a verdict."""

from collections.abc import Iterable, Sequence

from msgspec.structs import replace

from kestrel.counting.epoch import Exemption, without_reports
from kestrel.log.entry import Entry
from kestrel.timeline import records, unjudged
from kestrel.timeline.absences import Range
from kestrel.timeline.prefix import Prefix
from kestrel.timeline.unjudged import Accepted


def exempt_next(timeline: Prefix, record: records.Exempt) -> bool:
    timeline.announced = record.exemptions
    return True


def place_exemptions(timeline: Prefix, entry: Entry) -> None:
    """Gives the exemptions of an `Exempt` record the positions of the entry that follows it."""
    announced, timeline.announced = timeline.announced, ()
    if entry.events:
        exempt_from(timeline, entry.position, announced)


def exempt_from(timeline: Prefix, position: int, exemptions: Sequence[tuple[int, Exemption]]) -> None:
    """Takes exemptions by epoch, whose positions count from `position`."""
    for number in sorted({number for number, _ in exemptions}):
        note_raised(timeline, number, [each for own, each in exemptions if own == number])
    for number, each in exemptions:
        if each.raised:
            continue
        placed = replace(each, first=position + each.first, last=position + each.last)
        add_exemptions(timeline, number, [placed])
        if timeline.pending and timeline.pending.epoch.number == number:
            timeline.pending.exempt([placed])


def exempt_logged(timeline: Prefix, record: records.ExemptLogged) -> bool:
    if (record.archived, record.switched) != (timeline.archived, timeline.switched) or not record.exemptions:
        return False
    for number in sorted({number for number, _ in record.exemptions}):
        add_earlier_exemptions(timeline, number, own := [each for epoch, each in record.exemptions if epoch == number])
        if timeline.level >= 8 and timeline.pending and timeline.pending.epoch.number == number:
            timeline.pending.exempt(own)
    timeline.refolded = timeline.switched = timeline.position
    return True


def accept_unjudged(timeline: Prefix, record: records.AcceptUnjudged) -> bool:
    if timeline.replay and timeline.replay.epoch.number == record.epoch:
        return False
    timeline.accepted[record.epoch] = Accepted(timeline.position, timeline.exact_until)
    timeline.raised.pop(record.epoch, None)
    timeline.expired_unjudged.pop(record.epoch, None)
    return True


def add_exemptions(timeline: Prefix, number: int, exemptions: Iterable[Exemption]) -> None:
    timeline.exempt[number] = (*timeline.exempt.get(number, ()), *exemptions)
    share_exemptions(timeline)


def add_earlier_exemptions(timeline: Prefix, number: int, exemptions: Sequence[Exemption]) -> None:
    """Those of records that were logged without them."""
    add_exemptions(timeline, number, exemptions)
    if then := timeline.accepted.get(number):  # That operator did not know of these.
        unjudged.note(timeline.raised, number, (each for each in exemptions if each.first <= then.position))


def note_raised(timeline: Prefix, number: int, found: Sequence[Exemption]) -> list[Exemption]:
    """Takes out the reports of events on which a rule raised, and returns the real exemptions."""
    marks = [each for each in found if each.raised]
    unjudged.note(timeline.raised, number, marks)
    if marks and timeline.level >= 8 and _may_be_strict(timeline, number):
        _keep_reports(timeline, number, marks)
    return without_reports(found)


def _may_be_strict(timeline: Prefix, number: int) -> bool:
    """Only a strict epoch reads reports."""
    coming = (each.epoch for each in (timeline.pending, timeline.replay) if each)
    return all(epoch.strict for epoch in (*coming, *(each for _, each in timeline.schedule)) if epoch.number == number)


def _keep_reports(timeline: Prefix, number: int, marks: Sequence[Exemption]) -> None:
    """Counting lets an error pass only where a report says so. So each report comes with a hold on its invoices."""
    timeline.exempt[number], new = unjudged.reported(timeline.exempt.get(number, ()), marks)
    unjudged.note(timeline.raised, number, (replace(each, raised=0) for each in new))
    share_exemptions(timeline)
    if (pending := timeline.pending) and pending.epoch.number == number:
        pending.epoch = replace(pending.epoch, exempt=unjudged.reported(pending.epoch.exempt, marks)[0])


def note_late(timeline: Prefix, amended: Sequence[tuple[str, Range]]) -> None:
    """An acceptance does not cover the late events that pass a suspended rule after it."""
    for number, then in timeline.accepted.items():
        for each in (each for each in timeline.exempt.get(number, ()) if each.last > timeline.position):
            marks = (
                replace(each, advertiser=name).during(start, min(end, then.exact_until))
                for name, (start, end) in amended
            )
            unjudged.note(timeline.raised, number, (mark for mark in marks if mark.start < mark.end))


def share_exemptions(timeline: Prefix) -> None:
    timeline.schedule = [(first, timeline.with_exemptions(epoch)) for first, epoch in timeline.schedule]
    if timeline.replay:
        timeline.replay.epoch = timeline.with_exemptions(timeline.replay.epoch)
