"""What a leader does in the background. It all stops with the leadership, and the next leader resumes from the log."""

from __future__ import annotations

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import TYPE_CHECKING, TypeVar

from kestrel import levels
from kestrel.backup import recording
from kestrel.backup.repeated_cuts import hold_repeated_cut
from kestrel.billing.advertisers import Census
from kestrel.cluster import agencies, holds, layouts
from kestrel.configure.leader import follow_settings
from kestrel.epochs import beside_replay, expiring, old_lists, old_orders
from kestrel.epochs.following import ENFORCING, ReplayFollower, follow_rules
from kestrel.epochs.retention import first_awaited
from kestrel.epochs.staging import DUTY
from kestrel.files.replicator import replicate
from kestrel.node import retrial, upgrading
from kestrel.partition.home import Home
from kestrel.partition.screen import run_job
from kestrel.slowpath import relisting, salvaging
from kestrel.slowpath.duties import backfill, compact_once, expire, step
from kestrel.slowpath.keeping import keeping_fold
from kestrel.slowpath.patience import Patience
from kestrel.sources.stored import OldSources
from kestrel.stripes import compacting, recounting, resizing
from kestrel.stripes.gathering import Gatherer
from kestrel.times import until_tick
from kestrel.troubles import RETRY_S

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.partition.shard import Shard

REPLICATING = "keeping copies"
FAILED_SCREENINGS = 3
SLOW_SCREENING_S = 30.0
"""A leader saves nothing that it can't screen. It gives way after so many failed jobs in a row, or one this slow."""
UNSCREENED = "this node could not try custom rules on events, so it lets others lead for a while"
S = TypeVar("S", bound="Shard")


async def lead(node: Node, partition: Shard) -> None:
    with keeping_fold(node, partition):
        if isinstance(partition, Home):
            await _lead_home(node, partition)
        else:  # Otherwise a stripe only answers its home.
            await _reach_level(node, partition)
            await asyncio.Future()


async def _lead_home(node: Node, partition: Home) -> None:
    patience = Patience()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_lead_stripes(node, partition))
        tasks.create_task(_repeat(node, partition, "slow path", partial(step, patience=patience), 0.1, _is_hurried))
        tasks.create_task(_repeat(node, partition, "screening", screen_events, 0.0))
        tasks.create_task(_repeat(node, partition, retrial.DUTY, retrial.watch_closings, 2.0))
        tasks.create_task(_repeat(node, partition, DUTY, ReplayFollower().follow, 0.2))
        tasks.create_task(_repeat(node, partition, beside_replay.DUTY, ReplayFollower().follow_beside, 0.2))
        tasks.create_task(_repeat(node, partition, ENFORCING, follow_rules, 0.1))
        tasks.create_task(_repeat(node, partition, "compaction", compact_once, 2.0))
        tasks.create_task(_repeat(node, partition, "making up for lost files", backfill, 1.0))
        tasks.create_task(_repeat(node, partition, relisting.DUTY, relisting.Relister().work, 2.0))
        tasks.create_task(_repeat(node, partition, "changing settings", follow_settings, 0.5))
        tasks.create_task(_repeat(node, partition, "listing advertisers", Census().work, 2.0))
        tasks.create_task(_repeat(node, partition, "retention", _expire, 1.0))
        tasks.create_task(_reach_level(node, partition))
        if partition.lost_until:
            tasks.create_task(_repeat(node, partition, salvaging.DUTY, salvaging.Salvager().work, 1.0))
        if node.config.archive:
            books = recording.BookRecorder().work
            tasks.create_task(_repeat(node, partition, recording.BOOKS_DUTY, books, recording.EVERY_S))
        if node.config.archive and partition.number == 0:
            orders = recording.OrderRecorder().work
            tasks.create_task(_repeat(node, partition, recording.ORDERS_DUTY, orders, recording.EVERY_S))
        if partition.number == 0:
            sweep = partial(_sweep_agencies, agencies.Sweeper())
            tasks.create_task(_repeat(node, partition, agencies.DUTY, sweep, agencies.EVERY_S))
            tasks.create_task(_repeat(node, partition, OldSources.DUTY, OldSources().work, 2.0))
            tasks.create_task(_repeat(node, partition, expiring.DUTY, expiring.OrderExpirer().work, expiring.EVERY_S))
            tasks.create_task(_repeat(node, partition, old_lists.DUTY, old_lists.OldListCheck().work, 2.0))
            tasks.create_task(_repeat(node, partition, old_orders.DUTY, old_orders.OrderDater().work, 2.0))
        tasks.create_task(partition.trouble.keep_running(REPLICATING, lambda: replicate(node, partition)))


