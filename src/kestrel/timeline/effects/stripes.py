"""A home gathers its stripes, leads them through barriers, and replaces them. See `docs/stripes.md`."""

from msgspec.structs import replace

from kestrel.settings import END_OF_TIME
from kestrel.timeline import histories, records
from kestrel.timeline.effects.exemptions import exempt_from
from kestrel.timeline.effects.gaps import add_gap
from kestrel.timeline.prefix import Closing, Prefix
from kestrel.timeline.stripes import (
    ENDED_STRIPES,
    MOST_HOMES,
    Barrier,
    Era,
    Resize,
    Round,
    Seat,
    Stripe,
    Tally,
    late_hours_of,
)


def gather(timeline: Prefix, record: records.Gathered) -> bool:
    spread, stretches, seats = timeline.spread, record.stretches, timeline.spread.seats()
    starts = [(seat.stripe.number, seat.stripe.gathered) for seat in seats]
    if [(each.stripe, each.after) for each in stretches] != starts or record.basis != timeline.counting_basis():
        return False
    events = sum(each.events for each in stretches)
    position = timeline.position - events
    for seat, stretch in zip(seats, stretches, strict=True):
        stripe = seat.stripe
        if stretch.lost:
            _give_up_cursors(timeline, seat, stretch.lost[0][0])
            if stretch.broken and stretch.is_trusted:
                add_gap(timeline)
        exempt_from(timeline, position, stretch.exempt)
        position += stretch.events
        if stretch.broken and not stripe.broken:
            _break(timeline, seat)
        elif stripe.broken and stretch.events:
            recount_all(timeline)
        stripe.gathered, stripe.barrier = stretch.through, stretch.barrier or stripe.barrier
        stripe.lost += stretch.lost
        stripe.is_trusted, stripe.pauses = stripe.is_trusted or stretch.is_trusted, stretch.pauses or stripe.pauses
        if stretch.histories:
            histories.go_on(spread.histories.setdefault(stripe.number, []), stretch.histories)
    if events:
        size = max(len(record.counts) + len(record.pending or b""), *(each.size for each in stretches))
        ends = tuple((each.through, each.events) for each in stretches[-len(spread.stripes) :])
        late = sum(each.late for each in stretches)
        hours = late_hours_of(stretches) if timeline.level >= 6 else None
        spread.rounds.append(Round(timeline.position, spread.as_of, size, late, ends, hours))
        if record.pending is None:
            recount_pending(timeline)
    spread.as_of = max(spread.as_of, record.as_of)
    return True


def _break(timeline: Prefix, seat: Seat) -> None:
    """Later stripes may have the ids of events that this one has lost, and would take their resends for duplicates."""
    for each in timeline.spread.seats():
        each.stripe.broken |= each.stripe is seat.stripe or each.era.opened >= seat.era.until
    if timeline.spread.resize and timeline.retires_stripes:
        timeline.refolded = timeline.position
    recount_all(timeline)


def _give_up_cursors(timeline: Prefix, seat: Seat, end: int) -> None:
    """That stripe's log was cut at `end`. Readers who were shown a later event of it must begin again."""
    for each in timeline.spread.rounds_of(seat.era):
        through, events = each.stretches[seat.share[0]]
        if events and through > end:
            timeline.lost.append((each.position - each.events - 1, timeline.position))
            return


def announce(timeline: Prefix, record: records.Announced) -> bool:
    if not timeline.spread.stripes or timeline.spread.announced:
        return False
    timeline.spread.announced = timeline.next_barrier()
    return True


def pass_barrier(timeline: Prefix, record: records.Passed) -> bool:
    spread, barrier = timeline.spread, timeline.spread.announced
    if barrier is None or not spread.has_reached_barrier:
        return False
    if barrier.closed_until > timeline.closed_until:
        timeline.closings.append(Closing(barrier.closed_until, timeline.position - 1))
    _obey(timeline, barrier)
    spread.announced, spread.passed = None, timeline.position - 1
    return True


def _obey(timeline: Prefix, barrier: Barrier) -> None:
    """Stripes have accepted events under their last barrier's settings, however long ago the home's changed."""
    spread = timeline.spread
    if spread.stripes and barrier.settings != spread.barrier.settings:
        timeline.configured = timeline.position
    spread.barrier = barrier


def archive_rounds(timeline: Prefix, record: records.Cutover) -> None:
    """The stripes' part of a cutover that has taken effect."""
    spread, era = timeline.spread, timeline.spread.archiving
    archived = [each for each in spread.rounds if each.position <= record.through]
    del spread.rounds[: len(archived)]
    for index, stripe in enumerate(era.stripes):
        if not spread.rounds or record.through == era.until:
            stripe.archived = stripe.gathered
        elif archived:
            stripe.archived = archived[-1].stretches[index][0]
    if record.through == era.until:
        _note_ended(timeline, spread.retiring.pop(0).stripes)
    if spread.stripes:
        as_of = spread.rounds[0].as_of_before if spread.rounds else spread.as_of
        timeline.archived_time = min(timeline.archived_time, as_of)
    remembered_from = timeline.settings.dedup_start(timeline.exact_until)
    spread.runs = [run for run in spread.runs if run.file.end > remembered_from]
    if known := spread.held | record.held_in_stripes:
        held = {end for absence in timeline.absent.values() for end in absence.held}
        spread.held = {end: place for end, place in known.items() if end in held}


