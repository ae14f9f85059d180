"""What a node does once an operator has finished the upgrade. Each step is safe to repeat, in any order."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING

from kestrel import levels
from kestrel.cluster import identity
from kestrel.timeline.records import Level

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.partition.partition import Partition

DUTY = "finishing the upgrade"


async def shut_out_previous_release(node: Node) -> None:
    """A node that starts at the newest level has done this while joining."""
    changed = asyncio.Event()
    node.view.on_change(changed.set)
    while node.view.level < levels.NEWEST:
        await changed.wait()
        changed.clear()
    node.network.drop_peers_below(node.view.level)
    await asyncio.to_thread(identity.claim_folder, node.config, node.view.cluster)


async def log_level(node: Node, partition: Partition) -> bool:
    """A leader's duty."""
    return partition.timeline.level < node.view.level and await partition.propose(Level(node.view.level))
