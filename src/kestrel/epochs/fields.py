"""`GET /v1/measured-fields`: the fields that sums and views read, so that an import can check its columns."""

from __future__ import annotations

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable, Iterable
from contextlib import suppress
from typing import NoReturn, TypeVar

from msgspec import Struct

from kestrel.cluster.records import SHARED
from kestrel.counting.epoch import summed_field
from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.errors import KestrelError, Unavailable
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response
from kestrel.topics import topic

K = TypeVar("K")
V = TypeVar("V")

ASK_S = 2.0
REST_S = 10.0
"""After the store or a peer has failed to answer. A pipe asks for each part, and must not crawl in an outage."""


@topic(0x93D47E1B)
class AskFields(Struct, frozen=True):
    pass


class SummedField(Struct, frozen=True):
    field: str
    types: list[str]


class Fields(Struct, frozen=True):
    sums: list[SummedField]
    views: list[str]


class KnownFields(Struct, frozen=True):
    turn: int
    """The revision of the last order that the node has heard of."""
    fields: Fields


def install(node: Host) -> None:
    answers = Answers(node)
    node.network.handle(AskFields, answers.own)
    if node.api is not None:
        node.api.route("GET", "/v1/measured-fields", answers.get, Access.INGEST)


class Answers:
    def __init__(self, node: Host) -> None:
        self._node = node
        self._kept: list[KnownFields] = []
        self._reading, self._read_at = asyncio.Lock(), 0.0
        self._resting: dict[object, float] = {}
        node.view.on_change(self._forget)

    def _forget(self) -> None:
        self._kept = []  # A new list, so that an answer which is under way is not kept.

    async def own(self, request: AskFields) -> KnownFields:
        """A cluster may hold tens of thousands of orders, so this is kept until the metadata changes."""
        if not (kept := self._kept):
            kept.append(KnownFields(self._node.view.revision_of(SHARED + orders.TURN), await _fields(self._node)))
        return kept[0]

    async def get(self, request: Request) -> Response:
        """A gateway that is behind, or can't tell, gives the answer of the best informed node."""
        view, turn, known = self._node.view, await self._stored_turn(), await self.own(AskFields())
        if turn is None or known.turn < turn:
            groups = [route.nodes for route in view.routes.values()]
            others = await self._replies({name for group in groups for name in group}, self._ask)
            # A log's replicas are on different machines, so its own machine's other nodes are not enough.
            if not any(2 * len(others.keys() & group) > len(group) for group in groups):
                self._refuse()
            known = max([known, *others.values()], key=lambda each: each.turn)
        if turn is not None and known.turn < turn:
            raise Unavailable("this gateway has not yet heard of the latest epoch; try again")
        return json_response(known.fields)

    def _refuse(self) -> NoReturn:
        self._resting.clear()
        raise Unavailable("this gateway can't learn of the latest epoch; try another")

    async def _stored_turn(self) -> int | None:
        async with self._reading:
            if time.monotonic() >= self._read_at:
                with suppress(KestrelError, TimeoutError):
                    return (await asyncio.wait_for(self._node.view.read(orders.TURN), ASK_S))[1]
                self._read_at = time.monotonic() + REST_S
        return None

    async def _ask(self, name: str) -> KnownFields:
        return await self._node.network.call(name, AskFields(), KnownFields, ASK_S)

    async def _replies(self, peers: Iterable[K], ask: Callable[[K], Awaitable[V]]) -> dict[K, V]:
        async def note(peer: K) -> None:
            try:
                replies[peer] = await ask(peer)
            except KestrelError:
                self._resting[peer] = time.monotonic() + REST_S

        replies: dict[K, V] = {}
        await asyncio.gather(*(note(peer) for peer in peers if self._resting.get(peer, 0) <= time.monotonic()))
        return replies


async def _fields(node: Host) -> Fields:
    """Of all orders, since an imported event may fall under any epoch."""
    sums, views = defaultdict[str, set[str]](set), set[str]()
    for count, order in enumerate(orders.after(node.view, 1), 1):
        for kind, summed in order.epoch.sums.items():
            sums[summed_field(summed)].add(kind)
        views.update(*order.epoch.views.values())
        if count % orders.AT_ONCE == 0:
            await asyncio.sleep(0)
    return Fields([SummedField(field, sorted(kinds)) for field, kinds in sorted(sums.items())], sorted(views))
