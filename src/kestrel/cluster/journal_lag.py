"""How `kestrel cluster wait` asks whether the bucket's journal is current."""

from msgspec import Struct

from kestrel import levels
from kestrel.topics import topic


@levels.since(8)
@topic(0x6E2B94D1)
class AskJournalLag(Struct, frozen=True):
    """Answered with what the partition's journal still lacks, in words, by a listing made after the first question."""

    partition: int
    waited_s: float
    """Since that question."""
