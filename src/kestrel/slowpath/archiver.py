"""The three jobs that a shard does for its home: archiving its part of a step, sealing ids and merging files.

The home plans each job and publishes its result. Its own log does them in process, and a stripe on request.
"""

from __future__ import annotations

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol

from msgspec.structs import replace

from kestrel.errors import Damaged, Unavailable
from kestrel.fastpath.runs import fetch_runs
from kestrel.files.transfer import Urgency
from kestrel.limits import MIB
from kestrel.partition.shard import Shard
from kestrel.slowpath.compaction import Job, compact
from kestrel.slowpath.host import Host
from kestrel.slowpath.patience import Patience
from kestrel.slowpath.step import Sealing, Step, run_step, seal_ids
from kestrel.slowpath.unpublished import Unpublished
from kestrel.storage.store import partition_of_file
from kestrel.timeline.files import RunRef
from kestrel.timeline.records import Cutover, Rewrite

COMPACTION_MARGIN_BYTES = 4096 * MIB
"""Replaced files stay for over a minute, so jobs that each fit can fill a disk together."""

OnWritten = Callable[[Cutover], None]
"""Called once the shard has written a part, and is free for other work. The files may have no copies yet."""


class Archiver(Protocol):
    """A home's handle on one shard. The files of a result have their copies, and are noted in `unpublished`."""

    async def archive(self, step: Step, unpublished: Unpublished, on_written: OnWritten) -> Cutover:
        """Raises `NeedsOlderFiles` if the step must be given more files."""

    async def seal(self, sealing: Sealing) -> RunRef | None:
        """None if the shard has too few ids. A run gets its copies only once it is published."""

    async def merge(self, job: Job, held_bytes: int, unpublished: Unpublished) -> Rewrite:
        """`held_bytes` is the size of all the shard's files."""


@dataclass
class LocalArchiver:
    """For a shard that this node leads, or a stripe whose writer it is."""

    node: Host
    shard: Shard
    patience: Patience = field(default_factory=Patience)

    async def archive(self, step: Step, unpublished: Unpublished, on_written: OnWritten) -> Cutover:
        on_written(cutover := await self.write_part(step))
        route = self.shard.replica.route
        cutover = await self.copy_part(cutover)
        unpublished.add(cutover.files, route)
        return cutover

    async def seal(self, sealing: Sealing) -> RunRef | None:
        nodes = self.shard.replica.route.nodes
        run = await self.node.workers.run("step", seal_ids, sealing)
        return run and replace(run, file=replace(run.file, holders=nodes))

    async def merge(self, job: Job, held_bytes: int, unpublished: Unpublished) -> Rewrite:
        rewrite = await self.write_merged(job, held_bytes)
        unpublished.add(rewrite.added, route := self.shard.replica.route)
        added = await self.node.files.spread_or_delete(rewrite.added, route.nodes, Urgency.REPAIR)
        return replace(rewrite, added=tuple(added))

    async def write_part(self, step: Step) -> Cutover:
        """The caller holds `Shard.stepping`. This node is the files' only holder."""
        timeline, archived, files = self.shard.timeline, self.shard.timeline.archived, self.node.files
        if coming := [run for run in step.runs if files.is_coming_slowly(run.file)]:  # A new leader's fold needs them.
            await fetch_runs(files.fetch, files.store, coming, self.shard.replica.route.nodes)
        run = partial(self.node.workers.run, "step", run_step, replace(step, loaded=self.shard.state.take_keys()))
        try:
            cutover = await self.patience.run(run, lambda: bool(timeline.closings) and timeline.closes_by_time)
        except Damaged as error:
            if timeline.archived == archived:  # Otherwise the part was outdated, and its entries are gone.
                self.node.replication.rejoin(self.shard, error)
            raise Unavailable(str(error)) from error
        return replace(cutover, files=tuple(replace(file, holders=(self.node.name,)) for file in cutover.files))

    async def copy_part(self, cutover: Cutover) -> Cutover:
        """This node stays the first holder, for `writer_of`."""
        nodes = sorted(self.shard.replica.route.nodes, key=lambda name: name != self.node.name)
        try:
            files = await self.node.files.spread_or_delete(cutover.files, nodes)
        except Damaged as error:  # The next step writes the files again.
            raise Unavailable(str(error)) from error
        return replace(cutover, files=tuple(files))

    async def write_merged(self, job: Job, held_bytes: int) -> Rewrite:
        """The files have no copies yet."""
        node = self.node
        if size := sum(file.size for file in job.files if file.overlaps(job.start, job.end)):
            node.files.require_room(size + min(held_bytes // 4, COMPACTION_MARGIN_BYTES))
        with node.workers.scales.attempt("compact", partition_of_file(job.files[0].name)) as scale:
            return await node.workers.run("compact", compact, job, scale)
