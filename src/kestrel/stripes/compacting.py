"""Each stripe's leader merges that stripe's archives. The home only chooses them, and publishes the result."""

import asyncio

from kestrel.files.slices import summaries
from kestrel.partition.home import Home
from kestrel.slowpath.compaction import Job, plan_for_stripes, worth_a_look
from kestrel.slowpath.duties import merge_and_publish
from kestrel.slowpath.remote_archiver import RemoteArchiver
from kestrel.stripes.host import Host

DUTY = "compacting stripes"
PLAN_EVERY_S = 2.0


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


async def _have_merged(node: Host, home: Home, stripe: int, job: Job) -> bool:
    timeline = home.timeline
    held_bytes = timeline.table.size() // max(1, len(timeline.spread.stripes))
    return await merge_and_publish(node, home, RemoteArchiver(node, timeline, stripe), job, held_bytes)
