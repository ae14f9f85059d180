"""How a gateway hands events to the leaders on one node."""

from collections.abc import Mapping
from enum import IntEnum
from typing import Annotated, Literal

from msgspec import Struct

from kestrel import levels
from kestrel.log.entry import Payload
from kestrel.net.session import Session
from kestrel.topics import topic

Positions = Mapping[tuple[int, int], tuple[int, int]]
"""What a receipt names: by log and run, where the first and the last entry with its events end."""

MOVED = "moved: the partition's impressions go to other logs now"
"""The reason that tells a gateway to ask for the partition's layout."""


class Outcome(IntEnum):
    SAVED = 0
    PENDING = 1
    TOO_NEW = 2
    """Rejected: more than `ahead` after log time."""
    TOO_OLD = 3
    """Rejected: older than `retention`, or below the floor."""
    REFUSED = 4
    """Not written; `Result.reason` says why."""
    LOST_ARCHIVE = 5
    """Rejected: late, and within the dedup window of an archive whose loss was accepted."""


class Part(Struct, array_like=True, gc=False):
    partition: int
    rows: Payload
    count: int
    min_time: int
    max_time: int
    size: int
    """The rows' `unpacked_size`."""
    ticket: int = 0
    """The gateway's number for this attempt. Its result repeats it."""
    waited_s: float = 0.0
    """In the gateway's queue for this partition."""
    series: int = 0
    """The gateway begins another whenever it has to send a part of this partition again."""


class Result(Struct, array_like=True, gc=False):
    status: Literal["done", "refused", "unconfirmed", "not_leader"]
    """Only "done" and "unconfirmed" may have written anything."""
    outcomes: bytes = b""
    """With "done": an `Outcome` for each event, or empty if all are saved."""
    position: int = 0
    """Pending events are saved once the partition has archived this position."""
    log_time: int = 0
    reason: str = ""
    kept_ms: int = 0
    """With `TOO_OLD`: how far back the partition reaches, which a change of retention alters."""
    run: int = 0
    """For marks and receipts: `Timeline.run` at the position."""


class Bounces:
    """Keeps a part from passing an earlier one that this node sent back, as when it takes the lead between the two."""

    def __init__(self) -> None:
        self._last: dict[tuple[str, int], tuple[Session, int]] = {}

    def note(self, session: Session, part: Part, result: Result) -> None:
        if result.status in ("not_leader", "unconfirmed"):
            self._last[session.peer, part.partition] = session, part.series

    def follows_one(self, session: Session, part: Part) -> bool:
        return self._last.get((session.peer, part.partition)) == (session, part.series)


@topic(0xE15322A5)
class Submit(Struct, array_like=True, gc=False):
    """All that a gateway has for one node in a turn."""

    parts: list[Part]
    linger_s: float = 0.0
    """The gateway's. Others that linger as long are sending at this moment too."""


@topic(0xEB6772C0)
class Submitted(Struct, array_like=True, gc=False):
    """The results that a node has ready for a gateway. A part never waits for another partition's."""

    replies: list[tuple[int, Result, int]]
    """Each with its part's ticket, and the gateway's credit in that partition."""
    held_s: float = 0.0
    """The longest that any of these parts was at the node."""
    wall_ms: int = 0


@topic(0xB5BC7D8C)
class Archived(Struct):
    """Asks a leader for `Timeline.archived`, on behalf of a receipt's position. For a stripe, ask its home."""

    partition: int
    position: int = 0
    first: int = 0
    """The position of its first entry, if its events lie in several."""
    run: Annotated[int, levels.Since(8)] = 0
    time: Annotated[int, levels.Since(8)] = 0
    """As in a `Claim`. 0 for a receipt from before the log's first named history."""
