"""What a partition's stripes add to the windows that close."""

from collections.abc import Sequence

from kestrel.fastpath.striped_counts import merge
from kestrel.partition.home import Home
from kestrel.slowpath.host import Host
from kestrel.slowpath.parts import count_striped
from kestrel.slowpath.step import Step
from kestrel.storage.store import Unfetchable
from kestrel.timeline.files import FileRef


async def count_closing(node: Host, partition: Home, step: Step, written: Sequence[FileRef]) -> tuple[bytes, ...]:
    """Counts their archives. If one is absent, it takes the sum of the rounds, which counted the same events."""
    timeline, closing = partition.timeline, range(step.closed_until, step.close_until)
    try:
        return await count_striped(node, timeline, step.schedule, closing, step.through, written)
    except Unfetchable as error:
        spread, gathered = timeline.spread, partition.state.striped.current
        in_doubt = gathered.is_missing or not spread.current.is_whole
        in_doubt |= any(stripe.broken for stripe in spread.archiving.stripes)
        if in_doubt or any(name not in timeline.absent for name in error.names):
            raise
    pieces = await node.workers.run("recount", merge, gathered.whole(), closing.start)
    return tuple(piece.packed for piece in pieces)
