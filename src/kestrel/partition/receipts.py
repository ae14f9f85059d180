"""How far a receipt's events are counted. A home answers for its stripes too, since it outlives them."""

from kestrel.errors import Conflict
from kestrel.partition.submit import Archived
from kestrel.timeline.absences import Absence
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline

_LOST = "this receipt's events were lost to a restore or with their disks; send them again"


def archived(timeline: Timeline, request: Archived) -> int:
    """The archived position of the receipt's log, or 0 while some of its events are held."""
    first, last = request.first or request.position, request.position
    if is_stripe(request.partition):
        position, holding = _in_stripe(timeline, request.partition, first, last)
    elif timeline.has_lost(last):
        raise Conflict(_LOST)
    else:
        position, holding = timeline.archived, timeline.holding(first, last)
    if lost := [each for each in holding if each.frozen]:
        raise Conflict(f"some of this receipt's events were never counted: {lost[0]}. Send them all again")
    return 0 if holding else position


def _in_stripe(timeline: Timeline, number: int, first: int, last: int) -> tuple[int, list[Absence]]:
    spread = timeline.spread
    known = [*(seat.stripe for seat in spread.seats()), *(each for each in spread.ended if last <= each.archived)]
    stripe = next((each for each in known if each.number == number and each.planned < first), None)
    if stripe is None or any(after < end < before for after, before in stripe.lost for end in (first, last)):
        raise Conflict(_LOST)
    held = {end for end, (log, position) in spread.held.items() if log == number and first <= position <= last}
    return stripe.archived, [each for each in timeline.absent.values() if not held.isdisjoint(each.held)]
