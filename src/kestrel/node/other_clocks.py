"""While a leader doubts a long gap, it asks clocks that its replicas don't share: etcd's, and those of the clients
of other partitions. Whoever leads partition 0 collects what those clients show."""

from __future__ import annotations

import asyncio
import contextlib
import math
import random
import time
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING

from msgspec import Struct

from kestrel.errors import KestrelError
from kestrel.ingest.stated_clocks import Stated, nearest_to_now
from kestrel.log.logtime import HEARSAY_S, LEAP_MS, SENDERS_SILENT_S, ClockMonitor, Senders
from kestrel.times import until_tick
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.node.node import Node

EVERY_S = 1.0
ASKED_LEADERS = 8
"""At a time. In a larger cluster, the confirmation spreads from leader to leader."""


@topic(0x32387041)
class CompareSenders(Struct, frozen=True):
    """Answered with whether any partition's senders have lately contradicted the nodes' clocks."""

    differ: bool


@topic(0x5D1B7E46)
class ConfirmTime(Struct, frozen=True):
    """Answered with whether a client has stated about this time, or one of the node's logs has reached it."""

    time_ms: int


def install(node: Node) -> None:
    differed_at = far_behind_at = alike_at = -math.inf
    client_ms = 0

    async def hear(stated: Stated) -> None:
        nonlocal far_behind_at, alike_at, client_ms
        client_ms = nearest_to_now(client_ms, stated.client_ms)
        far_behind_at = time.monotonic() if stated.far_behind else far_behind_at
        alike_at = time.monotonic() if stated.alike else alike_at

    async def compare(request: CompareSenders) -> bool:
        nonlocal differed_at
        if request.differ:
            differed_at = time.monotonic()
        is_stated = alike_at < time.monotonic() - SENDERS_SILENT_S <= far_behind_at
        return is_stated or time.monotonic() - differed_at <= HEARSAY_S

    async def confirm(request: ConfirmTime) -> bool:
        shown = client_ms, *(partition.log.last_time for partition in node.partitions.values())
        return any(abs(request.time_ms - time_ms) <= LEAP_MS for time_ms in shown)

    node.network.handle(ConfirmTime, confirm)
    node.network.handle(Stated, hear)
    node.network.handle(CompareSenders, compare)


async def ask_senders(node: Node) -> None:
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(_ask_for_contradiction(node))
        tasks.create_task(_ask_for_confirmation(node))


async def _ask_for_contradiction(node: Node) -> None:
    async for watches in _doubting(node):
        now, senders = node.now(), [watch.senders for watch in watches if watch.senders]
        question = CompareSenders(any(each.contradict(now.wall_ms, now) for each in senders))
        with contextlib.suppress(KestrelError):
            if await node.leaders.call(0, question, bool, 2 * EVERY_S):
                for each in senders:
                    each.hear_of_others(node.now())


async def _ask_for_confirmation(node: Node) -> None:
    async def ask(name: str, senders: list[Senders]) -> None:
        question = ConfirmTime(node.now().wall_ms)
        with contextlib.suppress(KestrelError):
            if await node.network.call(name, question, bool, EVERY_S):
                for each in senders:
                    each.agreed_ms = question.time_ms

    async for watches in _doubting(node):
        routes, senders = node.view.home_routes(), [watch.senders for watch in watches if watch.senders]
        leaders = list({route.leader for route in routes.values() if route.leader})
        collectors = routes[0].nodes if 0 in routes else ()  # Any of them may have led when a client came.
        asked = {*collectors, *random.sample(leaders, min(len(leaders), ASKED_LEADERS))}
        await asyncio.gather(*(ask(name, senders) for name in asked))


async def ask_store(node: Node) -> None:
    async for watches in _doubting(node):
        if (store_ms := await node.view.meta.read_clock()) is not None:
            for watch in watches:
                watch.hear_store(store_ms, node.now())


async def _doubting(node: Node) -> AsyncIterator[list[ClockMonitor]]:
    while True:
        await asyncio.sleep(until_tick(EVERY_S))
        replicas = [partition.replica for partition in node.partitions.values()]
        if watches := [replica.watch for replica in replicas if replica.leader and replica.watch.senders]:
            yield watches
