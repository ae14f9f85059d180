"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Protocol

if TYPE_CHECKING:
    from kestrel.cluster.config import NodeConfig
    from kestrel.cluster.leaders import Leaders
    from kestrel.cluster.restore import RestoreLock
    from kestrel.cluster.view import ClusterView
    from kestrel.files.files import Files
    from kestrel.http.api import Api
    from kestrel.keyring import Keyring
    from kestrel.net.certificates import Certificates
    from kestrel.net.rpc import Network
    from kestrel.partition.partition import Partition
    from kestrel.storage.wal import Wal


class Host(Protocol):
    name: str
    config: NodeConfig
    view: ClusterView
    network: Network
    keyring: Keyring
    leaders: Leaders
    wal: Wal
    files: Files
    api: Api | None
    certificates: Certificates | None

    def leading(self, number: int) -> Partition: ...

    restore_lock: RestoreLock
