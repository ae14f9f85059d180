"""A leader's part: moves a follower's place on by one page."""

from msgspec import Struct
from msgspec.structs import replace

from kestrel.changes import plan
from kestrel.changes.cursor import Place, Scope
from kestrel.changes.lines import write_page
from kestrel.serving import source
from kestrel.serving.files import read_files, with_new_snapshots
from kestrel.serving.host import Host
from kestrel.topics import topic


@topic(0xBE421D43)
class ReadChanges(Struct, frozen=True):
    partition: int
    scope: Scope
    place: Place
    plan_only: bool = False
    """Checks the place and finds its next slice, without reading a file."""


class Changes(Struct, frozen=True):
    lines: bytes
    place: Place


async def read_changes(node: Host, request: ReadChanges) -> Changes:
    source.check_open(node)
    partition, scope = await source.confirmed(node, request.partition), request.scope
    if request.plan_only:
        return Changes(b"", plan.resume(partition.timeline, scope, request.place))

    async def attempt() -> Changes:
        timeline = partition.timeline
        place = plan.resume(timeline, scope, request.place)
        if (part := place.slice) is None:
            return Changes(b"", place)
        timeline.check_counted(part.start, part.end)
        reading = plan.reading_of(timeline, scope, place, part)
        lines, rest = await read_files(node, partition, "scan", reading.files, write_page, reading)
        following = replace(place, slice=rest) if rest else plan.next_slice(partition.timeline, scope, place, part.end)
        return Changes(lines, following)

    async with node.workers.turn("scan", ""):
        return await with_new_snapshots(attempt)
