"""How far a follower has come in each partition, and that as opaque text."""

import base64
import zlib
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from kestrel.errors import Expired, Invalid
from kestrel.limits import MIB
from kestrel.settings import DAY_MINUTES, END_OF_TIME

FORMAT = 1
STEPS = {"minute": 1, "hour": 60, "day": DAY_MINUTES}

Minute = Annotated[int, Meta(ge=0, le=END_OF_TIME)]
Position = Annotated[int, Meta(ge=0, le=2**53)]


class CursorLost(Expired):
    title = "Cursor no longer valid"

    def __init__(self, why: str) -> None:
        super().__init__(f"{why}: discard the table, and start again with `from`")


class Mark(Struct, frozen=True, array_like=True):
    """A partition's state at one position of its log."""

    position: Position = 0
    exact_until: Minute = 0


class Slice(Struct, frozen=True, array_like=True):
    """Minutes whose windows are sent together, in the order of their advertisers."""

    start: Minute
    end: Minute
    whole: bool
    """Every window is sent, since they closed or were replayed. Otherwise only those with a new amendment are."""
    advertiser: str = ""
    minute: Minute = 0
    """The next window to send is this advertiser's at this minute, or the first after that."""


class Place(Struct, frozen=True, array_like=True):
    """All changes through `done` have been sent. A *pass* goes through the slices, to send those through `target`."""

    done: Mark = Mark()
    target: Mark = Mark()
    slice: Slice | None = None
    """None between passes."""
    seen: Position = 0
    """No window that was sent is newer. A pass reads the current counts, so this can lie beyond `target`."""
    seen_minute: Minute = 0
    """The log time then."""
    expired: tuple[tuple[Minute, Minute], ...] = ()
    """Ranges in which changes may have expired or been lost unsent. An answer takes them out, and names them."""


class Scope(Struct, frozen=True, array_like=True):
    """Which windows a follower wants."""

    start: Minute
    step: Annotated[int, Meta(ge=1, le=DAY_MINUTES)]

    def round_down(self, minute: int) -> int:
        return minute - minute % self.step

    def round_up(self, minute: int) -> int:
        return minute + -minute % self.step


class Cursor(Struct, array_like=True):
    format: int
    cluster: str
    scope: Scope
    places: list[Place]
    """By partition."""
    due: list[Annotated[int, Meta(ge=0)]]
    """The partitions that owe a pass in this round. Without rounds, a busy one could keep the others waiting."""
    rounds: int = 0
    """How many have begun since `more` was false."""

    def text(self) -> str:
        return base64.urlsafe_b64encode(zlib.compress(msgspec.msgpack.encode(self))).decode().rstrip("=")


def parse_cursor(text: str) -> Cursor:
    try:
        inflater = zlib.decompressobj()
        cursor = msgspec.msgpack.decode(inflater.decompress(base64.urlsafe_b64decode(text + "=="), MIB), type=Cursor)
        if inflater.eof and cursor.format == FORMAT and max(cursor.due, default=0) < len(cursor.places):
            return cursor
    except (ValueError, zlib.error, msgspec.DecodeError):
        pass
    raise Invalid(f"after {text[:64]!r} is not a cursor of /v1/changes; give the `cursor` of an answer's last line")
