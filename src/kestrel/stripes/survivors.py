"""The stripes that outlive records of their home, once an operator has accepted the loss of those.

They may have followed barriers and steps that the home has forgotten. So each is broken: it takes no more events, what
it still holds is archived, and it is replaced. See `journal/bug-391-home-goes-back-before-a-resize.md`.
"""

from kestrel.cluster.layouts import Layout
from kestrel.partition.partition import Partition
from kestrel.timeline.stripes import Stripe


def is_survivor(home: Partition, stripe: Stripe) -> bool:
    return stripe.planned < home.lost_until


def is_unsound(home: Partition, stripe: Stripe) -> bool:
    """It is broken, or the next round will say so."""
    return stripe.broken or is_survivor(home, stripe)


def forgotten(home: Partition, published: Layout) -> tuple[int, ...]:
    """The oldest of the published layout's sets of stripes that the home may have opened in its lost records."""
    if published.version >= home.lost_until:
        return ()
    spread = home.timeline.spread
    opened = {stripe.number for stripe in (*(seat.stripe for seat in spread.seats()), *spread.ended)}
    return next((each for each in published.sets if each and each[0] not in opened), ())


def are_accounted_for(home: Partition, published: Layout) -> bool:
    """Until then the layout must stay. It is all that names the forgotten stripes, and has their logs placed."""
    return not (home.has_unheard_survivors or forgotten(home, published))
