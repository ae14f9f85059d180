"""A home's question to a stripe in each round, and the answer."""

from typing import Annotated

from msgspec import Struct

from kestrel import levels
from kestrel.limits import MIB
from kestrel.slowpath.failures import Failure
from kestrel.timeline.records import Released
from kestrel.timeline.stripes import Barrier, Stretch, Stripe
from kestrel.topics import topic

RulesVersion = tuple[int, int]
Hopeless = tuple[tuple[str, str], ...]
"""Custom rules that fail whatever the event, each with the node on which it does."""

STRETCH_BYTES = 64 * MIB
"""Each round has a fixed cost, so with short stretches a backlog would not shrink."""


@topic(0xE3A81C57)
class AskStretch(Struct, frozen=True):
    round: tuple[int, int]
    """The home's position when its leader began to serve, and the round's number since."""
    stripe: Stripe
    barrier: Barrier
    is_announced: bool
    """The home has yet to pass the barrier, so the stretch must not go beyond the stripe's copy."""
    time: int
    """The home's log time, or 0 if its settings are no longer the barrier's."""
    refolded: int
    rules_version: RulesVersion
    rules: bytes
    """May be empty if the stripe's last answer was under that version."""
    released: Released | None
    """None if the stripe has logged it."""
    most_bytes: int = STRETCH_BYTES
    """Of the stretch's events, unless its first entry has more."""
    hopeless: Hopeless = ()
    """What stripes have reported since the last round."""
    senders_until: int = 0
    """While the home doubts a long gap, it wants to know the times of arriving events, up to this one."""
    forfeits: Annotated[int, levels.Since(8)] = 0
    """How many the home has. The stripe begins a new history after each."""


class Report(Struct, frozen=True):
    stretch: Stretch
    is_complete: bool = False
    """It reaches every event that the stripe had saved when it was asked."""
    has_released: bool = False
    counts: bytes = b""
    pending: bytes | None = b""
    """The counts under the pending epoch. None if the stripe can't screen or count under it yet."""
    failure: Failure | None = None
    hopeless: Hopeless = ()
    senders_times: tuple[int, ...] = ()
    """Of the events that have arrived since the last report, whether saved or refused."""
