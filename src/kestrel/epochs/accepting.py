"""`/v1/epochs/N/accept`: an operator lets invoices bill the events that an epoch's custom rules could not judge."""

from __future__ import annotations

from functools import partial

from msgspec import Struct

from kestrel.epochs.host import Host
from kestrel.errors import Conflict
from kestrel.timeline.records import AcceptUnjudged


class Accept(Struct):
    partition: int
    epoch: int


def install(node: Host) -> None:
    node.network.handle(Accept, partial(_accept, node))


async def accept_everywhere(node: Host, number: int) -> None:
    await node.leaders.each(partial(Accept, epoch=number), bool)


async def _accept(node: Host, request: Accept) -> bool:
    if not await node.leading(request.partition).propose(AcceptUnjudged(request.epoch)):
        raise Conflict(f"epoch {request.epoch} is still replaying, and may meet more such events; let it finish")
    return True
