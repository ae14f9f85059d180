"""While a leader waits out a long gap, it asks clocks that its replicas don't share: etcd's, and those of the senders
of other partitions. Whoever leads partition 0 collects what those senders show."""

from __future__ import annotations

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel.errors import KestrelError
from kestrel.ingest.stated_clocks import Stated
from kestrel.log.logtime import HEARSAY_S, SENDERS_SILENT_S, Watch
from kestrel.times import until_tick
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.node.node import Node

EVERY_S = 1.0


@topic(0x32387041)
class CompareSenders(Struct, frozen=True):
    """Answered with whether any partition's senders have lately contradicted the nodes' clocks."""

    differ: bool


def install(node: Node) -> None:
    differed_at = far_behind_at = alike_at = -math.inf

    async def hear(stated: Stated) -> None:
        nonlocal far_behind_at, alike_at
        far_behind_at = time.monotonic() if stated.far_behind else far_behind_at
        alike_at = time.monotonic() if stated.alike else alike_at

    async def compare(request: CompareSenders) -> bool:
        nonlocal differed_at
        if request.differ:
            differed_at = time.monotonic()
        is_stated = alike_at < time.monotonic() - SENDERS_SILENT_S <= far_behind_at
        return is_stated or time.monotonic() - differed_at <= HEARSAY_S

    node.network.handle(Stated, hear)
    node.network.handle(CompareSenders, compare)


async def ask_senders(node: Node) -> None:
    async for watches in _doubting(node):
        now, senders = node.now(), [watch.senders for watch in watches if watch.senders]
        question = CompareSenders(any(each.contradict(now.wall_ms, now) for each in senders))
        with contextlib.suppress(KestrelError):
            if await node.leaders.call(0, question, bool, 2 * EVERY_S):
                for each in senders:
                    each.hear_of_others(node.now())


async def ask_store(node: Node) -> None:
    async for watches in _doubting(node):
        if (store_ms := await node.view.meta.read_clock()) is not None:
            for watch in watches:
                watch.hear_store(store_ms, node.now())


async def _doubting(node: Node) -> AsyncIterator[list[Watch]]:
    while True:
        await asyncio.sleep(until_tick(EVERY_S))
        replicas = [partition.replica for partition in node.partitions.values()]
        if watches := [replica.watch for replica in replicas if replica.leader and replica.watch.senders]:
            yield watches
