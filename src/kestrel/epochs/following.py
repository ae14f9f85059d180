"""A leader follows the operator's orders along two tracks, so that new rules never wait for a replay.

The newest activated epoch is put in force on the open windows. Replays, one at a time, recount the windows before.
"""

from __future__ import annotations

import asyncio

import pyarrow as pa

from kestrel.archive.comparable import comparable_tables
from kestrel.changes.emptied import list_emptied
from kestrel.cluster import changes, holds
from kestrel.counting.definition import Counter
from kestrel.counting.epoch import Epoch
from kestrel.counting.tallies import differing
from kestrel.epochs import beside_replay, orders, retention, staging
from kestrel.epochs.catching_up import first_missed, missed_since
from kestrel.epochs.holding import hold
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.epochs.restating import compare_totals, restate_with_later
from kestrel.errors import Conflict, Unavailable
from kestrel.files.slices import in_slices
from kestrel.partition.home import RECOUNTING, Home
from kestrel.partition.screen import check_epoch
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.replay import screen_range
from kestrel.stripes.resizing import make_room_for
from kestrel.timeline.epochs import Replay
from kestrel.timeline.files import FileRef
from kestrel.timeline.lists import lists_of
from kestrel.timeline.records import BeginEpoch, Cancel, Cutover, Enforce, Prepare, Record, Screened, Staged, Switch

ENFORCING = "putting rules in force"


async def follow_rules(node: Host, partition: Home) -> bool:
    """Orders that arrive during a recount share the next one, unless that recount is getting nowhere."""
    timeline, state, pending = partition.timeline, partition.state, partition.timeline.pending
    if pending is None or partition.trouble.keys() & {RECOUNTING, ENFORCING}:
        due = orders.to_enforce_after(node.view, (pending.epoch if pending else timeline.in_force).number)
        for order in due:
            try:
                epoch = (await _opening(node, partition, order)).epoch
            except Conflict:
                if order is due[-1]:
                    raise
            else:
                return await partition.propose(Prepare(epoch, needs_lists=True))
    if pending is None:
        return False
    number = pending.epoch.number
    if not state.able_to_recount and state.is_opening:
        # The trial's worker opens the plugin meanwhile, before any event has to wait for that.
        await node.workers.run("rules", check_epoch, pending.epoch)
        return False
    if not state.able_to_recount:
        raise staging.lacking(node, pending.epoch)
    await _hold_lists(node, partition, pending.epoch)
    if not pending.screened:
        return await _screen(node, partition, pending.epoch)
    if not (state.fold and state.recount and state.recount.ready):
        return False
    if not (timeline.spread.current.is_whole and timeline.spread.pending.is_whole):
        return False
    changed: tuple[str, ...] = ()
    if (own := orders.known(node.view, number)) and own.notice:
        fold, recount = state.fold, state.recount
        changed = await _differing_from(timeline.closed_until, fold.counter, recount.counter)
        if state.fold is not fold or state.recount is not recount:
            return True
    return await partition.propose(Enforce(number, changed, needs_lists=True))


async def _differing_from(start: int, old: Counter, new: Counter) -> tuple[str, ...]:
    """The loop copies one minute of both counters at a time."""

    def compare(*tables: pa.Table) -> tuple[str, ...]:
        return differing(*comparable_tables(*tables))

    advertisers: set[str] = set()
    for minute, _, _ in old.changed(among=[]):
        if minute >= start:
            tables = [each.tallies.table(minute, minute + 1, views=False) for each in (old, new)]
            advertisers.update(await asyncio.to_thread(compare, *tables))
    return tuple(sorted(advertisers))


async def _opening(node: Host, partition: Home, order: Order) -> BeginEpoch:
    """It may draw on thousands of other orders, so those are first decoded a few at a time."""
    async for some in in_slices(order.past[partition.number].sources if order.past else (), orders.AT_ONCE):
        for source in some:
            orders.known(node.view, source[1])
    opening = orders.opening(node.view, order, partition.number)
    await _hold_lists(node, partition, opening.epoch)
    make_room_for(partition, opening.epoch)
    return opening