async def _reach_level(node: Node, partition: Shard) -> None:
    if partition.timeline.level < levels.NEWEST:
        await _repeat(node, partition, upgrading.DUTY, upgrading.log_level, upgrading.LOOK_EVERY_S)


async def _lead_stripes(node: Node, partition: Home) -> None:
    """A partition that has never had stripes runs none of these duties until some are wished for."""
    while not (partition.timeline.spread.serials or layouts.concern(node.view.documents, partition.number)):
        await asyncio.sleep(until_tick(0.1, node.now().wall_ms / 1000))
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(Gatherer(node, partition).run())
        tasks.create_task(_repeat(node, partition, resizing.DUTY, resizing.Resizer().work, 0.1))
        tasks.create_task(_repeat(node, partition, resizing.PUBLISHING, resizing.publish, 0.1))
        tasks.create_task(_repeat(node, partition, recounting.DUTY, recounting.recount_stripes, 0.1))
        tasks.create_task(_repeat(node, partition, compacting.DUTY, compacting.compact_stripes, 2.0))


async def _repeat(
    node: Node,
    partition: S,
    name: str,
    duty: Callable[[Node, S], Awaitable[bool]],
    idle_s: float,
    is_due: Callable[[S], bool] | None = None,
) -> None:
    """`duty` does one piece of work, and returns whether there was any. `is_due` cuts an idle duty's pause short."""
    while True:
        pause_s = RETRY_S
        with partition.trouble.attempt(name):
            busy = await duty(node, partition) or not idle_s
            pause_s = 0 if busy else until_tick(idle_s, node.now().wall_ms / 1000)
            if is_due and pause_s:
                await partition.rest(pause_s, partial(is_due, partition))
                pause_s = 0
        await asyncio.sleep(pause_s)


def _is_hurried(partition: Home) -> bool:
    return partition.state.is_hurried


async def _sweep_agencies(sweeper: agencies.Sweeper, node: Node, partition: Home) -> bool:
    return await sweeper.work(node.view, partition.timeline.time)


async def _expire(node: Node, partition: Home) -> bool:
    await hold_repeated_cut(node, partition)
    if not await holds.may_expire(node.view, partition.number, partition.lost_until, bool(node.config.archive)):
        return False
    return await expire(node, partition, first_awaited(node.view, partition))


async def screen_events(node: Node, partition: Home) -> bool:
    """Try the custom rules on the first queued events, and write them with what was found."""
    screen, intake = partition.screen, partition.intake
    await screen.wanted.wait()
    screen.wanted.clear()
    if not (parts := intake.first_parts()):
        return False
    scopes, findings = partition.scopes(parts), []
    slow = asyncio.get_running_loop().call_later(SLOW_SCREENING_S, partition.avoid_leading, UNSCREENED)
    try:
        if scopes:
            job = screen.job(partition.timeline, scopes, parts, node.now().monotonic)
            findings = await node.workers.run("rules", run_job, job)
    except Exception as error:
        intake.turn_away()
        screen.failed_jobs += 1
        if screen.failed_jobs >= FAILED_SCREENINGS:
            partition.avoid_leading(f"{UNSCREENED}: {error}")
        raise
    finally:
        slow.cancel()
    screen.failed_jobs = 0
    waiting = [id(each.part) for each in intake.queued[: len(parts)]] == list(map(id, parts))
    if waiting and scopes == partition.scopes(parts):
        partition.write_queued(now := node.now(), screen.decide(partition.timeline, parts, findings, now.monotonic))
        node.replication.wake(partition)
    if intake.queued:
        screen.wanted.set()
    return True
