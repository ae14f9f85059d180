"""A leader's part in listing the minutes that a restore or a loss has marked, and in ending those marks."""

from functools import partial

from msgspec import Struct

from kestrel import levels
from kestrel.backup.host import Host
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Range, inside
from kestrel.timeline.records import GapsClosed
from kestrel.topics import topic


@levels.since(8)
@topic(0x8E52B7C1)
class ReviewGaps(Struct, frozen=True):
    """Answered with the marked minutes that have not expired, as they were before this request."""

    partition: int
    closes: bool
    """The operator says that all lost events have been sent again."""


def install(node: Host) -> None:
    node.network.handle(ReviewGaps, partial(_review, node))


async def _review(node: Host, request: ReviewGaps) -> list[Range]:
    partition = node.leading(request.partition)
    await partition.confirm()
    marked = inside(partition.timeline.gaps, partition.timeline.counts_floor, END_OF_TIME)
    if request.closes and partition.timeline.gaps:
        await partition.propose(GapsClosed())
    return marked
