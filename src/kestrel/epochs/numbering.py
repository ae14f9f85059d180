"""Keeps an epoch's number from being given twice, which a metadata store that has gone back would do."""

import asyncio
import contextlib
from functools import partial

from msgspec import Struct

from kestrel import levels
from kestrel.cluster.checked_store import advice
from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.epochs.progress import ASK_S
from kestrel.errors import Unavailable
from kestrel.topics import topic


@levels.since(8)
@topic(0x6B19E4D7)
class AskIsTaken(Struct, frozen=True):
    """Answered with whether the receiver has seen an order of that number, or one of its logs has begun that epoch."""

    number: int


def install(node: Host) -> None:
    node.network.handle(AskIsTaken, partial(_is_taken, node))


async def _is_taken(node: Host, request: AskIsTaken) -> bool:
    is_logged = any(each.timeline.last_epoch >= request.number for each in node.partitions.values())
    return is_logged or orders.known(node.view, request.number) is not None


async def require_unused(node: Host, number: int) -> None:
    """Raises if a leader knows that epoch, and the store doesn't. It does without leaders that don't answer."""

    async def ask(partition: int) -> bool:
        with contextlib.suppress(Unavailable):
            return await node.leaders.call(partition, AskIsTaken(number), bool, ASK_S)
        return False

    asked = range(node.view.settings.partitions if node.view.level >= 8 else 0)
    # The store is read last, since another request may have made that order just now.
    if any(await asyncio.gather(*map(ask, asked))) and not (await node.view.read(orders.key_of(number)))[0]:
        raise Unavailable(advice(f"is older than the nodes' disks (it lacks epoch {number})"))
