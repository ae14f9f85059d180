"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Protocol

if TYPE_CHECKING:
    from collections.abc import Iterable, Mapping

    from kestrel.cluster.config import NodeConfig
    from kestrel.cluster.leaders import Leaders
    from kestrel.cluster.view import ClusterView
    from kestrel.files.placement import Move, Offer
    from kestrel.net.rpc import Network
    from kestrel.partition.shard import Shard
    from kestrel.storage.wal import Wal
    from kestrel.workers.pacer import Pacer


class Coordinator(Protocol):
    async def homes(self, partition: int, days: Iterable[int]) -> dict[int, tuple[str, ...]]: ...

    async def moves(self, holders: list[str], offers: list[Offer], most: int) -> tuple[list[str], list[Move]]: ...

    async def health(self, names: Iterable[str]) -> Mapping[str, str]: ...


class Host(Protocol):
    name: str
    config: NodeConfig
    view: ClusterView
    network: Network
    leaders: Leaders
    wal: Wal
    pacer: Pacer
    partitions: dict[int, Shard]

    @property
    def control(self) -> Coordinator: ...
