"""Planned stripes all need their home's runs at once, so they take them from each other where they can.

The runs' holders are the old log's nodes, which are overloaded already. See `journal/warming-stripes.md`.
"""

import asyncio
import contextlib
import random
from collections.abc import Sequence
from itertools import cycle

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.errors import KestrelError
from kestrel.fastpath.runs import fetch_runs
from kestrel.limits import MIB
from kestrel.partition.stripe import StripeShard
from kestrel.stripes.host import Host
from kestrel.timeline.files import RunRef
from kestrel.timeline.stripes import home_of

LARGE_BYTES = 4 * MIB
"""A smaller file costs its holder less than asking around costs everyone."""
ASKED_PEERS = 3
PATIENCE_S, SLOWEST_BYTES_PER_S = 1.0, 100 * MIB
"""A node waits for its peers as long as they could need for all runs. The caller then asks the holders."""
AGAIN_S = 0.1


async def fetch_among_planned(node: Host, stripe: StripeShard, runs: Sequence[RunRef]) -> None:
    """Gets what it can, one file at a time. For each large run, one node asks its holders, and the others ask that."""
    planned, name = layouts.read(node.view.documents, home_of(stripe.number)).planned, stripe.node.name
    folding = {each for number in planned if (plan := node.view.plans.get(number)) for each in plan.nodes}
    large = [run for run in runs if run.file.share is None and run.file.size >= LARGE_BYTES]
    peers = sorted(folding.difference(*(run.file.holders for run in large)))
    others = [(run, peer) for run, peer in zip(large, cycle(peers)) if peer != name]
    own = [run for run in runs if all(run is not each for each, _ in others)]
    await fetch_runs(node.files.fetch, node.files.store, own, stripe.replica.route.nodes)

    gives_up_at = node.now().monotonic + PATIENCE_S + sum(run.file.size for run in large) / SLOWEST_BYTES_PER_S
    while others and node.now().monotonic < gives_up_at:
        for run, peer in random.sample(others, len(others)):
            holders = peer, *random.sample(peers, min(ASKED_PEERS, len(peers)))
            with contextlib.suppress(KestrelError):
                await node.files.fetch([replace(run.file, holders=holders)])
                others.remove((run, peer))
        await asyncio.sleep(AGAIN_S * bool(others))
