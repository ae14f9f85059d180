"""The calls that homes and stripes make to each other."""

from kestrel.net.parcels import Parcels
from kestrel.slowpath import parts, salvaging
from kestrel.stripes import compacting, ending, lending, resizing, warming
from kestrel.stripes.host import Host
from kestrel.stripes.loading import Divider
from kestrel.stripes.reporting import Reporter


def install(node: Host) -> None:
    parcels = Parcels(node.name, node.network)
    parts.install(node, parcels)
    lending.install(node, parcels)
    warming.install(node)
    resizing.install(node)
    compacting.install(node)
    ending.install(node)
    salvaging.install(node)
    Divider(node)
    Reporter(node)
