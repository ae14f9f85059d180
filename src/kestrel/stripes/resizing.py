"""Takes a partition to the number of stripes that is wished for. Each move is a record, so any leader can go on."""

import asyncio
import logging
import math
from collections.abc import Callable

import msgspec
from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.cluster.layouts import CheckSpreading, Layout
from kestrel.counting.epoch import Epoch
from kestrel.counting.identities import own_ranges
from kestrel.errors import Conflict, Unavailable
from kestrel.partition.home import Home
from kestrel.slowpath.parts import all_of
from kestrel.stripes import survivors
from kestrel.stripes.host import Host
from kestrel.stripes.inheriting import Inheritance
from kestrel.timeline.records import Drained, Opened, Planned, Unplanned
from kestrel.timeline.stripes import MOST_STRIPES, Resize, stripe_number
from kestrel.timeline.timeline import Timeline

logger = logging.getLogger(__name__)

DUTY, PUBLISHING = "resizing", "publishing the layout"
WARMING_S = 120.0
"""Planned stripes that are not ready by then are replaced. The next ones get twice as long."""
REPLACING_S = 10.0
"""Broken stripes refuse impressions. If no new ones are ready by then, the partition's own log takes over until some
are. New stripes need three machines, and that log needs only two."""
CLAIM_S = 30.0
"""For how long `make_room_for` keeps a partition on one log."""
SHORT_STEP_S, PROGRESS = 0.3, 0.7
"""Before a return to one log, steps go on until one is that short, or takes over that share of the last one's time."""
SLOW_STEP_S = 3.0
"""Such a step is remembered across a closing, since two of them may never fit between one closing and the next."""
CLOSING_AHEAD_MS = 2000
"""A closing would lengthen that pause by seconds."""
_LOOK_EVERY_S = 0.1
_NEEDS_ONE_LOG = (
    "can't be spread while it keeps minutes whose definition has its own `identity`, since one log must see all "
    "events. Replay those minutes under another definition"
)


def install(node: Host) -> None:
    async def check(request: CheckSpreading) -> bool:
        if _needs_one_log(node.leading(request.home).timeline):
            raise Conflict(f"partition {request.home} {_NEEDS_ONE_LOG}")
        return True

    node.network.handle(CheckSpreading, check)


class Resizer:
    """One leadership's."""

    def __init__(self) -> None:
        self._inheritance: Inheritance | None = None
        self._awaited: tuple[Resize | None, float] = None, 0.0
        self._patience_s = WARMING_S
        self._broken_since = self._slow_step_s = math.inf

    async def work(self, node: Host, partition: Home) -> bool:
        """A duty."""
        spread, plan = partition.timeline.spread, partition.timeline.spread.resize
        inheritance, self._inheritance = self._inheritance, None
        if forgotten := survivors.forgotten(partition, layouts.read(node.view.documents, partition.number)):
            if not (plan and plan.stripes == forgotten):
                return await partition.propose(Planned(forgotten))
            return await (_open(partition, plan) if plan.draining else partition.propose(Drained(plan.position)))
        is_broken = any(stripe.broken for stripe in spread.stripes)
        wanted = 0 if self._falls_back(partition, is_broken) else _wanted(node, partition)
        if wanted == len(spread.stripes) and not is_broken and not spread.is_draining:
            if plan:
                return await partition.propose(Unplanned())
            wish = layouts.wish(node.view.documents, partition.number)
            if wish.by_operator and wish.stripes and not wanted and not node.closed:
                raise Conflict(f"it {_NEEDS_ONE_LOG}, or run `kestrel cluster spread ADVERTISER --over auto`")
            return False
        # While impressions are refused, new stripes would take too long to warm.
        if (
            plan is None
            or self._is_overdue(partition, plan)
            or any(layouts.has_ended(node.view.documents, each) for each in plan.stripes)
            or (len(plan.stripes) != wanted and not (plan.draining and wanted))
        ):
            wanted = 0 if spread.is_draining else wanted
            used = max(spread.serials, (await _stored(node, partition))[0].serials) if wanted else 0
            numbers = (stripe_number(partition.number, used + 1 + index) for index in range(wanted))
            logger.info("partition %d: planning a resize to %d logs", partition.number, wanted or 1)
            return await partition.propose(Planned(tuple(numbers)))
        if plan.draining:
            if plan.stripes:
                return await _open(partition, plan, is_wanted=lambda: _wanted(node, partition) > 0)
            has_opened = await _open(partition, plan, inheritance)
            self._inheritance = None if has_opened or not inheritance or inheritance.is_spent else inheritance
            return has_opened
        if plan.stripes:
            is_warm = partition.resizing.is_warm(plan.stripes, node.now().monotonic)
            return is_warm and await partition.propose(Drained(plan.position))
        if is_broken:  # Some events are refused already.
            return await partition.propose(Drained(plan.position))
        inheritance = Inheritance(node, partition) if not inheritance or inheritance.is_outdated else inheritance
        shortening = asyncio.create_task(self._shorten_backlog(partition, inheritance))
        try:
            while not shortening.done():
                if _wanted(node, partition):  # Growing must not wait for steps.
                    return True
                await asyncio.wait([shortening], timeout=_LOOK_EVERY_S)
        finally:
            shortening.cancel()
        is_due = shortening.result() and not _wanted(node, partition)
        has_drained = is_due and await partition.propose(Drained(plan.position))
        self._inheritance = inheritance
        return has_drained

    def _falls_back(self, partition: Home, is_broken: bool) -> bool:
        now = partition.node.now().monotonic
        self._broken_since = min(self._broken_since, now) if is_broken else math.inf
        return now > self._broken_since + REPLACING_S and not partition.timeline.spread.is_draining

    def _is_overdue(self, partition: Home, plan: Resize) -> bool:
        """A planned stripe that has lost its quorum would never be ready, and holds nothing that is worth repairing."""
        now = partition.node.now().monotonic
        if partition.resizing.is_warm(plan.stripes, now) or plan.draining or self._awaited[0] is not plan:
            self._awaited = plan, now
        if is_overdue := now > self._awaited[1] + self._patience_s:
            self._patience_s *= 2
        return is_overdue

    async def _shorten_backlog(self, partition: Home, inheritance: Inheritance) -> bool:
        """Returns whether the step in the pause of a return to one log would now be about as short as it can be."""
        timeline, last_took_s = partition.timeline, self._slow_step_s
        await inheritance.load()
        while timeline.settings.closed_until(timeline.time + CLOSING_AHEAD_MS) <= timeline.exact_until:
            began = partition.node.now().monotonic
            await partition.archive_all_written()
            await inheritance.load()
            if not SHORT_STEP_S < (took_s := partition.node.now().monotonic - began) < PROGRESS * last_took_s:
                self._slow_step_s = math.inf
                # If the stripes' steps fall behind, one log's would too.
                return partition.state.unarchived_steps <= partition.state.steps_at_once and not timeline.closings
            last_took_s, self._slow_step_s = took_s, took_s if took_s > SLOW_STEP_S else math.inf
        return False


