"""The calls that homes and stripes make to each other."""

from kestrel.slowpath import parts
from kestrel.stripes import compacting, resizing, warming
from kestrel.stripes.host import Host
from kestrel.stripes.loading import Divider
from kestrel.stripes.reporting import Reporter


def install(node: Host) -> None:
    parts.install(node)
    warming.install(node)
    resizing.install(node)
    compacting.install(node)
    Divider(node)
    Reporter(node)
