"""Keeps the sums of the stripes' counts small, on every replica of a home. Only very many rows ever need it."""

import asyncio

from kestrel.fastpath.striped_counts import merge
from kestrel.stripes.host import Host

DUTY = "merging the stripes' counts"
LOOK_EVERY_S = 2.0


async def keep_merged(node: Host) -> None:
    while True:
        await asyncio.sleep(LOOK_EVERY_S)
        for partition in list(node.replication.homes.values()):
            for counts in partition.state.striped.current, partition.state.striped.pending:
                if counts.needs_merging:
                    with partition.trouble.attempt(DUTY):
                        old, start = list(counts.pieces), partition.timeline.exact_until
                        counts.take_merged(old, await node.workers.run("recount", merge, old, start))
