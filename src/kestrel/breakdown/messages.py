"""What a breakdown's gateway, the leaders and the workers tell each other."""

from msgspec import Struct

from kestrel import limits
from kestrel.counting.epoch import Epoch
from kestrel.serving.where import Where
from kestrel.settings import Settings
from kestrel.timeline.files import FileRef
from kestrel.topics import topic

FIELDS = ("advertiser", "campaign", "publisher", "server", "ip", "user", "user_agent")
"""Any other needs level 7."""


class Question(Struct, frozen=True):
    start: int
    end: int
    by: tuple[str, ...]
    top: int = 100
    advertiser: str | None = None
    campaign: str | None = None
    where: Where = ()
    """Its names are canonical. Those of `by` are as they were written."""
    edges: tuple[int, ...] = ()
    """Those of the windows, if it has a step."""
    counts_users: bool = False


class Pass(Struct, frozen=True):
    """One reading of the whole range."""

    buckets: bytes | None = None
    """Those of the sketch whose keys are wanted. None wants all keys."""
    most_bytes: int = limits.BREAKDOWN_FIRST_BYTES
    types_of: bytes | None = None
    """The rows that the answer lists. If it has these, the pass only finds `Found.types`."""
    cells_of: bytes | None = None
    """The same rows. If it has these, the pass finds rows and types whose keys are cells, or else `users`."""
    users: tuple[int, int] | None = None
    """The slices whose users are wanted."""


class Found(Struct, frozen=True):
    """What some records add up to. If the keys were too many, it has no rows: a first pass then has a sketch."""

    total: list[int]
    """The four counts of all the records, whichever keys were wanted."""
    rows: bytes | None
    sketch: bytes | None = None
    row_bytes: int = 0
    """The size of a row, on average, where there were too many."""
    types: bytes | None = None
    """Set if there are added or summed types. See `types.py`."""
    users: tuple[bytes, ...] = ()
    """The pairs of each slice. It may end before the wanted ones do. See `users.py`."""

    @property
    def size(self) -> int:
        return len(self.rows or b"") + len(self.sketch or b"")


class Snapshot(Struct, frozen=True):
    """What an answer says of one partition's part in it."""

    exact: bool
    as_of: int
    epochs: list[int]


@topic(0x5697EA0E)
class Task(Struct, frozen=True):
    """The records of some minutes, up to a position. It has the same answer whenever and wherever it runs."""

    question: Question
    wanted: Pass
    settings: Settings
    schedule: list[tuple[int, Epoch]]
    through: int
    files: list[FileRef] = []
    client: str = ""
    """Tasks of different clients take turns."""
