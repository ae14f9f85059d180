"""Lists a file again that was given up, once a sound copy has turned up. See `docs/lost-files.md`.

One record adds the file and replaces the counts of its minutes, so no reader sees one without the other.
"""

import logging
from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from operator import attrgetter
from typing import Any

import numpy as np
from msgspec.structs import replace

from kestrel.archive.emptied import write_emptied
from kestrel.archive.query import visible_rows
from kestrel.archive.series import Sum
from kestrel.archive.tally import uncounted, write_blocks
from kestrel.counting.epoch import Schedule
from kestrel.files.transfer import Urgency
from kestrel.partition.home import Home
from kestrel.slowpath.backfill import count_the_rest, reindex
from kestrel.slowpath.compaction import Job, compact
from kestrel.slowpath.host import Host
from kestrel.slowpath.replay import plan_tasks
from kestrel.slowpath.unpublished import Unpublished
from kestrel.storage.store import FileStore, partition_of_file
from kestrel.timeline.absences import GivenUpBlock, Range, inside, joined, outside
from kestrel.timeline.effects.losses import may_relist
from kestrel.timeline.files import FileRef, visible
from kestrel.timeline.records import Relisted, Rewrite
from kestrel.timeline.timeline import Timeline

logger = logging.getLogger(__name__)

DUTY = "listing files that are back"
ARCHIVES_AT_ONCE = 32
PAUSE_S = 10.0, 900.0
"""An attempt that fails leaves copies of its archives to be collected, so each waits longer than the last."""
_RECOUNT_LAYER = -1
"""No epoch has it. It tells the new blocks from the served ones while both are compared."""


class Relister:
    """One leadership's."""

    def __init__(self) -> None:
        self._safe: set[str] = set()
        """The given-up files of which the replicas have been given verified copies."""
        self._pause_s = self._due_at = 0.0

    async def work(self, node: Host, partition: Home) -> bool:
        """A duty. A copy is spread at once, since it may have to wait for a replay or for the end of an upgrade."""
        timeline, given_up = partition.timeline, partition.timeline.given_up()
        self._safe &= given_up.keys()
        for file in given_up.values():
            if file.name not in self._safe and await node.files.find_given_up(file):
                await node.files.spread([replace(file, bucket="")], partition.replica.route.nodes, Urgency.REPAIR)
                logger.warning("partition %d: a sound copy of %s has turned up", partition.number, file.name)
                self._safe.add(file.name)
        in_order = sorted(map(given_up.__getitem__, self._safe), key=attrgetter("kind", "start", "name"))
        ready = (file for file in in_order if _is_ready(timeline, file.name))
        if node.now().monotonic < self._due_at or not (back := list(islice(ready, ARCHIVES_AT_ONCE))):
            return False
        chosen, is_listed = [file for file in back if file.kind == "archive"] or back[:1], False
        self._safe -= {file.name for file in chosen}  # After a failure they are looked for and verified again.
        try:
            return (is_listed := await _relist(node, partition, chosen))
        finally:
            self._pause_s = 0 if is_listed else min(max(2 * self._pause_s, PAUSE_S[0]), PAUSE_S[1])
            self._due_at = node.now().monotonic + self._pause_s


def _is_ready(timeline: Timeline, name: str) -> bool:
    """The recount reads the other files of an archive's minutes, so none of them may be awaited."""
    own = timeline.absent.get(name)
    awaited = (each for each in timeline.absent.values() if not each.settled)
    return may_relist(timeline, [name]) and not (own and any(each.overlaps(own.start, own.end) for each in awaited))


async def _relist(node: Host, partition: Home, files: list[FileRef]) -> bool:
    """Some archives, or one block."""
    timeline = partition.timeline
    node.files.require_room(sum(file.size for file in files))
    async with Unpublished(node) as unpublished:
        relisting = Relisting(node, partition, unpublished)
        if files[0].kind == "block":
            return await relisting.publish_block(timeline.given_up_blocks[files[0].name])
        copies = [each for file in files for each in await relisting.write(_copy, file, timeline.settings.salt)]
        return await relisting.publish_archives([file.name for file in files], copies)


