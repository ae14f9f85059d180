"""Finds other nodes by name, without every node having to know them all."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import Awaitable, Callable

from kestrel.cluster.records import MEMBERS, Member
from kestrel.errors import Unavailable, Unreachable
from kestrel.meta import codec
from kestrel.meta.store import MetaStore

_REMEMBERED = 4096
_TRUSTED_S = 10.0
_REFRESH_WAIT_S = 0.2


class Directory:
    """Replicas and the coordinator are always known. Other nodes are looked up when needed, and remembered."""

    def __init__(self, meta: MetaStore) -> None:
        self.watched: dict[str, Member] = {}
        self.coordinator: Member | None = None
        self.ask_coordinator: Callable[[str], Awaitable[Member | None]] | None = None
        self._meta = meta
        self._seen: OrderedDict[str, tuple[Member, float]] = OrderedDict()

    def known(self, name: str) -> Member | None:
        seen = self._seen.get(name)
        return self._current(name) or (seen[0] if seen else None)

    def is_watched(self, name: str) -> bool:
        return self._current(name) is not None

    def remember(self, member: Member) -> None:
        self._seen[member.name] = member, time.monotonic()
        self._seen.move_to_end(member.name)
        if len(self._seen) > _REMEMBERED:
            self._seen.popitem(last=False)

    async def find(self, name: str) -> Member:
        if member := self._current(name):
            return member
        member, when = self._seen.get(name, (None, 0.0))
        if member is None:
            member = await self._look_up(name)
        elif time.monotonic() - when < _TRUSTED_S:
            return member
        else:
            # It may have moved. If nobody can say so quickly, the old address is the best there is.
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_REFRESH_WAIT_S):
                    member = await self._look_up(name)
        self.remember(member)
        return member

    def _current(self, name: str) -> Member | None:
        return self.coordinator if self.coordinator and self.coordinator.name == name else self.watched.get(name)

    async def _look_up(self, name: str) -> Member:
        """The coordinator goes first: it spares the store, and answers while the store is down."""
        if self.ask_coordinator is not None:
            with contextlib.suppress(Unavailable):
                if member := await self.ask_coordinator(name):
                    return member
        try:
            item = await self._meta.get(MEMBERS + name)
        except Unavailable as error:
            raise Unreachable(f"the address of node {name} is unknown, because {error}") from error
        if item is None:
            raise Unreachable(f"the cluster has no node named {name}")
        return codec.decode(item.value, Member, item.key)
