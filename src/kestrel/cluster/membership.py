"""Tells this cluster's nodes from those of another cluster, and from those of a copy, which has the same id.

Each node writes a random `run` into its metadata store before it talks to anyone. A copy has a store of its own, so
none of its nodes' runs is in the original's. Both ends of a connection check, and one refusal is enough.
"""

import asyncio
import contextlib
import random
import time
from collections import OrderedDict
from collections.abc import Callable
from secrets import token_hex
from typing import TYPE_CHECKING

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.cluster.config import NodeConfig
from kestrel.cluster.directory import Directory
from kestrel.cluster.identity import read_cluster
from kestrel.cluster.records import CLAIMS, MEMBERS, Cluster, Member
from kestrel.errors import Conflict, Damaged, KestrelError, Unavailable, Unconfirmed, Unreachable
from kestrel.keyring import Keyring
from kestrel.meta import codec
from kestrel.meta.store import ABSENT, MetaStore
from kestrel.net.admission import Origin
from kestrel.net.connection import Counters, Dialled, Identity
from kestrel.net.dial import dial, is_listening
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.cluster.checked_store import CheckedStore
    from kestrel.net.rpc import Network

_COORDINATOR_WAIT_S = 0.3
_STORE_WAIT_S = 0.5
_PEERS_WAIT_S = 0.5
_PEERS_ASKED = 4
_ASK_AGAIN_S = 2.0
_REMEMBERED = 4096


@topic(0x9AB2940E)
class AskObjection(Struct, frozen=True):
    """From a serving process to its node."""

    peer: Origin


@levels.since(8)
@topic(0x6C1F7B35)
class AskRun(Struct, frozen=True):
    """From a node whose store doesn't answer. Answered with whether the receiver has seen that run in the store."""

    peer: Origin


async def register(meta: MetaStore, config: NodeConfig) -> tuple[Member, str]:
    """Records this run of the node in the store, and returns it with the run before.

    Raises `Conflict` if the name is another running process's.
    """
    roles, key = tuple(sorted(config.roles)), MEMBERS + config.name
    run = f"{token_hex(8)} {levels.NEWEST} {levels.RELEASE}"
    me = Member(config.name, config.address, config.url, config.machine, roles, config.zone, run=run)
    while True:
        item = await meta.get(key)
        stored = codec.decode(item.value, Member, key) if item else None
        me = replace(me, draining=bool(stored and stored.draining))
        # This node doesn't listen yet. If something does at its address, that DNS name has passed to another machine.
        has_rival = stored and (stored.address != me.address or await is_listening(me.address))
        if stored and has_rival and await is_running(meta, config, stored, me):
            raise Conflict(
                f"node {me.name} of this cluster is running at {stored.address}, and may have replaced this one; "
                "stop that one first, or give this one another name and an empty folder"
            )
        try:
            if await meta.cas(key, codec.encode(me), item.revision if item else ABSENT):
                return me, stored.run if stored else ""
        except Unconfirmed:
            raise
        except Unavailable:
            # A store that is out of space answers reads, and a node that hasn't changed can start from it.
            if stored and stored.run and stored == replace(me, run=stored.run) and await meta.get(key) == item:
                return stored, stored.run
            raise


async def is_running(meta: MetaStore, config: NodeConfig, holder: Member, me: Member) -> bool:
    """The holder admits a claim that is in its own store. So a copy of a cluster doesn't wait for its original.

    Releases before 0.4.0 know no claims. Their records have no run, and any of their nodes at that address counts.
    """
    await meta.commit({}, {CLAIMS + me.name: codec.encode(me)})
    cluster = found.id if (found := await read_cluster(meta)) else ""
    claim = _Claim(_origin_of(cluster, me), _origin_of(cluster, holder))
    identity = Identity(f"{me.name}/claim", Keyring(*config.secrets), claim)
    connection = Dialled(identity, Counters(), me.name, False, lambda *_: None)
    try:
        await dial(holder.address, connection, config.tls.client_context() if config.tls else None)
    except (OSError, Unreachable, ValueError):
        return connection.other_release and not holder.run
    connection.abort()
    return True


class _Claim(Struct, frozen=True):
    """The `Admission` of a connection that only finds out whether the holder of a name runs."""

    origin: Origin
    holder: Origin

    async def objection(self, peer: Origin) -> str:
        return (
            ""
            if replace(peer, level=self.holder.level) == self.holder
            else f"node {peer.node} is not the one that holds the name"
        )


