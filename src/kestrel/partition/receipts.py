"""How far a receipt's events are counted. A home answers for its stripes too, since it outlives them."""

from kestrel.errors import Conflict
from kestrel.partition.claims import Claim, losses
from kestrel.partition.submit import Archived
from kestrel.timeline.absences import Absence
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline

_LOST = "this receipt's events may have been lost to a restore, or with their disks or archive; send them again"
_ANY_TIME = 2**62


def is_lost(timeline: Timeline, request: Archived) -> bool:
    """Also while a stripe's position has yet to be gathered."""
    first = request.first or request.position
    ends = {first, request.position}
    claims = [Claim(request.partition, end, request.time or _ANY_TIME, request.run) for end in ends]
    return any(losses(timeline, claims, first))


def archived(timeline: Timeline, request: Archived) -> int:
    """The archived position of the receipt's log, or 0 while some of its events are held."""
    if is_lost(timeline, request):
        raise Conflict(_LOST)
    first, last = request.first or request.position, request.position
    if is_stripe(request.partition):
        position, holding = _in_stripe(timeline, request.partition, first, last)
    else:
        position, holding = timeline.archived, timeline.holding(first, last)
    if lost := [each for each in holding if each.frozen]:
        raise Conflict(f"some of this receipt's events were never counted: {lost[0]}. Send them all again")
    return 0 if holding else position


def _in_stripe(timeline: Timeline, number: int, first: int, last: int) -> tuple[int, list[Absence]]:
    spread = timeline.spread
    known = reversed((*spread.ended, *(seat.stripe for seat in spread.seats())))
    stripe = next(each for each in known if each.number == number and each.planned < last)
    held = {end for end, (log, position) in spread.held.items() if log == number and first <= position <= last}
    return stripe.archived, [each for each in timeline.absent.values() if not held.isdisjoint(each.held)]