async def _hold_lists(node: Host, partition: Home, epoch: Epoch) -> None:
    await hold(node, partition, epoch.number, lists_of([epoch]).values())


async def _screen(node: Host, partition: Home, epoch: Epoch) -> bool:
    """The leader tries a pending epoch's custom rules on all that it writes. This tries them on what came before."""
    timeline, since = partition.timeline, partition.timeline.spread.pending.since
    await partition.archive_all_written()
    if since != timeline.spread.pending.since:
        raise Unavailable(f"the leader of a stripe can't yet try the custom rules of epoch {epoch.number}")
    start, epoch = timeline.closed_until, timeline.with_exemptions(epoch)
    files = timeline.foldable(timeline.settings.dedup_start(start))
    job = timeline.settings, files, epoch, 0, timeline.archived, start, END_OF_TIME
    exempt = await node.workers.run("recount", screen_range, *job)
    return await partition.propose(Screened(epoch.number, exempt, since))


class ReplayFollower:
    """One leadership's. It remembers how many orders have no replay, since they may be thousands."""

    def __init__(self) -> None:
        self._passed = self._caught_up = 1

    async def follow(self, node: Host, partition: Home) -> bool:
        if holds.is_repeating_epochs(node.view, partition.number, partition.lost_until):
            await _note_if_repeated(node, partition)
        if replay := partition.timeline.replay:
            return await _advance(node, partition, replay)
        if partition.timeline.has_first_floor and changes.newest(node.view.documents):
            return False  # A replay would begin at a floor that is about to fall.
        if opening := await self.owed_catch_up(node, partition):
            return await partition.propose(opening)
        for order in orders.after(node.view, max(self._passed, partition.timeline.last_replay)):
            if order.replay_from is not None and not order.abandoned:
                if not order.activated and _is_taking_up_rules(node, partition):
                    return False
                return await partition.propose(await _opening(node, partition, order))
            self._passed = order.epoch.number
            if self._passed % orders.AT_ONCE == 0:
                await asyncio.sleep(0)
        return False

    async def follow_beside(self, node: beside_replay.Host, partition: Home) -> bool:
        """A duty of its own, since a replay's round may take hours."""
        replay = partition.timeline.replay
        if replay is None or replay.catches_up:
            return False
        owed = await self.owed_catch_up(node, partition, other_than=replay.epoch.number)
        if owed is None or owed.replay_from is None:
            return False
        if (order := orders.known(node.view, owed.epoch.number)) is None or order.paused:
            return False
        return await beside_replay.catch_up(node, partition, owed.epoch, owed.replay_from)

    async def owed_catch_up(self, node: Host, partition: Home, other_than: int = 0) -> BeginEpoch | None:
        in_force = partition.timeline.in_force.number
        for order in orders.after(node.view, self._caught_up):
            if (number := order.epoch.number) > in_force or (number == in_force and not order.activated):
                break
            if partition.lost_until and first_missed(partition, order) is not None:
                await _regain_lists(node, partition, order)
            if number != other_than and (start := missed_since(partition, order)) is not None:
                epoch = order.epoch.in_partition(partition.number)
                make_room_for(partition, epoch)
                return BeginEpoch(epoch, start, needs_lists=True, catches_up=True)
            self._caught_up = number
            if number % orders.AT_ONCE == 0:
                await asyncio.sleep(0)
        return None


async def _note_if_repeated(node: Host, partition: Home) -> None:
    """Lets invoices be issued again. A paused replay holds them up: only it recounts the windows that it governed."""
    lost_until, timeline = partition.lost_until, partition.timeline
    for count, order in enumerate(orders.after(node.view, 1), 1):
        if count % orders.AT_ONCE == 0:
            await asyncio.sleep(0)
        if not order.activated or order.abandoned:
            continue
        if not timeline.has_finished(order.epoch.number, order.replay_from is not None):
            return
        if first_missed(partition, order) is not None:
            await _regain_lists(node, partition, order)
            if missed_since(partition, order) is not None:
                return
    await holds.note_epochs_repeated(node.view, partition.number, lost_until)


