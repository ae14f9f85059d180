"""Reads a replica's whole log on request, since the scrub may take hours to reach its end."""

from collections.abc import Sequence

from kestrel.errors import Unavailable
from kestrel.files.rereading import Rereader, RereadLog
from kestrel.partition.host import Host
from kestrel.partition.scrub import Stretch, is_sound, stretches


def install(node: Host) -> None:
    async def verify(some: Sequence[Stretch]) -> None:
        for stretch in some:
            if not await is_sound(node, stretch):
                raise Unavailable("a part of it was damaged, or went while it was read")

    async def unread(request: RereadLog) -> int:
        if (partition := node.partitions.get(request.partition)) is None:
            raise Unavailable("it holds no replica")
        return await rereader.unread(request, lambda: [[each] for each in stretches(partition)])

    rereader = Rereader(verify)
    node.network.handle(RereadLog, unread)