def seal_runs(timeline: Prefix, record: records.SealedStripes) -> bool:
    runs = [
        run
        for run in record.runs
        if (run.file.first - 1, run.since) == timeline.unsealed(run.file.share) and run.file.last == timeline.archived
    ]
    timeline.spread.runs += runs
    return bool(runs)


def recount_all(timeline: Prefix) -> None:
    """The stripes' counts can't be trusted. Their open windows are unknown until `Recounted` records have them."""
    if timeline.has_striped_windows:
        timeline.spread.current = Tally(timeline.position, timeline.exact_until)
        timeline.switched = timeline.position
    recount_pending(timeline)


def recount_pending(timeline: Prefix) -> None:
    if timeline.pending and timeline.has_striped_windows:
        timeline.spread.pending = Tally(timeline.position, timeline.closed_until)
    else:
        timeline.spread.pending = Tally()


def take_recount(timeline: Prefix, record: records.Recounted) -> bool:
    spread, rest = timeline.spread, Tally(record.tally.since, record.until, record.hashed)
    if record.tally != (spread.pending if record.is_pending else spread.current):
        return False
    if record.begins_again:
        (recount_pending if record.is_pending else recount_all)(timeline)
    elif record.is_pending:
        spread.pending = rest
    else:
        spread.current = rest
        if record.until == END_OF_TIME:
            timeline.switched = timeline.position
    return True


def plan(timeline: Prefix, record: records.Planned) -> bool:
    spread, serials = timeline.spread, [number // MOST_HOMES for number in record.stripes]
    if any(serial <= spread.serials for serial in serials):
        return False
    spread.resize = Resize(timeline.position, record.stripes, spread.is_draining)
    spread.serials = max([spread.serials, *serials])
    return True


def drop_plan(timeline: Prefix, record: records.Unplanned) -> bool:
    if timeline.spread.resize is None or timeline.spread.is_draining:
        return False
    timeline.spread.resize = None
    return True


def drain(timeline: Prefix, record: records.Drained) -> bool:
    resize = timeline.spread.resize
    if resize is None or resize.position != record.plan:
        return False
    resize.draining = True
    return True


def open_stripes(timeline: Prefix, record: records.Opened) -> bool:
    spread, resize = timeline.spread, timeline.spread.resize
    if resize is None or resize.position != record.plan or not spread.has_stopped:
        return False
    if timeline.retires_stripes and resize.stripes and not any(each.broken for each in spread.stripes):
        spread.retiring.append(Era(spread.stripes, spread.opened, timeline.position))
        spread.resize, spread.opened = None, timeline.position
    elif spread.rounds or spread.retiring or (timeline.deferred and not timeline.retires_stripes):
        return False
    else:
        if spread.stripes and not resize.stripes:  # The home's folds lack the stripes' ids.
            timeline.refolded = timeline.position
        end_stripes(timeline)
    # A closing that has fallen due since the last barrier needs a barrier of its own.
    _obey(timeline, replace(timeline.next_barrier(), closed_until=timeline.closed_until))
    spread.stripes, spread.as_of = [Stripe(number, resize.position) for number in resize.stripes], timeline.time
    return True


def undo_openings(timeline: Prefix, end: int) -> None:
    """The log has survived only to `end`, and the checkpoint was ahead. No step could end where a later era began.

    So the home goes back to just before the first such `Opened`. It has archived nothing of the later stripes.
    """
    spread = timeline.spread
    if not (cut := [era for era in spread.retiring if era.until > end]):
        return
    recount_all(timeline)
    spread.counted_until = timeline.settings.first_unreached(timeline.time)
    era, following, *_ = *cut, spread.present
    numbers = tuple(each.number for each in following.stripes)
    spread.stripes, spread.opened, spread.retiring = era.stripes, era.opened, spread.retiring[: -len(cut)]
    spread.as_of = next((each.as_of_before for each in spread.rounds if each.position > era.until), spread.as_of)
    spread.rounds, spread.announced = [each for each in spread.rounds if each.position <= era.until], None
    spread.resize = Resize(following.stripes[0].planned, numbers, draining=True)
    spread.serials = max(numbers) // MOST_HOMES


def _note_ended(timeline: Prefix, stripes: list[Stripe]) -> None:
    """Receipts never expire, so the home keeps what it takes to answer them."""
    ended = [*timeline.spread.ended, *stripes]
    timeline.spread.ended = ended if timeline.level >= 6 else ended[-ENDED_STRIPES:]


def end_stripes(timeline: Prefix) -> None:
    """Whatever they have not had archived is given up. Only a restore leaves any such events."""
    spread = timeline.spread
    if spread.stripes:
        spread.counted_until = timeline.settings.first_unreached(timeline.time)
    _note_ended(timeline, [seat.stripe for seat in spread.seats()])
    spread.stripes, spread.retiring, spread.rounds, spread.resize, spread.announced = [], [], [], None, None
    spread.opened = timeline.archived
