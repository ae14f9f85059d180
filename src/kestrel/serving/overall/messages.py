"""What a gateway asks each partition for the counts of the whole network."""

from msgspec import Struct, msgpack
from msgspec.structs import replace

from kestrel.serving.render import Tally, Watermark
from kestrel.serving.source import Read
from kestrel.topics import topic
from kestrel.workers.fair import PROMPT, Haste

Names = tuple[str, ...]
"""The listed advertisers of one partition, in order."""


@topic(0x6A27C3D8)
class RankAdvertisers(Read, frozen=True):
    """Asks for those with the most events. It is answered as a breakdown by advertiser is."""

    start: int
    """It may be `LAST_HOUR`."""
    end: int
    count: int
    clips: bool = False
    """Expired minutes are left out, and are no error."""


class Ranked(Struct, frozen=True):
    events: dict[str, int]


@topic(0xB83E5F41)
class ReadTotals(Read, frozen=True):
    edges: list[int]
    rollup: bool
    names: Names
    haste: Haste = PROMPT


@topic(0x2D94E6B7)
class FollowTotals(Read, frozen=True):
    """Asks for the minutes from `start` on that have changed since a position."""

    start: int
    """It may be `LAST_HOUR`. The replica leaves out minutes that have expired, or that a stream can't hold."""
    names: Names
    since: int
    closed_until: int
    """What was closed at that position."""
    whole: bool
    """It asks for the unchanged minutes too."""
    confirm: bool
    """The reply must hold everything that anyone was told before this was sent."""


class Share(Struct, frozen=True, array_like=True, gc=False):
    """One partition's part of a window."""

    start: int
    exact: bool
    closed: bool
    version: int
    epochs: tuple[int, ...]
    incomplete: bool = False
    advertisers: bytes = b""
    """The members of a JSON object."""
    other: Tally = Tally()


_decode_shares = msgpack.Decoder(list[Share]).decode


class Totals(Struct, frozen=True):
    watermark: Watermark
    packed: bytes
    """A list of `Share`, as MessagePack. So a worker's result passes the replica's loop undecoded."""
    start: int
    closed_until: int
    epoch: int
    """The epoch under which new windows are counted."""
    is_current: bool
    """A leader has confirmed that it is."""
    waited_s: float
    """Before the snapshot was taken."""
    loop_s: float
    """What it cost the replica's loop, in CPU time. A pause of the machine must not make the stream rest."""

    def windows(self) -> list[Share]:
        return _decode_shares(self.packed)

    def dated_by(self, leaders: Watermark) -> "Totals":
        """As `Counts.dated_by`."""
        return replace(self, watermark=replace(self.watermark, age_ms=leaders.age_ms), is_current=True, waited_s=0.0)
