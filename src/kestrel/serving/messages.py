"""What a serving process asks a partition's replica, and gets back."""

from msgspec import Struct, field

from kestrel import limits
from kestrel.serving.render import Exact, Watermark
from kestrel.serving.source import Read
from kestrel.serving.where import Where
from kestrel.settings import END_OF_TIME
from kestrel.timeline.timeline import Timeline
from kestrel.topics import topic

Range = tuple[int, int]

REPLY_BYTES = 2 * limits.MIB
"""A reply takes no further subject past this, which bounds its memory and the time that the loop spends on it.
A subject that needs more than this by itself is large."""
LARGE_REPLY_BYTES = 8 * limits.MIB
"""The same for large windows."""
LARGE_BYTES = 256 * limits.KIB
"""A window over this size is sent only to a stream that asks for it, and is never held for polls."""
STREAMED_ROWS = 150_000
"""The most counts of a campaign in a minute that one reply must hold for a stream. They take the loop about 45 ms."""
STREAMED_BYTES = 192 * limits.MIB
TOO_LARGE = (
    f"a stream holds at most {STREAMED_BYTES >> 20} MiB, and {STREAMED_ROWS:,} campaigns in a minute or in the minutes "
    "that change together; use top, one campaign or a later from"
)


class Selection(Struct, frozen=True, array_like=True, gc=False):
    """Some of an advertiser's campaigns: one, or its top and the sum of the rest."""

    advertiser: str
    campaign: str | None = None
    top: tuple[str, ...] | None = None
    view: str = ""
    """If set, it reads that view's rows in place of campaigns, and `top` holds keys as JSON."""
    where: Where = ()


Subject = str | Selection
"""What a reader reads. A name stands for all of that advertiser's campaigns."""


def selection_of(subject: Subject) -> Selection:
    return Selection(subject) if isinstance(subject, str) else subject


class Interest(Struct, frozen=True, array_like=True, gc=False):
    """Asks for each of these subjects' provisional windows in [start, end) that has changed."""

    start: int
    end: int
    subjects: list[Subject]


class Gap(Struct, frozen=True, array_like=True, gc=False):
    """Asks for these windows, and for the subject's others from `start` on that have changed.

    A reader needs all its windows from one position, and without those would wait for ever if two keep changing.
    """

    subject: Subject
    minutes: list[int]
    start: int


@topic(0x606C4071)
class Fetch(Read, frozen=True, omit_defaults=True):
    """Reads the change feed. It is answered from memory."""

    since: int
    closed_until: int
    """What was closed at that position."""
    confirm: bool
    """The update must hold everything that anyone was told before this was sent."""
    watched: list[str] | None = None
    """The advertisers whose changes its sender must hear of. None stands for all."""
    watched_until: int = END_OF_TIME
    interests: list[Interest] = field(default_factory=list)
    gaps: list[Gap] = field(default_factory=list)
    large: list[Gap] = field(default_factory=list)
    """These may have large windows."""
    doubted: tuple[str, ...] = ()
    """Advertisers that the sender has not seen to exist. See `Update.unknown`."""

    @property
    def may_stand(self) -> bool:
        """It asks only for what has changed."""
        return not (self.confirm or self.gaps or self.large)


@topic(0x7DAF78FD)
class Fetches(Struct, frozen=True):
    """One round's, for the partitions that one node leads. Each is answered by a `Fetched` with its number."""

    fetches: dict[int, Fetch]
    on_tick: bool = False
    """Other busy processes are fetching at this moment too."""
    standing: tuple[tuple[int, int], ...] = ()
    """The numbers of those that the leader may go on answering for a while, each time from its last answer's position.
    Each comes with a key, and replaces the sender's earlier fetch with that key.
    One with `at_least` is for a standby."""
    takes_referrals: bool = False


class Update(Struct, frozen=True, array_like=True):
    watermark: Watermark
    outline: Timeline | None
    """What labels the windows, if more than its position and time has changed."""
    changed: dict[int, list[str]] | None
    """By minute, the watched advertisers whose provisional counts may have changed. None stands for everyone's."""
    amended: list[dict[str, tuple[Range, ...]]]
    doubtful: list[Range]
    """Exact minutes that may have been amended, or may differ from their last provisional counts, for anyone."""
    windows: list[tuple[int, list[Subject], list[bytes]]]
    """Provisional minutes, each with subjects and their campaigns as JSON."""
    large: list[Subject]
    """Those that are left out for the size of a window, or of those that they need together."""
    costs: list[tuple[Subject, int]]
    """How much room each of `Fetch.large` took, if its turn came."""
    refused: list[Subject]
    """Those that are too large even for a stream."""
    full: bool = False
    """Further windows were left out for lack of room."""
    by_replica: bool = False
    """It stands in for a leader, and can't say that it is current."""
    unknown: tuple[str, ...] = ()
    """Those of `Fetch.doubted` that have neither rates nor counts."""


@topic(0x982396E8)
class Fetched(Struct, frozen=True, array_like=True):
    number: int
    outcome: Update | str | None
    """Or why it is refused, or None if the node can't answer as the leader just now."""
    waited_s: float = 0.0
    """A standing fetch had been at the leader for at least this long when the snapshot was taken."""
    goes_on: bool = False
    """Another answer will follow under this number."""
    standby: str = ""
    """The next standing fetch should go there. See `referrals.py`."""


@topic(0xE18383FA)
class Load(Read, frozen=True):
    """Reads exact windows from blocks, at a position that is not before `since`."""

    since: int
    ranges: list[tuple[Subject, int, int]]
    streamed: bool


class Loaded(Struct, frozen=True):
    revised: int
    """The windows hold from this position until the one at which they were read."""
    ranges: list[list[Exact] | None]
    """None for those that are too large. A full reply leaves out the last ones, and the last minutes of a stream's."""
