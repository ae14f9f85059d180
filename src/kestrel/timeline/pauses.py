"""Where a log stood still before its first named history. Only they can judge the marks of level 7.

Log time never falls. So an entry that was acknowledged before a pause ended can't lie at or after the pause's position.
The entries between two pauses are a *run*, named after the first one's time. Another history's runs have other names.
"""

from msgspec import Struct

LEAST_MS = 1000
"""Twice an idle log's tick. No machine returns to a snapshot as quickly."""
MOST = 16
_WANTED_FOR_MS = 7 * 24 * 3_600_000


class Pause(Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    position: int
    """The position of the first entry after the pause."""
    time: int
    """That entry's log time."""
    length_ms: int
    run_from: int = 0
    run: int = 1
    """Where the run that it ends began, and its name. The pause before may have been forgotten."""


Pauses = tuple[Pause, ...]


def with_pause(pauses: Pauses, position: int, time: int, length_ms: int) -> Pauses:
    """If there are too many, an old one goes, or else the shortest: a pause is longer than what was lost in it."""
    new = Pause(position, time, length_ms, pauses[-1].position if pauses else 0, run_of(pauses))
    if len(pauses) >= MOST:
        least = min(pauses, key=lambda each: (each.time > new.time - _WANTED_FOR_MS, each.length_ms))
        pauses = tuple(each for each in pauses if each is not least)
    return *pauses, new


def run_of(pauses: Pauses) -> int:
    """A short name for the entries since the last pause. It is never 0."""
    return 1 + pauses[-1].time % 0xFFFF if pauses else 1


def contradiction(pauses: Pauses, position: int, time: int, run: int) -> int | None:
    """None if this log may have acknowledged the position by that time and in that run.

    Otherwise the position of the pause that shows that it hasn't, or 0 if its last run does.
    The run tells two histories apart while log time is held back, as it is after a long stop. 0 is no run.
    """
    for each in pauses:
        is_too_early = each.position <= position and time < each.time
        if is_too_early or (each.run_from <= position < each.position and run not in (0, each.run)):
            return each.position
    is_in_last_run = not pauses or pauses[-1].position <= position
    return 0 if is_in_last_run and run not in (0, run_of(pauses)) else None
