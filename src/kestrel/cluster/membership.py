"""Tells this cluster's nodes from those of another cluster, and from those of a copy, which has the same id.

Each node writes a random `run` into its metadata store before it talks to anyone. A copy has a store of its own, so
none of its nodes' runs is in the original's. Both ends of a connection check, and one refusal is enough.
"""

import asyncio
import contextlib
import time
from collections import OrderedDict
from secrets import token_hex

from msgspec import Struct
from msgspec.structs import replace

from kestrel.cluster.config import NodeConfig
from kestrel.cluster.directory import Directory
from kestrel.cluster.records import MEMBERS, Member
from kestrel.errors import Damaged, Unavailable, Unconfirmed
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MetaStore
from kestrel.net.admission import Origin

_COORDINATOR_WAIT_S = 0.3
_STORE_WAIT_S = 0.5
_ASK_AGAIN_S = 2.0
_REMEMBERED = 4096


class AskObjection(Struct, frozen=True):
    """From a serving process to its node."""

    peer: Origin


async def register(meta: MetaStore, config: NodeConfig) -> Member:
    """Records this run of the node in the store."""
    roles, key = tuple(sorted(config.roles)), MEMBERS + config.name
    me = Member(config.name, config.address, config.url, config.machine, roles, config.zone, run=token_hex(8))
    while True:
        item = await meta.get(key)
        stored = codec.decode(item.value, Member, key) if item else None
        me = replace(me, draining=bool(stored and stored.draining))
        try:
            if await meta.cas(key, codec.encode(me), item.revision if item else ABSENT):
                return me
        except Unconfirmed:
            raise
        except Unavailable:
            # A store that is out of space answers reads, and a node that hasn't changed can start from it.
            if stored and stored.run and stored == replace(me, run=stored.run) and await meta.get(key) == item:
                return stored
            raise


class Membership:
    def __init__(self, cluster: str, me: Member, directory: Directory, meta: MetaStore) -> None:
        self.origin = Origin(cluster, me.name, me.address, me.run)
        self._directory, self._meta = directory, meta
        self._admitted: dict[str, Origin] = {}
        self._strangers: OrderedDict[Origin, float] = OrderedDict()
        """With when the store last said so."""

    async def objection(self, peer: Origin) -> str:
        mine, who = self.origin, f"node {peer.node} at {peer.address}"
        if peer.cluster != mine.cluster:
            return (
                f"{who} is of cluster {peer.cluster}, but node {mine.node} at {mine.address} is of another cluster, "
                f"{mine.cluster}; stop the one that doesn't belong, or start it with the right folder and namespace"
            )
        recorded = await self._is_recorded(peer)
        if recorded:
            self._admitted[peer.node] = peer
            self._strangers.pop(peer, None)
            return ""
        if recorded is None and peer not in self._strangers:
            # A node that restarted just before the store failed must not be shut out. A copy's is at another address.
            known = self._directory.known(peer.node) or self._admitted.get(peer.node)
            if known and known.address == peer.address:
                return ""
            return f"{who} is new to node {mine.node}, which can't ask the metadata store about it"
        return (
            f"{who} did not start from the metadata store of node {mine.node} at {mine.address}. One of them is of a "
            "copy of the cluster, or was removed or replaced; stop that one, or restart it with the right store"
        )

    async def _is_recorded(self, peer: Origin) -> bool | None:
        """None if that can't be found out."""
        directory = self._directory
        if peer in (self.origin, self._admitted.get(peer.node)) or _is_run_of(directory.known(peer.node), peer):
            return True
        if peer in self._strangers and time.monotonic() < self._strangers[peer] + _ASK_AGAIN_S:
            return False
        # The coordinator spares the store, and answers while it is down. But it may lag, so only its yes counts.
        if directory.ask_coordinator and not directory.is_watched(peer.node):
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_COORDINATOR_WAIT_S):
                    if member := await directory.ask_coordinator(peer.node):
                        directory.remember(member)
                        if _is_run_of(member, peer):
                            return True
        try:
            async with asyncio.timeout(_STORE_WAIT_S):
                item = await self._meta.get(MEMBERS + peer.node)
            if item and _is_run_of(codec.decode(item.value, Member, item.key), peer):
                return True
        except (Unavailable, TimeoutError, Damaged):
            return None
        self._strangers[peer] = time.monotonic()
        if len(self._strangers) > _REMEMBERED:
            self._strangers.popitem(last=False)
        return False


def _is_run_of(member: Member | None, peer: Origin) -> bool:
    return member is not None and (member.address, member.run) == (peer.address, peer.run)
