"""The stripes that outlive records of their home, once an operator has accepted the loss of those.

They may have followed barriers and steps that the home has forgotten. So each is broken: it takes no more events, what
it still holds is archived, and it is replaced. See `journal/bugs/bug-391-home-goes-back-before-a-resize.md`.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from msgspec.structs import replace

from kestrel.cluster import layouts
from kestrel.cluster.layouts import Layout
from kestrel.errors import Unavailable
from kestrel.timeline.stripes import Stripe, stripe_number

if TYPE_CHECKING:
    from kestrel.partition.home import Home


def is_unsound(home: Home, stripe: Stripe) -> bool:
    """It is broken, or the next round will say so."""
    return stripe.broken or home.is_survivor(stripe)


def forgotten(home: Home, published: Layout) -> tuple[int, ...]:
    """The oldest of the published layout's sets of stripes that the home may have opened in its lost records."""
    if published.version >= home.lost_until:
        return ()
    spread = home.timeline.spread
    planned, last = spread.resize.stripes if spread.resize else (), stripe_number(home.number, spread.serials)
    if not (published.draining or home.node.view.routes.keys() & published.planned):  # They were never placed.
        published = replace(published, planned=())
    return next((each for each in published.sets if each and (each == planned or each[0] > last)), ())


def are_accounted_for(home: Home, published: Layout) -> bool:
    """Until then the layout must stay. It is all that names the forgotten stripes, and has their logs placed."""
    return not (home.has_unchecked_stripes_from_before_loss or forgotten(home, published))


def check_recalled(home: Home) -> None:
    """Raises until a round has heard them all. Until then, `as_of` may pass over events that they have saved."""
    if not home.lost_until:
        return
    published = layouts.read(home.node.view.documents, home.number)
    # A later layout shows that the leader has heard them, and says nothing of a replica that has yet to reach it.
    if home.timeline.position < published.version or not are_accounted_for(home, published):
        raise Unavailable(f"partition {home.number} has lost records, and has yet to hear from all its stripes")
