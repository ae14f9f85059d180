"""Each stripe's leader merges that stripe's archives. The home only chooses them, and publishes the result."""

import asyncio
from functools import partial

from msgspec import Struct
from msgspec.structs import replace

from kestrel.files.slices import summaries
from kestrel.files.transfer import Urgency
from kestrel.limits import MIB
from kestrel.partition.home import Home
from kestrel.slowpath.compaction import Job, plan_for_stripes, worth_a_look
from kestrel.slowpath.duties import run_compaction
from kestrel.slowpath.parts import JOB_TIMEOUT_S, call_stripe
from kestrel.slowpath.unpublished import Unpublished, route_of
from kestrel.stripes.host import Host
from kestrel.timeline.files import FileRef
from kestrel.timeline.records import Rewrite
from kestrel.topics import topic

DUTY = "compacting stripes"
PLAN_EVERY_S = 2.0
SLOWEST_BYTES_PER_S = MIB


@topic(0xB86D5F12)
class Compact(Struct, frozen=True):
    stripe: int
    job: Job
    held_bytes: int
    copies_later: bool = True
    """The home will send `CopyMerged`. Otherwise the answer's files have their copies already."""


@topic(0x41D7C90E)
class CopyMerged(Struct, frozen=True):
    """Answered with the files and their holders."""

    stripe: int
    files: tuple[FileRef, ...]


def install(node: Host) -> None:
    node.network.handle(Compact, partial(_compact, node))
    node.network.handle(CopyMerged, partial(_copy, node))


async def compact_stripes(node: Host, partition: Home) -> bool:
    """A duty. No stripe waits for another's long job, and one's failure does not waste the others' work."""
    timeline, running = partition.timeline, dict[int, asyncio.Task[bool]]()
    failures: list[BaseException] = []

    try:
        while timeline.spread.stripes or running:
            await summaries(timeline.table, worth_a_look, "archive")
            for stripe, job in () if failures else plan_for_stripes(timeline).items():
                if stripe not in running:
                    running[stripe] = asyncio.create_task(_have_merged(node, partition, stripe, job))
            if not running:
                break
            await asyncio.wait(running.values(), timeout=PLAN_EVERY_S, return_when=asyncio.FIRST_COMPLETED)
            failures += filter(None, (task.exception() for task in running.values() if task.done()))
            running = {stripe: task for stripe, task in running.items() if not task.done()}
    finally:
        for task in running.values():
            task.cancel()
    if failures:
        raise failures[0]
    return False


async def _have_merged(node: Host, partition: Home, stripe: int, job: Job) -> bool:
    """The home learns the new files' names before they are copied, so that it tells no holder that they are garbage."""
    timeline = partition.timeline
    timeout_s = JOB_TIMEOUT_S + sum(file.size for file in job.files) / SLOWEST_BYTES_PER_S
    request = Compact(stripe, job, timeline.table.size() // max(1, len(timeline.spread.stripes)))
    route = route_of(node, stripe)
    rewrite = await call_stripe(node, timeline, stripe, request, Rewrite, timeout_s)
    async with Unpublished(node) as unpublished:
        unpublished.add(added := rewrite.added, route)
        added = await call_stripe(node, timeline, stripe, CopyMerged(stripe, added), tuple[FileRef, ...], timeout_s)
        return await partition.propose(replace(rewrite, added=await unpublished.confirm(added)))


async def _compact(node: Host, request: Compact) -> Rewrite:
    node.replication.leading_stripe(request.stripe)
    rewrite = await run_compaction(node, request.job, request.held_bytes)
    if request.copies_later:
        return rewrite
    return replace(rewrite, added=await _copy(node, CopyMerged(request.stripe, rewrite.added)))


async def _copy(node: Host, request: CopyMerged) -> tuple[FileRef, ...]:
    """A failure deletes nothing, since a repeat of the request may have succeeded."""
    nodes = node.replication.leading_stripe(request.stripe).replica.route.nodes
    return tuple(await node.files.spread(request.files, nodes, Urgency.REPAIR))
