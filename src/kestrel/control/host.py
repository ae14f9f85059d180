"""What this package needs of the node that it runs in."""

from __future__ import annotations

from typing import TYPE_CHECKING, Protocol

if TYPE_CHECKING:
    from kestrel.cluster.config import NodeConfig
    from kestrel.cluster.leaders import Leaders
    from kestrel.cluster.view import ClusterView
    from kestrel.control.agent import Control
    from kestrel.files.files import Files
    from kestrel.http.api import Api
    from kestrel.net.rpc import Network
    from kestrel.partition.home import Home


class Host(Protocol):
    config: NodeConfig
    view: ClusterView
    network: Network
    leaders: Leaders
    control: Control
    files: Files
    api: Api | None

    def leading(self, number: int) -> Home: ...
