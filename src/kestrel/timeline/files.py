"""The immutable files that a partition's timeline refers to."""

from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from kestrel.counting.epoch import Schedule
from kestrel.counting.schedule import layer_ranges
from kestrel.counting.shares import Share

RUN_SUFFIX = ".run"
VIEWS_SUFFIX = ".views.block"
FULL_ROWS, FULL_BYTES = 32_000_000, 2**30
"""The most that compaction puts into one archive, unless its partition has very many."""

FileKind = Literal["archive", "index", "block", "books", "list", "emptied", "incoming"]


class FileRef(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    name: str
    """Unique for ever, and a relative path: `<partition>/<anything>`."""
    kind: FileKind
    """Raw records as Parquet; a look-up aid for the archive with the same stem; counts; invoices; a block list;
    the windows that a replay left without counts; not yet restored."""
    size: int
    checksum: bytes
    rows: int
    start: int
    end: int
    """Its rows lie in the minutes [start, end)."""
    first: int = 0
    last: int = 0
    """Archives and runs: its records lie in the positions [first, last]."""
    epoch: int = 0
    """Blocks: a row is visible while its minute is exact, and this is its `Epoch.layer`. Visible rows add up."""
    level: int = 0
    """How often its contents have been compacted."""
    version: int = 0
    """The position of the record that published it. Set by the timeline."""
    holders: tuple[str, ...] = ()
    """The nodes that have a synced copy."""
    bucket: str = ""
    """If set, the file is the verified object `<bucket>/<name>`, and no node holds it."""
    share: Share | None = None
    """Archives and runs: the share of the stripes that saved its records. None if the partition's own log did."""

    @property
    def stem(self) -> str:
        """An archive shares it with its index."""
        return self.name.rpartition(".")[0]

    @property
    def is_joined(self) -> bool:
        """Made of several full archives, or the index of such a one. It is too large to fetch for a few records."""
        return self.kind in ("archive", "index") and (self.rows > FULL_ROWS or self.size > FULL_BYTES)

    @property
    def has_only_views(self) -> bool:
        """Compaction gives views blocks of their own. They are far larger, so a day of them takes many files."""
        return self.name.endswith(VIEWS_SUFFIX)

    def overlaps(self, start: int, end: int) -> bool:
        return self.start < end and start < self.end


class RunRef(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    """A file of recent ids. The archive holds them too, so no node has to keep it."""

    file: FileRef
    since: int
    until: int
    """It holds the generations [since, until)."""


def visible(
    blocks: Sequence[FileRef], schedule: Schedule, start: int, end: int
) -> list[tuple[FileRef, tuple[int, int]]]:
    """Each block that may have visible rows in [start, end), once for each range of minutes in which it does."""
    return [
        (block, (low, high))
        for low, high, layer in layer_ranges(schedule, start, end)
        for block in blocks
        if block.epoch == layer and block.overlaps(low, high)
    ]
