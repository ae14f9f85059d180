"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Protocol, TypeVar

from kestrel.storage.store import FileSource

if TYPE_CHECKING:
    import asyncio
    from collections.abc import Coroutine

    from kestrel.cluster.view import ClusterView
    from kestrel.load.overload import Overload
    from kestrel.log.timing import Now
    from kestrel.net.rpc import Network
    from kestrel.partition.shard import Shard
    from kestrel.storage.store import FileStore
    from kestrel.storage.wal import Wal
    from kestrel.timeline.files import FileRef
    from kestrel.workers.pacer import Pacer

T = TypeVar("T")


class LocalFiles(FileSource, Protocol):
    store: FileStore

    async def read_range(self, ref: FileRef, offset: int, size: int) -> bytes: ...


class Host(Protocol):
    name: str
    view: ClusterView
    network: Network
    wal: Wal
    partitions: dict[int, Shard]
    pacer: Pacer
    overload: Overload

    @property
    def files(self) -> LocalFiles: ...

    def now(self) -> Now: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...
