"""The calls that homes and stripes make to each other."""

from kestrel.slowpath import parts
from kestrel.stripes import compacting, warming
from kestrel.stripes.host import Host
from kestrel.stripes.reporting import Reporter


def install(node: Host) -> None:
    parts.install(node)
    warming.install(node)
    compacting.install(node)
    Reporter(node)
