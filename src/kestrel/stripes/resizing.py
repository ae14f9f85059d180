"""Takes a partition to the number of stripes that is wished for. Each move is a record, so any leader can go on."""

import msgspec
from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster import layouts
from kestrel.cluster.layouts import Layout
from kestrel.counting.epoch import Epoch
from kestrel.counting.identities import own_ranges
from kestrel.errors import Conflict, Unavailable
from kestrel.fastpath.runs import fetch_runs
from kestrel.partition.partition import Partition
from kestrel.stripes.host import Host
from kestrel.timeline.records import Drained, Opened, Planned, Unplanned
from kestrel.timeline.stripes import MOST_STRIPES, stripe_number

DUTY, PUBLISHING = "resizing", "publishing the layout"
CLAIM_S = 30.0
"""For how long `make_room_for` keeps a partition on one log."""
_NEEDS_ONE_LOG = (
    "it can't be spread while it keeps minutes whose definition has its own `identity`. "
    "Replay those under another definition, or run `kestrel cluster spread ADVERTISER --over auto`"
)


async def resize(node: Host, partition: Partition) -> bool:
    """A duty."""
    timeline, spread, plan = partition.timeline, partition.timeline.spread, partition.timeline.spread.resize
    if timeline.level < levels.NEWEST:
        return False
    wanted = _wanted(node, partition)
    is_broken = any(stripe.broken for stripe in spread.stripes)
    if wanted == len(spread.stripes) and not is_broken and not spread.is_draining:
        if plan:
            return await partition.propose(Unplanned())
        wish = layouts.wish(node.view.documents, partition.number)
        if wish.by_operator and wish.stripes and not wanted and not node.closed:
            raise Conflict(_NEEDS_ONE_LOG)
        return False
    # While impressions are refused, new stripes would take too long to warm.
    if (
        plan is None
        or any(layouts.has_ended(node.view.documents, each) for each in plan.stripes)
        or (len(plan.stripes) != wanted and not (plan.draining and wanted))
    ):
        used = max(spread.serials, (await _stored(node, partition))[0].serials) if wanted else 0
        numbers = (stripe_number(partition.number, used + 1 + index) for index in range(wanted))
        return await partition.propose(Planned(tuple(numbers)))
    if not plan.draining:
        if not partition.rounds.warm.issuperset(plan.stripes):
            return False
        # These two leave little for the pause.
        if not plan.stripes:
            await fetch_runs(node.files.fetch, node.files.store, spread.runs, partition.replica.route.nodes)
        await partition.archive_all_written()
        return await partition.propose(Drained(plan.position))
    await partition.until(lambda: not (spread.stripes and spread.barrier.accepting))
    await partition.archive_all_written()
    async with partition.stepping:  # A step's parts are those of one layout.
        if plan.stripes and not _wanted(node, partition):
            return True
        return timeline.is_drained and await partition.propose(Opened(plan.position))


def _wanted(node: Host, partition: Partition) -> int:
    wished = min(layouts.wish(node.view.documents, partition.number).stripes, MOST_STRIPES)
    if not wished or node.closed or node.now().monotonic < partition.rounds.unspread_until:
        return 0
    timeline = partition.timeline
    coming = [each.epoch for each in (timeline.pending, timeline.replay) if each]
    return 0 if own_ranges(timeline.schedule, timeline.floor) or any(map(_joins_ids, coming)) else wished


def _joins_ids(epoch: Epoch) -> bool:
    """An `identity` can call any two events copies, so one log has to see them all."""
    return bool(own_ranges([(0, epoch)], 0))


def make_room_for(partition: Partition, epoch: Epoch) -> None:
    """Raises while the partition has stripes that the epoch can't be counted with, and has them gathered."""
    spread = partition.timeline.spread
    if (spread.stripes or spread.resize) and _joins_ids(epoch):
        partition.rounds.unspread_until = partition.node.now().monotonic + CLAIM_S
        raise Unavailable(f"epoch {epoch.number} defines duplicates itself, so the partition first returns to one log")


async def publish(node: Host, partition: Partition) -> bool:
    """A duty. Logs are deleted on the word of this document, so what it says must first be witnessed."""
    if (
        _as_successor(layouts.of_timeline(partition.timeline), layouts.read(node.view.documents, partition.number))
        is None
    ):
        return False
    stored, revision = await _stored(node, partition)
    if layout := _as_successor(layouts.of_timeline(partition.timeline), stored):
        await partition.witness.cover(layout.version)
        await node.view.write(f"{layouts.LAYOUTS}{partition.number}", msgspec.json.encode(layout), revision)
    return False


def _as_successor(layout: Layout, stored: Layout) -> Layout | None:
    """None if it says nothing new."""
    layout = replace(layout, serials=max(layout.serials, stored.serials))
    # Only a log that has lost records can name a stripe that has ended.
    layout = replace(layout, stripes=()) if any(map(stored.has_ended, layout.stripes)) else layout
    layout = replace(layout, planned=()) if any(map(stored.has_ended, layout.planned)) else layout
    return layout if layout.version > stored.version and layout != replace(stored, version=layout.version) else None


async def _stored(node: Host, partition: Partition) -> tuple[Layout, int]:
    value, revision = await node.view.read(f"{layouts.LAYOUTS}{partition.number}")
    return layouts.decode(value), revision
