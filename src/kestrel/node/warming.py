"""Gives a partition its fast path, fetching the files that this takes or going on without them."""

from __future__ import annotations

import asyncio
import contextlib
import logging
import math
import time
from functools import partial
from typing import TYPE_CHECKING

from kestrel.counting.fold import Fold
from kestrel.counting.guarded import DefinitionFailed
from kestrel.counting.ids import DamagedRun
from kestrel.errors import Damaged, KestrelError, Unreadable
from kestrel.fastpath.breaks import Breaks
from kestrel.fastpath.rebuild import Rebuild, short_turns
from kestrel.fastpath.runs import fetch_runs, keep_up, spill_while_crowded
from kestrel.node import retrial
from kestrel.partition.home import Home
from kestrel.partition.stripe import StripeShard
from kestrel.slowpath.lost_files import PATIENCE_TRIES, missing, unfetchable
from kestrel.slowpath.untried import append_unserved, exempt, screen_tail
from kestrel.storage.store import Unfetchable, with_files
from kestrel.stripes.lending import regain_sums
from kestrel.stripes.warming import fold_from_archive
from kestrel.times import until_tick

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.partition.shard import Shard

logger = logging.getLogger(__name__)

FOLLOWING_RUNS = "fetching runs of ids"
SPILLING = "moving ids from memory to the disk"
RETRY_S = 1.0
STANDBY_WAIT_S = 5.0
"""New standbys are named just after a failure, when the nodes that are left have a backlog to work off."""
STANDBY_TURNS = 4
"""They begin over this many seconds, since after a restart all are new at once."""
STANDBY_SPEED = 4
"""A standby catches up at this many times its partition's rate."""
LEAST_EVENTS_PER_S = 200_000
_GLANCE_S = 0.05
NOTED_S = 0.25
RUNS_EVERY_S = 0.5
LOOP_TURN_S, LEADERS_TURN_S = 0.01, 0.03

_awaited: list[tuple[Shard, Rebuild]] = []
"""The first gives way for all, or the pauses would add up until followers found this node silent."""


async def warm_up(node: Node, partition: Shard) -> None:
    """Ends with the fold attached, or after a pause if a file can't be had; the partition then starts another."""
    if is_large := _is_large(partition):
        await _rest(partition, STANDBY_WAIT_S + partition.number % STANDBY_TURNS)
    if not (await _has_sums(node, partition) and await _passes_trial(node, partition)):
        await asyncio.sleep(RETRY_S)
        return
    rebuild, began = Rebuild(partition.state), node.now().monotonic
    pacing = node.spawn(_share_lock(partition, rebuild)) if is_large else None
    try:
        fold = await _from_archive(node, partition, rebuild)
    except Exception as error:
        partition.trouble.note("warming", error)
        if isinstance(error, Unfetchable) and partition.replica.leader:
            await _go_on_without(node, partition, error.names)
        elif isinstance(error, DefinitionFailed):
            await retrial.answer_failure(node, partition, error)
        await asyncio.sleep(RETRY_S)
        return
    finally:
        rebuild.abandoned = True
        if pacing:
            pacing.cancel()
    partition.trouble.clear("warming")
    spilling = node.spawn(_spill(node, partition, fold))
    try:
        rest, breaks = partial(_pace, partition), Breaks(lambda: node.now().monotonic)
        await rebuild.catch_up(fold, partition.log, rest, lambda: partition.fold_is_awaited, breaks)
    except DamagedRun:
        return
    except (Unreadable, DefinitionFailed) as error:
        partition.trouble.note("warming", error)
        if isinstance(error, DefinitionFailed):
            await retrial.answer_failure(node, partition, error)
        await asyncio.sleep(RETRY_S)
        return
    except Damaged as error:
        node.replication.rejoin(partition, error)
        return
    finally:
        if partition.state.folding is not fold:
            spilling.cancel()
    node.replication.wake(partition)
    if (seconds := node.now().monotonic - began) > NOTED_S:
        logger.info("partition %d: built a fast path with %d ids in %.1f s", partition.number, fold.remembered, seconds)
    node.spawn(_follow_runs(node, partition, fold)).add_done_callback(lambda _: spilling.cancel())


