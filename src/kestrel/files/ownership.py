"""Which cluster may delete a partition's objects. A copy of a cluster's folders has the same id, log and objects.

Only the folders themselves differ, so the bucket lists those of the owner's replicas. A leader owns the objects if one
of those folders is a running node's in its own cluster, and then keeps the list current as replicas move. Where there
is no list yet, the first leader writes one, unless its cluster's folders were copied from an earlier release's.
"""

from __future__ import annotations

import asyncio
import contextlib
from typing import TYPE_CHECKING, TypeVar

import xxhash
from msgspec import Struct

from kestrel.cluster import copied
from kestrel.cluster.config import NodeConfig
from kestrel.errors import KestrelError, NotFound, Unavailable
from kestrel.log.route import Voter
from kestrel.meta import codec
from kestrel.net.rpc import Network
from kestrel.storage.bucket import Bucket
from kestrel.topics import topic

if TYPE_CHECKING:
    from kestrel.partition.home import Home

T = TypeVar("T")

_ASK_S = 2.0


@topic(0xFEFD652A)
class AskFolder(Struct, frozen=True):
    """Answered with the node's `fingerprint`."""


@topic(0xFC419288)
class AskCopied(Struct, frozen=True):
    """Answered with `copied.since`."""


class _Owners(Struct, frozen=True):
    folders: dict[str, str]
    """Fingerprints, by node."""


def fingerprint(config: NodeConfig) -> str:
    """Copied files get new inodes. A cloned disk keeps them, but lies at another path or on another host."""
    return xxhash.xxh3_64_hexdigest(
        f"{config.advertise} {config.dir} {config.dir.stat().st_ino}".encode(errors="replace")
    )


def install(network: Network, config: NodeConfig) -> None:
    network.handle(AskFolder, lambda _: asyncio.to_thread(fingerprint, config))
    network.handle(AskCopied, lambda _: asyncio.to_thread(copied.since, config.dir))


class Ownership:
    """It lasts while this node leads the partition."""

    def __init__(self, partition: Home, network: Network, url: str) -> None:
        self.owned = self.is_refused = False
        self._partition, self._network, self._url = partition, network, url
        self._name = f"owners/{partition.number}"
        self.where = f"{url}/{self._name}"
        self._reviewing = asyncio.Lock()
        self._listed: dict[str, str] = {}
        self._voters: tuple[Voter, ...] = ()
        """Those whose folders were last listed. A restart changes a voter, and may have changed its folder."""

    async def review(self) -> None:
        """Raises unless this cluster is the owner. It makes no request while the replicas stay as they are."""
        async with self._reviewing:
            await self._review()

    async def require_current(self) -> None:
        """Raises unless the bucket lists the folder of every replica, or this cluster is a copy."""
        try:
            await self.review()
            if self._url and self._voters != self._partition.replica.route.voters:
                raise Unavailable("a replica has not answered")
        except KestrelError as error:
            if not self.is_refused:
                raise Unavailable(f"{self.where} has yet to name the replicas' folders: {error}") from error

    @property
    def may_lapse(self) -> bool:
        """Whether the bucket may list no present replica. Once the others have left, this would look like a copy."""
        replicas = self._partition.replica.route.nodes
        return bool(self._url) and not self.is_refused and self._listed.keys().isdisjoint(replicas)

    async def _review(self) -> None:
        route = self._partition.replica.route
        if not self._url or route.voters == self._voters:
            return
        if not self.owned:
            await self._check_claim()
        answered = await self._ask(route.nodes, AskFolder(), str)
        folders = {name: self._listed[name] for name in route.nodes if name in self._listed} | answered
        if folders != self._listed:
            await self._partition.confirm()
            await Bucket(self._url).set(self._name, codec.encode(_Owners(folders)))
        self.owned, self.is_refused, self._listed = True, False, folders
        if len(answered) == len(route.nodes):
            self._voters = route.voters

    async def _check_claim(self) -> None:
        where = self.where
        try:
            content, _ = await Bucket(self._url).get(self._name)
        except NotFound:
            content = b""
            await self._require_original(where)
        self._listed = codec.decode(content, _Owners, where).folders if content else {}
        if content and self._listed.items().isdisjoint(
            (await self._ask(tuple(self._listed), AskFolder(), str)).items()
        ):
            self.is_refused = True
            raise Unavailable(
                f"this seems to be a copy of the cluster that owns {self._url}, so it deletes nothing there; give it "
                "an --archive of its own, without --moved-from. If it was only moved, and no original is left, "
                f"delete the object {where}"
            )

    async def _require_original(self, where: str) -> None:
        """One folder may have moved to a larger disk, so two of the replicas decide."""
        answers = (await self._ask(self._partition.replica.route.nodes, AskCopied(), float)).values()
        if sum(not since for since in answers) >= 2:
            return
        if not any(answers):
            raise Unavailable("too few replicas have answered")
        listed = await Bucket(self._url).listing(str(self._partition.number))
        if any(each.written < max(answers) for each in listed.values()):
            self.is_refused = True
            raise Unavailable(
                f"this cluster's folders were copied or changed just before its upgrade, so it deletes nothing in "
                f"{self._url}. If it is a copy, give it another --archive. If not, put an empty object at {where}"
            )

    async def _ask(self, names: tuple[str, ...], question: Struct, kind: type[T]) -> dict[str, T]:
        """Only nodes of this very cluster can answer."""
        found = {}

        async def ask(name: str) -> None:
            with contextlib.suppress(KestrelError):
                found[name] = await self._network.call(name, question, kind, _ASK_S)

        await asyncio.gather(*map(ask, names))
        return found