async def _regain_lists(node: Host, partition: Home, order: Order) -> None:
    """After an accepted loss, the epoch's lists may be gone from this log although they did govern those windows."""
    epoch = order.epoch.in_partition(partition.number)
    if partition.timeline.holds(epoch.list_files()):
        return
    if node.config.archive:
        await holds.require_journal_read(node.view, partition.number, partition.lost_until)
    try:
        await _hold_lists(node, partition, epoch)
    except Conflict:
        cause = (
            f"it has lost a block list of epoch {epoch.number}, so the minutes of that epoch have earlier rules. "
            "Order its rules again in full, with --from its first minute"
        )
        await holds.place(node.view, partition.number, f"lists of epoch {epoch.number}", cause)


def _is_taking_up_rules(node: Host, partition: Home) -> bool:
    """Rules that the partition has yet to enforce may need a recount."""
    is_stuck = partition.trouble.keys() & {RECOUNTING, ENFORCING}
    return not is_stuck and bool(orders.to_enforce_after(node.view, partition.timeline.in_force.number))


async def _advance(node: Host, partition: Home, replay: Replay) -> bool:
    timeline, number = partition.timeline, replay.epoch.number
    order = orders.known(node.view, number)
    if order is None:
        return False
    if replay.catches_up:
        if missed_since(partition, order) is None:
            return await partition.propose(Cancel(number, abandons=True))
    elif order.cancelled or order.abandoned or order.replay_from is None:  # In 0.1.0, every epoch began a replay.
        return await partition.propose(Cancel(number, order.abandoned))
    if retention.is_paused(order, timeline, replay) or not replay.gaps():
        return False
    await _hold_lists(node, partition, replay.epoch)
    if not replay.rounds:
        await staging.next_round(node, partition, replay)
        return True
    if retention.is_falling_behind(timeline, replay):
        await staging.next_round(node, partition, replay)
    if order.paused or not order.activated or replay.governs is None or timeline.exact_until < replay.governs:
        return False
    if not partition.state.able_to_replay:
        raise staging.lacking(node, replay.epoch)
    if replay.epoch.needs_screening():
        if partition.screen.catch_up:
            return False
        staging.expect_switch(partition, number)
        await partition.archive_all_written()
    return await _switch(node, partition, replay, bool(order.notice))


async def _switch(node: Host, partition: Home, replay: Replay, has_notice: bool) -> bool:
    """The long comparison runs beside the slow path. What late events add meanwhile is compared just at the switch."""
    timeline, number = partition.timeline, replay.epoch.number
    published: list[Cutover | Staged] = []
    blocks: list[FileRef] = []

    def note(record: Record) -> None:
        """Compaction may merge these blocks into older ones."""
        if isinstance(record, Cutover | Staged):
            published.append(record)
            blocks.extend(file for file in record.files if file.kind == "block")

    partition.observers.append(note)
    try:
        async with staging.in_use(node, blocks):
            switched = timeline.switched
            view = await staging.staged_view(node, partition, replay)
            compared = replay.counted
            totals = await node.workers.run("audit", compare_totals, *view)
            listed = await list_emptied(node, partition, replay, "audit")
            async with staging.caught_up(node, partition, replay):
                if timeline.switched != switched:  # A backfill may have changed any of the served counts.
                    return True
                if replay.epoch.needs_screening() and partition.rounds.switching != number:
                    return True
                await list_emptied(node, partition, replay, "step", since=listed)
                later = [f for each in published if each.after >= compared for f in each.files if f.kind == "block"]
                seen = {block.name for block in view[0]}
                later = [block for block in later if block.name not in seen]
                restated = await node.workers.run("step", restate_with_later, totals, later, *view[1:])
                changed = tuple(restated.counts) if has_notice else ()
                return await partition.propose(Switch(number, changed, restated, needs_lists=True))
    finally:
        partition.observers.remove(note)
