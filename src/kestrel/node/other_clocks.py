"""While a leader doubts a long gap, it asks clocks that its replicas don't share: etcd's, and those of the clients
of other partitions. Partition 0's replicas collect what those clients show."""

from __future__ import annotations

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator
from typing import TYPE_CHECKING, Annotated, Any

from msgspec import Struct

from kestrel import levels
from kestrel.errors import KestrelError
from kestrel.ingest.stated_clocks import ClientClocks, Stated
from kestrel.log.logtime import LEAP_MS, ClockMonitor, Senders
from kestrel.times import until_tick
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.node.node import Node

EVERY_S = 1.0
ASKED_LEADERS = 8
"""At a time. In a larger cluster, the confirmation spreads from leader to leader."""
_Shown: Any = bool | int


@topic(0x32387041)
class CompareSenders(Struct, frozen=True):
    """Answered with the earliest time that any clients have lately shown against the nodes' clocks, or else 0."""

    differ: bool
    shown_ms: Annotated[int | None, levels.Since(8, ignorable=True)] = None
    """By the asker's senders. Release 0.7.0 gives none, and asks and answers only whether there is such a time."""


@topic(0x5D1B7E46)
class ConfirmTime(Struct, frozen=True):
    """Answered with whether clients have stated about this time, or one of the node's logs has reached it."""

    time_ms: int


def install(node: Node) -> None:
    clients = ClientClocks()

    def log_times() -> list[int]:
        return [partition.log.last_time for partition in node.partitions.values()]

    async def hear(stated: Stated) -> None:
        clients.hear(stated, max(log_times(), default=0), node.now())

    async def compare(request: CompareSenders) -> bool | int:
        if request.differ:
            clients.hear_of_senders(request.shown_ms or 1, node.now())
        shown_ms = clients.contradiction(max(log_times(), default=0), node.now())
        return bool(shown_ms) if request.shown_ms is None else shown_ms

    async def confirm(request: ConfirmTime) -> bool:
        is_reached = any(abs(request.time_ms - time_ms) <= LEAP_MS for time_ms in log_times())
        return is_reached or clients.confirm(request.time_ms, max(log_times(), default=0), node.now())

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
        own_ms = min(filter(None, (each.contradiction(now.wall_ms, now) for each in senders)), default=0)
        with contextlib.suppress(KestrelError):
            if shown_ms := await node.leaders.call(0, CompareSenders(own_ms > 0, own_ms), _Shown, 2 * EVERY_S):
                for each in senders:
                    each.hear_of_others(shown_ms, node.now())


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
        collectors = routes[0].nodes if 0 in routes else ()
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
