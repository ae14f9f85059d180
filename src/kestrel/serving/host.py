"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Protocol, TypeVar

if TYPE_CHECKING:
    import asyncio
    from collections.abc import Coroutine

    from kestrel.cluster.config import NodeConfig
    from kestrel.cluster.leaders import Leaders
    from kestrel.cluster.view import ClusterView
    from kestrel.files.files import Files
    from kestrel.http.api import Api
    from kestrel.log.route import Route
    from kestrel.net.rpc import Network
    from kestrel.partition.home import Home
    from kestrel.partition.replication import Replication
    from kestrel.partition.shard import Shard
    from kestrel.settings import Settings
    from kestrel.workers.pool import Workers

T = TypeVar("T")


class Known(Protocol):
    """What readers need of a `ClusterView`."""

    settings: Settings
    routes: dict[int, Route]

    @property
    def level(self) -> int: ...


class Asker(Protocol):
    """What it takes to ask replicas. A node has it, and so does a serving process."""

    @property
    def view(self) -> Known: ...

    @property
    def network(self) -> Network: ...

    @property
    def leaders(self) -> Leaders: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...


class Host(Protocol):
    name: str
    config: NodeConfig
    view: ClusterView
    network: Network
    leaders: Leaders
    partitions: dict[int, Shard]
    homes: dict[int, Home]
    replication: Replication
    workers: Workers
    files: Files
    api: Api | None

    @property
    def closed(self) -> str: ...

    def leading(self, number: int) -> Home: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...
