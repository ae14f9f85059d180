"""What a node does once an operator has finished the upgrade. Each step is safe to repeat, in any order."""

from __future__ import annotations

import asyncio
from typing import TYPE_CHECKING

from kestrel import levels
from kestrel.cluster import identity
from kestrel.timeline.effects.upgrades import level_record
from kestrel.times import until_tick

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.partition.shard import Shard

DUTY = "finishing the upgrade"
LOOK_EVERY_S = 0.1


async def shut_out_previous_release(node: Node) -> None:
    """A duty of the node. It never returns, since it would then be run again."""
    while node.view.level < levels.NEWEST:
        await asyncio.sleep(until_tick(LOOK_EVERY_S))
    node.network.drop_peers_below(node.view.level)
    await asyncio.to_thread(identity.claim_folder, node.config, node.view.cluster)
    node.wal.mirror_mark()
    await asyncio.Event().wait()


async def log_level(node: Node, partition: Shard) -> bool:
    """A duty of a leader that served when the upgrade was finished. A later one logs the level before it serves."""
    if partition.timeline.level >= node.view.level:
        return False
    return await partition.propose(level_record(partition.timeline, node.view.level))