async def _open(
    partition: Home,
    plan: Resize,
    inheritance: Inheritance | None = None,
    is_wanted: Callable[[], bool] = lambda: True,
) -> bool:
    """Impressions wait for all of this."""
    spread, began = partition.timeline.spread, partition.node.now().monotonic
    partition.rounds.wanted.set()
    await partition.until(lambda: spread.has_stopped)
    are_sound = not any(survivors.is_unsound(partition, each) for each in spread.stripes)
    if plan.stripes and are_sound:
        has_opened = is_wanted() and await partition.propose(Opened(plan.position))
    else:
        has_opened = await _open_after_a_step(partition, plan, inheritance, is_wanted)
    if has_opened:
        partition.rounds.wanted.set()
        said = partition.number, len(plan.stripes) or 1, partition.node.now().monotonic - began
        logger.info("partition %d: resized to %d logs, %.2f s after it stopped the old ones", *said)
    return has_opened


async def _open_after_a_step(
    partition: Home, plan: Resize, inheritance: Inheritance | None, is_wanted: Callable[[], bool]
) -> bool:
    """A home must be able to build its fold without other logs, and a broken stripe's log can't be relied on."""
    spread = partition.timeline.spread
    await all_of([partition.archive_all_written(), *([inheritance.load()] if inheritance else [])])
    await partition.until(lambda: not spread.retiring)
    async with partition.stepping:  # These stripes end at once, and a step's parts are those of one era.
        if spread.rounds or not (spread.has_stopped and is_wanted()):
            return False
        if inheritance:
            await inheritance.load()
            inheritance.hand_over()
        if (has_opened := await partition.propose(Opened(plan.position))) and inheritance:
            inheritance.pass_on()
    return has_opened


def _wanted(node: Host, partition: Home) -> int:
    wished = min(layouts.wish(node.view.documents, partition.number).stripes, MOST_STRIPES)
    if not wished or node.closed or node.now().monotonic < partition.resizing.unspread_until:
        return 0
    return 0 if _needs_one_log(partition.timeline) else wished


def _needs_one_log(timeline: Timeline) -> bool:
    coming = [each.epoch for each in (timeline.pending, timeline.replay) if each]
    return bool(own_ranges(timeline.schedule, timeline.floor)) or any(map(_joins_ids, coming))


def _joins_ids(epoch: Epoch) -> bool:
    """An `identity` can call any two events copies, so one log has to see them all."""
    return bool(own_ranges([(0, epoch)], 0))


def make_room_for(partition: Home, epoch: Epoch) -> None:
    """Raises while the partition has stripes that the epoch can't be counted with, and has them gathered."""
    spread = partition.timeline.spread
    if (spread.stripes or spread.resize) and _joins_ids(epoch):
        partition.resizing.unspread_until = partition.node.now().monotonic + CLAIM_S
        raise Unavailable(f"epoch {epoch.number} defines duplicates itself, so the partition first returns to one log")


async def publish(node: Host, partition: Home) -> bool:
    """A duty. Logs are deleted on the word of this document, so what it says must first be witnessed."""
    if _successor(partition, layouts.read(node.view.documents, partition.number)) is None:
        return False
    stored, revision = await _stored(node, partition)
    if layout := _successor(partition, stored):
        await partition.witness.cover(layout.version)
        await node.view.write(f"{layouts.LAYOUTS}{partition.number}", msgspec.json.encode(layout), revision)
    return False


def _successor(partition: Home, stored: Layout) -> Layout | None:
    """None if there is nothing new to say, or not yet."""
    if not survivors.are_accounted_for(partition, stored):
        return None
    layout = layouts.of_timeline(partition.timeline)
    layout = replace(layout, serials=max(layout.serials, stored.serials))
    # Only a log that has lost records can name a stripe that has ended.
    layout = replace(layout, stripes=()) if any(map(stored.has_ended, layout.stripes)) else layout
    layout = replace(layout, planned=()) if any(map(stored.has_ended, layout.planned)) else layout
    layout = replace(layout, retiring=tuple(each for each in layout.retiring if not any(map(stored.has_ended, each))))
    return layout if layout.version > stored.version and layout != replace(stored, version=layout.version) else None


async def _stored(node: Host, partition: Home) -> tuple[Layout, int]:
    value, revision = await node.view.read(f"{layouts.LAYOUTS}{partition.number}")
    return layouts.decode(value), revision
