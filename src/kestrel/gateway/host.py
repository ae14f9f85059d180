"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any, Protocol, TypeVar

if TYPE_CHECKING:
    import asyncio
    from collections.abc import Coroutine

    from kestrel.cluster.config import NodeConfig
    from kestrel.cluster.leaders import Leaders
    from kestrel.cluster.reports import NodeReport
    from kestrel.cluster.restore import RestoreLock
    from kestrel.cluster.view import ClusterView
    from kestrel.control.agent import Control
    from kestrel.control.effort import Efforts
    from kestrel.control.pulse import Pulse
    from kestrel.files.files import Files
    from kestrel.http.api import Api
    from kestrel.ingest.rejections import Rejections
    from kestrel.keyring import Keyring
    from kestrel.load.overload import Overload
    from kestrel.net.certificates import Certificates
    from kestrel.net.rpc import Network
    from kestrel.partition.replication import Replication
    from kestrel.partition.shard import Shard
    from kestrel.storage.wal import Wal

T = TypeVar("T")


class Host(Protocol):
    config: NodeConfig
    view: ClusterView
    keyring: Keyring
    certificates: Certificates | None
    network: Network
    leaders: Leaders
    overload: Overload
    efforts: Efforts
    wal: Wal
    partitions: dict[int, Shard]
    replication: Replication
    control: Control
    pulse: Pulse
    files: Files
    restore_lock: RestoreLock
    rejections: Rejections
    api: Api | None

    @property
    def ready(self) -> bool: ...

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]: ...

    def report(self) -> NodeReport: ...
