"""Each stripe's leader merges that stripe's archives. The home only chooses them, and publishes the result."""

import asyncio
from functools import partial

from msgspec import Struct

from kestrel import levels
from kestrel.files.slices import summaries
from kestrel.partition.partition import Partition
from kestrel.slowpath.compaction import Job, plan_for_stripes, worth_a_look
from kestrel.slowpath.duties import run_compaction
from kestrel.slowpath.parts import call_stripe
from kestrel.stripes.host import Host
from kestrel.timeline.records import Rewrite
from kestrel.topics import topic

DUTY = "compacting stripes"


@levels.new
@topic(0xB86D5F12)
class Compact(Struct, frozen=True):
    stripe: int
    job: Job
    held_bytes: int


def install(node: Host) -> None:
    node.network.handle(Compact, partial(_compact, node))


async def compact_stripes(node: Host, partition: Partition) -> bool:
    """A duty. One stripe's failure does not waste the others' work."""
    timeline = partition.timeline

    async def run(request: Compact) -> bool:
        return await partition.propose(await call_stripe(node, timeline, request.stripe, request, Rewrite))

    if not (stripes := len(timeline.spread.stripes)):
        return False
    await summaries(timeline.table, worth_a_look, "archive")
    requests = [Compact(*each, timeline.table.size() // stripes) for each in plan_for_stripes(timeline).items()]
    for outcome in await asyncio.gather(*map(run, requests), return_exceptions=True):
        if isinstance(outcome, BaseException):
            raise outcome
    return bool(requests)


async def _compact(node: Host, request: Compact) -> Rewrite:
    return await run_compaction(node, node.leading(request.stripe), request.job, request.held_bytes)
