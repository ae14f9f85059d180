"""The named histories of a log. They expose a log that has gone back and used its positions again.

A log can go back only across a change of leader or a standstill. After either, its leader logs a random name before
it writes any event, and each acknowledgement carries that name. So a name and a position stand for the same events
wherever they occur. See `docs/marks.md`.
"""

from bisect import bisect_left
from collections.abc import Sequence
from operator import attrgetter

from msgspec import Struct

NAMES = range(2**16, 2**32)
"""Lower numbers are the runs between `pauses`, which name a log's entries until its first history."""
MOST = 8192
"""For each log. Events of a history that has been forgotten are taken to be lost."""


class History(Struct, frozen=True, array_like=True, gc=False, forbid_unknown_fields=True):
    name: int
    after: int
    through: int
    """Its entries of events end in the positions (after, through]. Other entries don't extend it."""
    time: int
    """The log time at which it began."""
    forfeits: int = 0
    """How many of its partition's `Forfeit`s came before it."""

    def ending_at(self, position: int) -> "History":
        return History(self.name, self.after, position, self.time, self.forfeits)


def begin(histories: list[History], name: int, position: int, time: int, forfeits: int) -> None:
    after = histories[-1].through if histories else position
    go_on(histories, [History(name, after, after, time, forfeits)])


def go_on(histories: list[History], later: Sequence[History]) -> None:
    """The later ones take the place of whatever was known of their positions."""
    if later:
        cut(histories, later[0].after)
        histories += later
        del histories[:-MOST]


def cut(histories: list[History], end: int) -> None:
    """Forgets the positions after `end`."""
    while histories and histories[-1].after >= end:
        histories.pop()
    if histories and histories[-1].through > end:
        histories[-1] = histories[-1].ending_at(end)


def in_stretch(histories: Sequence[History], after: int, through: int) -> tuple[History, ...]:
    """For `go_on` at a stripe's home: those with events in (after, through], or else the last one before."""
    end = bisect_left(histories, through, key=attrgetter("after"))
    start = bisect_left(histories, after + 1, key=attrgetter("through"))
    return tuple(each.ending_at(min(each.through, through)) for each in histories[max(0, min(start, end - 1)) : end])


def at(histories: Sequence[History], position: int) -> History | None:
    index = bisect_left(histories, position, key=attrgetter("through"))
    return histories[index] if index < len(histories) and histories[index].after < position else None


class Forfeit(Struct, frozen=True, forbid_unknown_fields=True):
    """Acknowledged events that have no counts, because an archive was given up."""

    archive: str
    are_held: bool
    """They waited for the archive. Otherwise they were in it."""
    own: tuple[int, int]
    """They lie in these positions [first, last] of the home."""
    stripes: dict[int, tuple[int, int]]
    """The same for each stripe that may have acknowledged some."""
    since: int = 0
    """None was acknowledged before this log time."""
    is_inherited: bool = False
    """It is from before level 8, and loses no mark. An upgrade must not have senders resend weeks of events."""
