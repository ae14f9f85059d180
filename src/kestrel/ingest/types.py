"""Finds out which types of event the cluster has, before any event or row is rejected for its type."""

import asyncio
from contextlib import suppress

from msgspec import Struct

from kestrel.cluster import changes, restore
from kestrel.cluster.view import ClusterView
from kestrel.errors import KestrelError
from kestrel.log.route import COPIES
from kestrel.net.rpc import Network
from kestrel.topics import topic

REST_S = 0.05
"""Between reads, so that senders can put little load on the store."""
ASK_S = 1.0
_QUESTIONS_PER_S = 50

TypesRead = asyncio.Future[tuple[str, ...] | None]
"""The added types, or None if there may be more."""


@topic(0x6B41E7D3)
class AskTypes(Struct, frozen=True):
    """Answered by any node with `KnownTypes`."""


class KnownTypes(Struct, frozen=True):
    types: tuple[str, ...]
    are_stored: bool
    """It has just read them from the metadata store."""


def already(types: tuple[str, ...] | None = ()) -> TypesRead:
    read = TypesRead()
    read.set_result(types)
    return read


class ClusterTypes:
    def __init__(self, view: ClusterView, network: Network) -> None:
        self._heard: tuple[str, ...] = ()
        self._view, self._network, self._wanted = view, network, asyncio.Queue[TypesRead]()
        network.handle(AskTypes, lambda _: self._own())

    def hear(self, *lists: tuple[str, ...]) -> tuple[str, ...]:
        """Returns the newest list that any node is known to have seen in the store. The list only grows."""
        self._heard = max(changes.added_types(self._view), self._heard, *lists, key=len)
        return self._heard

    def read(self) -> TypesRead:
        """A `find` that begins after this call, and that callers share."""
        if self._wanted.empty():
            self._next = TypesRead()
            self._wanted.put_nowait(self._next)
        return self._next

    async def run(self) -> None:
        while True:
            read = await self._wanted.get()
            # Until a restore is confirmed, the operator may yet add a type that the old cluster had.
            read.set_result(None if restore.is_unconfirmed(self._view) else await self.find())
            asked = len(self._view.directory.watched) if self._view.meta.problem else 0
            await asyncio.sleep(max(REST_S, asked / _QUESTIONS_PER_S))

    async def find(self) -> tuple[str, ...] | None:
        """From the store, or from a node that has it. If none has, a majority of one partition's replicas will do.

        Adding a type takes every partition's confirmed leader, so the nodes beyond a cut can't add one without those.
        """
        if (own := await self._own()).are_stored:
            return own.types
        names = sorted(self._view.directory.watched.keys() - {self._network.name})
        answers = zip(names, await asyncio.gather(*map(self._ask, names)), strict=True)
        known = {name: answer for name, answer in answers if answer} | {self._network.name: own}
        types = self.hear(*(each.types for each in known.values()))
        has_majority = any(2 * len(known.keys() & route.nodes) > COPIES for route in self._view.home_routes().values())
        return types if has_majority or any(each.are_stored for each in known.values()) else None

    async def _own(self) -> KnownTypes:
        """Nobody waits for a store that is known to be down."""
        if not self._view.meta.problem:
            with suppress(KestrelError):
                await changes.read(self._view)
                return KnownTypes(changes.added_types(self._view), are_stored=True)
        return KnownTypes(self.hear(), are_stored=False)

    async def _ask(self, name: str) -> KnownTypes | None:
        with suppress(KestrelError):  # Earlier releases don't know the question.
            return await self._network.call(name, AskTypes(), KnownTypes, ASK_S)
        return None