class Membership:
    def __init__(
        self, cluster: Callable[[], Cluster], me: Member, former_run: str, directory: Directory, meta: "CheckedStore"
    ) -> None:
        self.origin = _origin_of(cluster().id, me)
        self._cluster, self._me, self._former_run = cluster, me, former_run
        self._directory, self._meta = directory, meta
        self._admitted: dict[str, Origin] = {}
        self._strangers: OrderedDict[Origin, float] = OrderedDict()
        """With when the store last said so."""
        self._network: Network | None = None

    def install(self, network: "Network") -> None:
        self._network = network
        network.handle(AskObjection, lambda ask: self.objection(ask.peer))
        network.handle(AskRun, self._tell_run)

    async def objection(self, peer: Origin) -> str:
        mine, who = self.origin, f"node {peer.node} at {peer.address}"
        if peer.cluster != mine.cluster:
            return (
                f"{who} is of cluster {peer.cluster}, but node {mine.node} at {mine.address} is of another cluster, "
                f"{mine.cluster}; stop the one that doesn't belong, or start it with the right folder and namespace"
            )
        if peer.level < (level := self._cluster().level):
            release = Member(peer.node, "", "", "", (), run=peer.run).release
            return f"{who} runs Kestrel {release}, and the cluster has been upgraded to level {level}; upgrade it"
        recorded = await self._is_recorded(peer)
        if recorded or (recorded is None and peer not in self._strangers and await self._is_vouched_for(peer)):
            self._admitted[peer.node] = peer
            self._strangers.pop(peer, None)
            return ""
        if recorded is None and peer not in self._strangers:
            return f"{who} is new to node {mine.node}, which can't ask the metadata store about it"
        return (
            f"{who} did not start from the metadata store of node {mine.node} at {mine.address}. One of them is of a "
            "copy of the cluster, or was removed or replaced; stop that one, or restart it with the right store"
        )

    async def keep_name(self, is_refused: Callable[[], bool]) -> None:
        """Raises `Conflict` once another process has taken this node's name, as it may while this one is silent."""
        while True:
            await asyncio.sleep(_ASK_AGAIN_S)
            if is_refused() or self._directory.watched.get(self._me.name, self._me).run != self._me.run:
                with contextlib.suppress(Unavailable, Damaged):
                    await self._check_record()

    async def _check_record(self) -> None:
        key = MEMBERS + self._me.name
        if (item := await self._meta.get(key)) is None:
            return  # An operator has removed it.
        stored = codec.decode(item.value, Member, key)
        if stored.run == self._me.run:
            return
        await self._meta.check()
        if (stored.address, stored.run) != (self._me.address, self._former_run):
            raise Conflict(f"another process has started as node {stored.name}, at {stored.address}")
        # The store was put back to before this run, and lacks nothing else.
        await self._meta.cas(key, codec.encode(replace(self._me, draining=stored.draining)), item.revision)

    def _knows(self, peer: Origin) -> bool:
        is_admitted = peer in (self.origin, self._admitted.get(peer.node))
        return is_admitted or _is_run_of(self._directory.known(peer.node), peer)

    async def _tell_run(self, request: AskRun) -> bool:
        return self._knows(request.peer)

    async def _is_vouched_for(self, peer: Origin) -> bool:
        """By a node that this one has admitted, and that therefore has the same store.

        A run that nobody has seen there may be a copy's. It can't be a voter either, so refusing it costs no quorum.
        """

        async def ask(network: "Network", node: str) -> bool:
            with contextlib.suppress(KestrelError):
                return await network.call(node, AskRun(peer), bool, _PEERS_WAIT_S)
            return False

        if self._network is None:
            return False
        others = [
            name for name, each in self._admitted.items() if each.level >= 8 and name not in (peer.node, self._me.name)
        ]
        asked = random.sample(others, min(len(others), _PEERS_ASKED))
        return any(await asyncio.gather(*(ask(self._network, node) for node in asked)))

    async def _is_recorded(self, peer: Origin) -> bool | None:
        """None if that can't be found out."""
        directory = self._directory
        if self._knows(peer):
            return True
        if peer in self._strangers and time.monotonic() < self._strangers[peer] + _ASK_AGAIN_S:
            return False
        # The coordinator spares the store, and answers while it is down. But it may lag, so only its yes counts.
        is_claim = peer.node == self.origin.node
        if directory.ask_coordinator and not is_claim and not directory.is_watched(peer.node):
            with contextlib.suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(_COORDINATOR_WAIT_S):
                    if member := await directory.ask_coordinator(peer.node):
                        directory.remember(member)
                        if _is_run_of(member, peer):
                            return True
        try:
            async with asyncio.timeout(_STORE_WAIT_S):
                item = await self._meta.get((CLAIMS if is_claim else MEMBERS) + peer.node)
            if item and _is_run_of(codec.decode(item.value, Member, item.key), peer):
                return True
        except (Unavailable, TimeoutError, Damaged):
            return None
        self._strangers[peer] = time.monotonic()
        if len(self._strangers) > _REMEMBERED:
            self._strangers.popitem(last=False)
        return False


def _origin_of(cluster: str, member: Member) -> Origin:
    return Origin(cluster, member.name, member.address, member.run, levels.NEWEST)


def _is_run_of(member: Member | None, peer: Origin) -> bool:
    return member is not None and (member.address, member.run) == (peer.address, peer.run)
