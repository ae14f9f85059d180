"""`/v1/epochs/N/accept`: an operator lets invoices bill the events that an epoch's custom rules could not judge."""

from __future__ import annotations

from functools import partial

from msgspec import Struct

from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.errors import Conflict, Unavailable
from kestrel.serving.source import confirmed
from kestrel.timeline.records import AcceptUnjudged
from kestrel.topics import topic


@topic(0x4E7D0721)
class AskReplaying(Struct):
    partition: int
    epoch: int
    replays: bool


@topic(0xA660D94D)
class Accept(Struct):
    partition: int
    epoch: int


def install(node: Host) -> None:
    node.network.handle(AskReplaying, partial(_is_replaying, node))
    node.network.handle(Accept, partial(_accept, node))


async def accept_everywhere(node: Host, order: Order) -> None:
    """An acceptance can't be taken back, so every partition is asked first."""
    number, replays = order.epoch.number, order.replay_from is not None and not order.ended
    if any(await node.leaders.each(partial(AskReplaying, epoch=number, replays=replays), bool)):
        raise Conflict(f"epoch {number} is still replaying, and may meet more such events; let it finish")
    try:
        if not all(await node.leaders.each(partial(Accept, epoch=number), bool)):
            raise Unavailable(f"epoch {number} has begun to recount the windows that closed during its activation")
    except Unavailable as error:
        raise Unavailable(f"some partitions may have accepted, and not all; repeat the request: {error}") from error


async def _is_replaying(node: Host, request: AskReplaying) -> bool:
    timeline = (await confirmed(node, request.partition)).timeline
    is_due = request.replays and request.epoch > timeline.last_replay
    return is_due or (timeline.replay is not None and timeline.replay.epoch.number == request.epoch)


async def _accept(node: Host, request: Accept) -> bool:
    return await node.leading(request.partition).propose(AcceptUnjudged(request.epoch))
