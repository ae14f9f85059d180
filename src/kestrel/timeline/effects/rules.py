"""A new epoch takes over the open windows: it is prepared, screened if it has custom rules, and enforced."""

from msgspec.structs import replace

from kestrel.settings import END_OF_TIME
from kestrel.timeline import records
from kestrel.timeline.effects.block_lists import end_lack_of_lists, has_lists, keep_lists
from kestrel.timeline.effects.common import govern, note_changed
from kestrel.timeline.effects.exemptions import add_exemptions, note_raised
from kestrel.timeline.effects.replays import bound_replay
from kestrel.timeline.effects.stripes import recount_pending
from kestrel.timeline.epochs import Pending, during
from kestrel.timeline.prefix import Prefix


def prepare(timeline: Prefix, record: records.Prepare) -> bool:
    if not has_lists(timeline, record, record.epoch):
        return False
    epoch = record.epoch
    if epoch.number <= (timeline.pending.epoch if timeline.pending else timeline.in_force).number:
        return False
    # The releases that checked no lists screened no definitions.
    needs_screening = epoch.needs_screening() if record.needs_lists else epoch.custom_rules()
    timeline.pending = Pending(epoch, screened=not needs_screening)
    timeline.last_epoch = max(timeline.last_epoch, epoch.number)
    recount_pending(timeline)
    return True


def screen(timeline: Prefix, record: records.Screened) -> bool:
    pending = timeline.pending
    if pending is None or pending.epoch.number != record.epoch or record.since != timeline.spread.pending.since:
        return False
    exempt = record.exempt if pending.screened else note_raised(timeline, record.epoch, record.exempt)
    if not pending.screened:
        recount_pending(timeline)
    return pending.screen((*timeline.exempt.get(record.epoch, ()), *exempt))


def enforce(timeline: Prefix, record: records.Enforce) -> bool:
    pending = timeline.pending
    if pending is None or pending.epoch.number != record.epoch:
        return False
    if not (pending.screened and timeline.spread.pending.is_whole and has_lists(timeline, record, pending.epoch)):
        return False
    if not timeline.spread.current.is_whole:
        return False
    number, start = record.epoch, timeline.closed_until
    # The epochs that it passes over begin and end here.
    timeline.began = dict.fromkeys(range(timeline.in_force.number + 1, number), start) | timeline.beginnings()
    timeline.enforced = timeline.enforced | {number: start}
    keep_lists(timeline, timeline.in_force.list_files())
    govern(timeline, start, replace(pending.epoch, continues=timeline.epoch_of(start).layer))
    end_lack_of_lists(timeline, start, END_OF_TIME)
    timeline.pending = None
    recount_pending(timeline)
    if pending.epoch.needs_screening():
        # What its replay exempted from here on was never part of the recount.
        replayed = during(timeline.exempt.pop(number, ()), 0, start)
        add_exemptions(timeline, number, (*replayed, *during(pending.epoch.exempt, start, END_OF_TIME)))
    note_changed(timeline, number, record.changed)
    bound_replay(timeline)
    return True
