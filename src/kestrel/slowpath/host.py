"""What this package needs of the node that it runs in."""

from typing import Protocol

from kestrel.cluster.leaders import Leaders
from kestrel.cluster.view import ClusterView
from kestrel.files.files import Files
from kestrel.log.timing import Now
from kestrel.net.rpc import Network
from kestrel.partition.home import Home
from kestrel.partition.replication import Replication
from kestrel.storage.wal import Wal
from kestrel.workers.pool import Workers


class Host(Protocol):
    name: str
    view: ClusterView
    network: Network
    leaders: Leaders
    replication: Replication
    wal: Wal
    workers: Workers
    files: Files

    def now(self) -> Now: ...

    def leading(self, number: int) -> Home: ...
