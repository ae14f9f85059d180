"""The advertisers' dashboard at `/`, and the operators' page at `/admin`. The pages themselves are in `static/`."""

from __future__ import annotations

from kestrel.dashboard import pages, refusals
from kestrel.dashboard.gateways import Gateways
from kestrel.dashboard.host import Host
from kestrel.dashboard.token_names import TokenNames


def install(node: Host) -> None:
    if node.api is not None:
        gateways = Gateways(node.view)
        pages.install(node.api, gateways)
        refusals.install(node.api, node.network, gateways, node.rejections, TokenNames(node.view))
