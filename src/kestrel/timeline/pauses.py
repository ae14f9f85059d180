"""Where a log stood still. They expose a log that has gone back and used its positions again, which skips nothing.

Log time never falls. So an entry that was acknowledged before a pause ended can't lie at or after the pause's position.
"""

from msgspec import Struct

LEAST_MS = 1000
"""Twice an idle log's tick. No machine returns to a snapshot as quickly."""
MOST = 16
_WANTED_FOR_MS = 7 * 24 * 3_600_000


class Pause(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    position: int
    """Of the first entry after it."""
    time: int
    """That entry's log time."""
    length_ms: int


Pauses = tuple[Pause, ...]


def with_pause(pauses: Pauses, new: Pause) -> Pauses:
    """If there are too many, an old one goes, or else the shortest: a pause is longer than what was lost in it."""
    if len(pauses) >= MOST:
        least = min(pauses, key=lambda each: (each.time > new.time - _WANTED_FOR_MS, each.length_ms))
        pauses = tuple(each for each in pauses if each is not least)
    return *pauses, new


def run_of(pauses: Pauses) -> int:
    """A short name for the entries since the last pause. It is never 0."""
    return 1 + pauses[-1].time % 0xFFFF if pauses else 1
