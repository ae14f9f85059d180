"""Chooses the replica that answers a read: the confirmed leader, or else any that has reached the reader's cursor."""

from __future__ import annotations

import asyncio
import contextlib
import time
from typing import TYPE_CHECKING, TypeVar

from msgspec import Struct
from msgspec.structs import replace

from kestrel.counting.fold import Fold
from kestrel.errors import Invalid, NotLeader, Unavailable
from kestrel.serving.render import Watermark

if TYPE_CHECKING:
    from kestrel.node.node import Node
    from kestrel.node.partition import Partition

T = TypeVar("T")

# These apply for as long as the leader shows that it still leads.
READ_TIMEOUT_S = 120.0
AUDIT_TIMEOUT_S = 6 * 3600.0

PATIENCE_S = 3.0
"""How long a read waits for a takeover, and for a replica."""
_DOUBT_AFTER_S = 0.25
_CONFIRM_TIMEOUT_S = 0.4


class CursorAhead(Unavailable):
    title = "Cursor ahead of the log"

    def __init__(self, cursor: int, position: int) -> None:
        super().__init__(
            f"cursor {cursor} lies beyond this advertiser's log, which ends at {position}. It came from another "
            "advertiser or cluster, or the cluster was restored from a backup: discard it and what it showed, "
            "then ask again without `after`"
        )


class Read(Struct, frozen=True, kw_only=True):
    """What every request for counts states."""

    partition: int
    at_least: int | None = None
    """Set when any replica that has reached this position may answer. Otherwise only the leader may."""


class Confirm(Struct, frozen=True):
    partition: int


def parse_cursor(text: str | None) -> int | None:
    if text is not None and not (text.isascii() and text.isdigit() and len(text) <= 18):
        raise Invalid(f"after {text[:64]!r} is not a cursor; give the `cursor` of an earlier answer, or 0")
    return None if text is None else int(text)


def install(node: Node) -> None:
    async def confirm(request: Confirm) -> bool:
        await confirmed(node, request.partition)
        return True

    node.network.handle(Confirm, confirm)


async def confirmed(node: Node, number: int) -> Partition:
    """The partition, once it is known to hold everything that was committed before this call."""
    partition = node.leading(number)
    try:
        await partition.confirm()
    except Unavailable as error:
        raise NotLeader(str(error)) from error
    return partition


async def partition_for(node: Node, read: Read, end: int) -> Partition:
    """The local replica, if it may answer `read` for the minutes before `end`."""
    if read.at_least is None:
        return await confirmed(node, read.partition)
    partition = node.partitions.get(read.partition)
    if partition is None or partition.timeline.position < max(1, read.at_least):
        raise Unavailable(f"node {node.name} has not reached cursor {read.at_least}")
    if partition.fold is None and end > partition.timeline.exact_until:
        await partition.warm()
    return partition


def fold_of(partition: Partition) -> Fold:
    if partition.fold is None:
        raise NotLeader(f"partition {partition.number} is still rebuilding its provisional counts")
    return partition.fold


def watermark(partition: Partition, read: Read | None = None) -> Watermark:
    timeline = partition.timeline
    age_ms = partition.age_ms() if partition.leading and (read is None or read.at_least is None) else None
    return Watermark(timeline.position, timeline.time, timeline.exact_until, timeline.floor, age_ms)


async def ask(node: Node, read: Read, reply_type: type[T], after: int | None) -> tuple[T, float]:
    """Returns the reply, and a monotonic time that lies before its snapshot."""
    give_up = time.monotonic() + PATIENCE_S
    while True:
        began = time.monotonic()
        reply = await _while_led(node, read.partition, read, reply_type, READ_TIMEOUT_S, _CONFIRM_TIMEOUT_S)
        if reply is None and after is not None:
            reply = await _ask_replicas(node, replace(read, at_least=after), reply_type)
        if reply is not None:
            return reply, began
        if time.monotonic() > give_up:
            raise unanswered(read.partition, after)


async def ask_leader(
    node: Node, partition: int, request: Struct, reply_type: type[T], timeout: float = READ_TIMEOUT_S
) -> T:
    """For long work that is safe to repeat. It fails within seconds if there is no leader, whatever the timeout."""
    reply = await _while_led(node, partition, request, reply_type, timeout, PATIENCE_S)
    if reply is None:
        raise Unavailable(f"partition {partition} has no leader with a quorum; try again, or see /v1/status")
    return reply


def unanswered(partition: int, after: int | None) -> Unavailable:
    if after is None:
        advice = "; try again, or add after=CURSOR (after=0 if you have seen nothing) to accept an answer marked stale"
    else:
        advice = f", and no replica in reach could answer from cursor {after} on; keep what you have and try again"
    return Unavailable(f"partition {partition} has no leader with a quorum{advice}")


async def _while_led(
    node: Node, partition: int, request: Struct, reply_type: type[T], timeout: float, patience: float
) -> T | None:
    """A slow answer may be a heavy one, so only a failed check of the leader ends the wait."""
    call = asyncio.ensure_future(node.leaders.call(partition, request, reply_type, timeout, bulk=True))
    try:
        while not (await asyncio.wait([call], timeout=_DOUBT_AFTER_S))[0] and await _is_led(node, partition, patience):
            pass
        return call.result() if call.done() else None
    finally:
        call.cancel()


async def _is_led(node: Node, partition: int, patience: float) -> bool:
    try:
        return await node.leaders.call(partition, Confirm(partition), bool, patience)
    except Unavailable:
        return False


async def _ask_replicas(node: Node, read: Read, reply_type: type[T]) -> T | None:
    """Asks all at once, so that paused ones cost no time."""
    route = node.view.routes.get(read.partition)
    calls = [
        asyncio.ensure_future(node.network.call(name, read, reply_type, PATIENCE_S, bulk=True))
        for name in (route.nodes if route else ())
    ]
    try:
        for call in asyncio.as_completed(calls):
            with contextlib.suppress(Unavailable):
                return await call
        return None
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)
