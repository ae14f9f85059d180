"""Takes over a cluster whose level is older than any that this release writes. See `docs/upgrading.md`."""

import asyncio
from secrets import token_hex

from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.membership import is_running
from kestrel.cluster.records import CLAIMS, CLUSTER, MEMBERS, Cluster, Member
from kestrel.errors import Conflict, Unavailable
from kestrel.meta import codec
from kestrel.meta.store import MetaStore
from kestrel.net.dial import is_listening
from kestrel.times import now_ms


async def raise_old_cluster(meta: MetaStore, config: NodeConfig) -> Cluster:
    """Returns the cluster's record, at `levels.PREVIOUS` or above. While any node runs below that, it raises instead.

    Each node calls this before it changes its folder, registers or listens. An old node that is paused or cut off goes
    unnoticed. That is safe: new nodes refuse it, and it can't read the record that raises a log's level.
    """
    while item := await meta.get(CLUSTER):
        if (cluster := codec.decode(item.value, Cluster, CLUSTER)).level >= levels.PREVIOUS:
            return cluster
        members = [codec.decode(each.value, Member, each.key) for each in await meta.list(MEMBERS)]
        answers = await asyncio.gather(*(_answers(meta, config, each) for each in members))
        if not (running := [each for each, answered in zip(members, answers, strict=True) if answered]):
            raised = replace(cluster.at_level(levels.PREVIOUS), upgraded=now_ms())
            await meta.cas(CLUSTER, codec.encode(raised), item.revision)
        elif await meta.get(CLUSTER) == item:  # Otherwise that may be a new node, which was quicker.
            raise Conflict(
                f"node {running[0].name} still runs at {running[0].address}, and the cluster is at level "
                f"{cluster.level}. Kestrel {levels.RELEASE} runs only beside {levels.RELEASES[levels.PREVIOUS]} at "
                f"level {levels.PREVIOUS}, so stop all nodes first, and then start this release on each"
            )
    raise Unavailable("the metadata store has lost the cluster's record")


async def _answers(meta: MetaStore, config: NodeConfig, member: Member) -> bool:
    """Whether a node of this very cluster runs at the member's address."""
    while await is_listening(member.address):
        claim = replace(member, address=config.address, run=token_hex(8))
        if await is_running(meta, config, member, claim):
            return True
        if (stored := await meta.get(CLAIMS + member.name)) and stored.value == codec.encode(claim):
            break  # Otherwise another new node has put its own claim there meanwhile.
    return False