class Relisting:
    """One attempt."""

    def __init__(self, node: Host, partition: Home, unpublished: Unpublished) -> None:
        self._node, self._partition, self._unpublished = node, partition, unpublished

    async def write(self, job: Callable[..., Sequence[FileRef]], *arguments: Any) -> Sequence[FileRef]:
        """Runs a job that writes files, and gives those their copies."""
        written, route = await self._node.workers.run("compact", job, *arguments), self._partition.replica.route
        self._unpublished.add(written, route)
        return await self._node.files.spread_or_delete(written, route.nodes, Urgency.REPAIR)

    async def publish_archives(self, names: Sequence[str], copies: Sequence[FileRef], lost: Sequence[str] = ()) -> bool:
        """`copies` hold the records of the given-up archives, and of the listed files in `lost`, which they replace.

        The counts are replaced and not added to: an event that was sent again may now prove to be a duplicate.
        """
        timeline, number = self._partition.timeline, self._partition.number
        if not may_relist(timeline, names):
            return False
        settings, schedule = timeline.settings, list(timeline.schedule)
        minutes = _complete_ranges(timeline, names)
        record = Relisted((), (), tuple(names), tuple(minutes), timeline.archived, timeline.switched)
        listed = {file.name: file for each in minutes for file in timeline.archives_around(*each)}
        archives = [file for file in (*listed.values(), *copies) if file.kind == "archive" and file.name not in lost]
        counts = list[FileRef]()
        for task in plan_tasks(archives, minutes, 0, record.through, schedule):
            near = [file for file in archives if file.overlaps(*settings.dedup_reach(*task))]
            counts += await self.write(count_the_rest, number, settings, near, schedule, record.through, *task)
        # Only now, since compaction may have merged them meanwhile.
        old = {block.name: block for each in minutes for block in _shown(timeline, *each)}
        added = [*copies, *counts]
        for each in minutes:
            added += await self.write(_list_emptied, number, list(old.values()), counts, schedule, *each)
        for block in old.values():
            added += await self.write(_without, block, minutes)
        return await self.publish(replace(record, removed=(*lost, *old)), added)

    async def publish_block(self, block: GivenUpBlock) -> bool:
        """Elsewhere than in incomplete minutes, a recount has already made up for it."""
        timeline, file, added = self._partition.timeline, block.file, list[FileRef]()
        schedule = list(timeline.schedule)
        minutes = timeline.incomplete_in(max(file.start, timeline.counts_floor), file.end)
        record = Relisted((), (), (file.name,), tuple(minutes), timeline.archived, timeline.switched)
        for each in minutes:
            added += await self.write(_lacking_counts, block, _shown(timeline, *each), schedule, *each)
        return await self.publish(record, added)

    async def publish(self, record: Rewrite, added: Sequence[FileRef]) -> bool:
        return await self._partition.propose(replace(record, added=await self._unpublished.confirm(added)))


def _complete_ranges(timeline: Timeline, names: Sequence[str]) -> list[Range]:
    """The unexpired minutes around those archives that lack no other one."""
    others = [(each.start, each.end) for name, each in timeline.absent.items() if each.frozen and name not in names]
    own = joined((max(timeline.absent[name].start, timeline.floor), timeline.absent[name].end) for name in names)
    return [part for each in own for part in outside(others, *each)]


def _shown(timeline: Timeline, start: int, end: int) -> list[FileRef]:
    shown = visible(timeline.select("block", start, end), timeline.schedule, start, end)
    return list({block.name: block for block, _ in shown}.values())


def _copy(store: FileStore, archive: FileRef, salt: bytes) -> Sequence[FileRef]:
    """Under a new name, since holders and the bucket may delete a name that the log has once dropped."""
    return reindex(store, replace(archive, bucket=""), salt)


def _without(store: FileStore, block: FileRef, minutes: Iterable[Range]) -> list[FileRef]:
    parts = outside(minutes, block.start, block.end)
    return [file for part in parts for file in compact(store, Job((block,), *part)).added]


def _list_emptied(
    store: FileStore, partition: int, old: list[FileRef], new: list[FileRef], schedule: Schedule, start: int, end: int
) -> tuple[FileRef, ...]:
    blocks = [block for block in old if not block.has_only_views]
    blocks += [replace(block, epoch=_RECOUNT_LAYER) for block in new]
    return write_emptied(store, partition, blocks, schedule, _RECOUNT_LAYER, start, end)


def _lacking_counts(
    store: FileStore, block: GivenUpBlock, served: list[FileRef], schedule: Schedule, start: int, end: int
) -> list[FileRef]:
    """Where a recount has added counts in its place, only the larger of the two counts is sure."""
    store.need([block.file])
    store.verify(block.file)
    parts = [(each, served) for each in inside(block.refilled, start, end)]
    parts += [(each, []) for each in outside(block.refilled, start, end)]
    written = list[FileRef]()
    for minutes, known in parts:
        total = Sum(np.add)
        for page in visible_rows(store, [block.file], schedule, "counts", *minutes):
            total.add(page)
        if rows := total.result():
            lacking = uncounted(rows, visible_rows(store, known, schedule, "counts", *minutes)) if known else rows
            written += write_blocks(store, partition_of_file(block.file.name), schedule, {"counts": lacking})
    return written
