"""Counts the stripes' archived events of the open windows again: under new rules, or once their counts are in doubt."""

from kestrel.counting.guarded import DefinitionFailed
from kestrel.partition.partition import Partition
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.lost_files import fold_without
from kestrel.slowpath.parts import count_striped
from kestrel.slowpath.untried import at_fault, exempt
from kestrel.storage.store import Unfetchable
from kestrel.stripes.host import Host
from kestrel.timeline.records import Recounted

DUTY = "recounting stripes"


async def recount_stripes(node: Host, partition: Partition) -> bool:
    """A duty. It does one minute at a time, which bounds the size of a record."""
    timeline, spread = partition.timeline, partition.timeline.spread
    if is_pending := spread.current.is_whole:
        if spread.pending.is_whole or not (timeline.pending and timeline.pending.screened):
            return False
        tally, schedule = spread.pending, [(0, timeline.pending.epoch)]
    else:
        tally, schedule = spread.current, list(timeline.fold_schedule())
    if spread.rounds and spread.rounds[0].position <= tally.since:
        await partition.archive_stripes(tally.since)
        return True
    start = max(tally.owed_from, timeline.closed_until if is_pending else timeline.exact_until)
    starts = [file.start for file in timeline.foldable(start) if file.share and file.first <= tally.since]
    if not starts:
        return await partition.propose(Recounted(is_pending, tally, END_OF_TIME, b""))
    start = max(start, min(starts))
    try:
        counts = await count_striped(node, timeline, schedule, range(start, start + 1), tally.since)
    except Unfetchable as error:
        if not is_pending:  # New rules can wait for the file, but windows without counts should not.
            await fold_without(node.files.fetch, partition, error.names, partition.replica.route.nodes)
        raise
    except DefinitionFailed as error:
        if not is_pending:
            exempt(partition, at_fault(timeline, error))
        raise
    await partition.propose(Recounted(is_pending, tally, start + 1, counts))
    return True
