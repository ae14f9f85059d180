"""The advertisers' dashboard at `/`, and the operators' page at `/admin`. The pages themselves are in `static/`."""

from __future__ import annotations

from typing import TYPE_CHECKING

from kestrel.dashboard import pages, refusals
from kestrel.dashboard.gateways import Gateways

if TYPE_CHECKING:
    from kestrel.node.node import Node


def install(node: Node) -> None:
    if node.api is not None:
        gateways = Gateways(node.view)
        pages.install(node.api, gateways)
        refusals.install(node.api, node.network, gateways)
