"""Notes which acknowledged events an accepted loss has left without counts, so that their senders learn of it."""

from collections.abc import Iterator

from msgspec.structs import replace

from kestrel.settings import MINUTE_MS
from kestrel.timeline.absences import Absence, inside
from kestrel.timeline.histories import Forfeit
from kestrel.timeline.prefix import Prefix


def note_forfeits(timeline: Prefix, are_inherited: bool) -> None:
    """After any record. Giving up an archive or its block can add one, and so can archiving further held events."""
    for absence in timeline.absent.values():
        if absence.frozen:
            known = {(each.are_held, each.own) for each in timeline.forfeits if each.archive == absence.file.name}
            new = (each for each in _of(timeline, absence) if (each.are_held, each.own) not in known)
            timeline.forfeits += [replace(each, is_inherited=are_inherited) for each in new]


def _of(timeline: Prefix, absence: Absence) -> Iterator[Forfeit]:
    file, spread = absence.file, timeline.spread
    if absence.held:
        stripes: dict[int, tuple[int, int]] = {}
        for log, position in (spread.held[end] for end in absence.held if end in spread.held):
            first, last = stripes.get(log, (position, position))
            stripes[log] = min(first, position), max(last, position)
        yield Forfeit(file.name, True, (absence.held[0], absence.held[-1]), stripes)
    if absence.hides(file.start, file.end) or inside(timeline.erased, file.start, file.end):
        # The home no longer knows which of its stripes' positions went into the file, so only the time narrows those.
        earlier = (
            each for each in (*spread.ended, *(seat.stripe for seat in spread.seats())) if each.planned < file.last
        )
        stripes = {each.number: (0, each.archived) for each in earlier}
        since = file.start * MINUTE_MS - timeline.settings.ahead_ms
        yield Forfeit(file.name, False, (file.first, file.last), stripes, since)
