"""What a partition's file replicator says about missing copies of files."""

from msgspec import Struct

from kestrel.topics import topic


@topic(0x208D3E9F)
class TakeCensus(Struct, frozen=True):
    """Answered by a partition's leader with a `Shortfall`, for which every holder has looked at its disk afresh."""

    partition: int
    within_s: float | None = None
    """As in `Reread`."""
