"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Protocol, TypeVar

if TYPE_CHECKING:
    import asyncio
    from collections.abc import Coroutine
    from concurrent.futures import Executor

    from kestrel.cluster.view import ClusterView
    from kestrel.load.overload import Overload
    from kestrel.log.messages import Fitness
    from kestrel.log.timing import Now
    from kestrel.net.rpc import Network
    from kestrel.partition.home import Home
    from kestrel.partition.replication import Replication
    from kestrel.partition.shard import Shard
    from kestrel.storage.wal import Wal

T = TypeVar("T")


class Pacing(Protocol):
    async def spend(self, size: int, essential: bool) -> None: ...


class Host(Protocol):
    name: str
    place: str
    """See `log/places.py`."""
    view: ClusterView
    network: Network
    overload: Overload
    wal: Wal
    partitions: dict[int, Shard]
    replication: Replication
    full: str
    judging: Executor | None
    """The thread that judges events for standbys. None for the loop's usual pool."""

    @property
    def fitness(self) -> Fitness: ...

    @property
    def closed(self) -> str: ...

    def now(self) -> Now: ...

    def leading(self, number: int) -> Home: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...

    def fail(self, error: BaseException) -> None: ...

    @property
    def pacer(self) -> Pacing: ...

    async def lead(self, partition: Shard) -> None:
        """Runs a leader's background duties, until it is cancelled."""

    async def recount(self, partition: Home, epoch: int) -> None:
        """Counts the fast path's open windows again under that epoch."""

    async def warm_up(self, partition: Shard) -> None:
        """Tries to give the partition a fast path."""
