"""The calls that homes and stripes make to each other."""

from kestrel.net.parcels import Parcels
from kestrel.slowpath import remote_archiver, salvaging, striped_counting
from kestrel.stripes import ending, lending, resizing, warming
from kestrel.stripes.host import Host
from kestrel.stripes.loading import Divider
from kestrel.stripes.reporting import Reporter


def install(node: Host) -> None:
    parcels = Parcels(node.name, node.network)
    remote_archiver.install(node)
    striped_counting.install(node, parcels)
    lending.install(node, parcels)
    warming.install(node)
    resizing.install(node)
    ending.install(node)
    salvaging.install(node)
    Divider(node)
    Reporter(node)