async def _from_archive(node: Node, partition: Shard, rebuild: Rebuild) -> Fold:
    if isinstance(partition, StripeShard):
        with short_turns():
            return await fold_from_archive(node, partition, rebuild)
    runs = [*rebuild.runs, *rebuild.lineage.runs]
    await fetch_runs(node.files.fetch, node.files.store, runs, partition.replica.route.nodes)
    with short_turns():
        return await with_files(node.files, lambda: asyncio.to_thread(rebuild.from_archive, node.files.store))


async def _has_sums(node: Node, partition: Shard) -> bool:
    try:
        if isinstance(partition, Home):
            await regain_sums(node, partition)
    except Exception as error:
        partition.trouble.note("warming", error)
        return False
    return True


async def _passes_trial(node: Node, partition: Shard) -> bool:
    """Events that an earlier release has logged are tried first. Those at fault wait for their leader's exemption."""
    state, timeline = partition.state, partition.timeline
    state.inherited = max(state.inherited or partition.log.last, partition.replica.route.start)
    try:
        if not state.has_untried_events:
            return await retrial.passes(node, partition)
        through, basis = state.position, (timeline.archived, timeline.switched, timeline.in_force.number)
        job = timeline.settings, timeline.fold_schedule(), partition.tail(max(state.tried, timeline.archived))
        found = await node.workers.run("recount", screen_tail, *job)
    except Exception as error:
        partition.trouble.note("warming", error)
        if isinstance(error, Unfetchable) and partition.replica.leader:
            await _go_on_without(node, partition, error.names)
        return False
    if basis != (timeline.archived, timeline.switched, timeline.in_force.number):
        return False
    if found:
        exempt(partition, found)
    else:
        state.tried = through
    return not found and await _passes_trial(node, partition)


def _is_large(partition: Shard) -> bool:
    timeline = partition.timeline
    archived = sum(file.rows for file in timeline.own_archives(timeline.settings.dedup_start(timeline.exact_until)))
    return partition.state.unarchived_events + archived > LEAST_EVENTS_PER_S


async def _share_lock(partition: Shard, rebuild: Rebuild) -> None:
    """A standby's thread gives way to the loop, and the loop to a leader's: nearly every request waits for that."""
    rebuild.at_leisure = True
    await _rest(partition, math.inf)
    rebuild.at_leisure = False
    _awaited.append(own := (partition, rebuild))
    try:
        while True:
            await asyncio.sleep(LOOP_TURN_S)
            if _awaited[0] is own and any(each.computing and of.replica.leader for of, each in _awaited):
                time.sleep(LEADERS_TURN_S)
    finally:
        _awaited.remove(own)


async def _pace(partition: Shard, events: int) -> None:
    rate = partition.rate.per_second(partition.timeline.time, partition.node.now().monotonic)
    await asyncio.sleep(0)
    await _rest(partition, events / max(LEAST_EVENTS_PER_S, STANDBY_SPEED * rate))


async def _rest(partition: Shard, seconds: float) -> None:
    """Only for as long as nobody waits for the fold."""
    while seconds > 0 and not partition.fold_is_awaited:
        await asyncio.sleep(min(seconds, _GLANCE_S))
        seconds -= _GLANCE_S


async def _follow_runs(node: Node, partition: Shard, fold: Fold) -> None:
    """Ends soon after the partition has dropped the fold."""
    while partition.state.folding is fold:
        with partition.trouble.attempt(FOLLOWING_RUNS):
            runs, replicas = partition.timeline.runs, partition.replica.route.nodes
            await keep_up(node.files.fetch, node.files.store, fold, runs, replicas, partition.using_ids)
        await asyncio.sleep(until_tick(RUNS_EVERY_S, node.now().wall_ms / 1000))
    partition.trouble.clear(FOLLOWING_RUNS)


async def _spill(node: Node, partition: Shard, fold: Fold) -> None:
    """Apart from `_follow_runs`, which may take half a minute to fetch one."""
    try:
        while True:
            with partition.trouble.attempt(SPILLING):
                await spill_while_crowded(node.files.store, fold, partition.using_ids)
            await asyncio.sleep(until_tick(RUNS_EVERY_S, node.now().wall_ms / 1000))
    finally:
        partition.trouble.clear(SPILLING)


async def _go_on_without(node: Node, partition: Shard, names: tuple[str, ...]) -> None:
    """Folds leave a file out only once the log says so."""
    with contextlib.suppress(KestrelError):
        if lacking := await unfetchable(node.files.fetch, partition.timeline, names, PATIENCE_TRIES):
            append_unserved(
                partition, missing(partition.timeline, lacking, partition.replica.route.nodes, folding=True)
            )
