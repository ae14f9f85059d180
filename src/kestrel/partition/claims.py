"""The one judge of whether a partition still has what it acknowledged. Marks, receipts and gateways all ask it."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Sequence
from operator import attrgetter
from typing import NamedTuple

from msgspec import Struct

from kestrel.log.candidate import LEAST_SKIP
from kestrel.timeline import histories
from kestrel.timeline.histories import History
from kestrel.timeline.pauses import Pauses, contradiction
from kestrel.timeline.stripes import Stripe, home_of, is_stripe
from kestrel.timeline.timeline import Timeline


class Claim(Struct, frozen=True, array_like=True, gc=False):
    """Someone was told that this log held its events up to the position, by that log time."""

    log: int
    position: int
    time: int
    run: int = 0
    """The name of the history, or of the run between pauses. 0 if it was told neither."""
    is_proof: bool = False
    """This very cluster said so, at level 7 or later. Only such a claim may raise an alarm."""


class Loss(NamedTuple):
    after: int
    """The log lacks what came after this position. 0 if that is not known."""
    stripe: Stripe | None = None
    is_certain: bool = True
    """Otherwise the partition has lost some entries, but perhaps not the claim's own. That raises no alarm."""
    history: int = 0
    """The name of the last one before the loss, if only the names show it."""


def losses(timeline: Timeline, claims: Iterable[Claim], first: int = 0) -> list[Loss | None]:
    """Pure. A home answers for its stripes too, and its timeline must hold all that anyone has been told.

    A mark vouches for all of a log's earlier events. A receipt stands only for those from its `first` position on.
    """
    spread = timeline.spread
    stripes: dict[int, list[Stripe]] = {}
    for each in *spread.ended, *(seat.stripe for seat in spread.seats()):
        stripes.setdefault(each.number, []).append(each)
    seated, skips = {id(seat.stripe) for seat in spread.seats()}, _skips_among(timeline.lost)
    # A copy of the archive may have turned up. And `Absence.held` tells exactly which receipts wait for it.
    forfeits = [
        (index, each)
        for index, each in enumerate(timeline.forfeits)
        if each.archive in timeline.absent and not (each.is_inherited or (first and each.are_held))
    ]

    def loss_of(claim: Claim) -> Loss | None:
        if not is_stripe(claim.log):
            doubt = Loss(0, is_certain=False) if timeline.has_lost(claim.position) else None
            loss = _loss_in(claim, skips, timeline.histories, timeline.pauses, timeline.position)
            return loss or doubt or forfeit_of(claim, timeline.histories)
        stripe = next((each for each in reversed(stripes.get(claim.log, ())) if each.planned < claim.position), None)
        if stripe is None:
            return Loss(0)
        end, named = stripe.gathered if id(stripe) in seated else stripe.archived, spread.histories.get(claim.log, ())
        if loss := _loss_in(claim, stripe.lost, named, stripe.pauses, end):
            return loss._replace(stripe=stripe)
        earlier = [after for after, _ in stripe.lost if stripe.broken and after < claim.position]
        return Loss(earlier[0], stripe, is_certain=False) if earlier else forfeit_of(claim, named)

    def forfeit_of(claim: Claim, named: Sequence[History]) -> Loss | None:
        """Events that are sent again after a forfeit get a later history, which it doesn't concern."""
        for index, each in forfeits:
            span = each.stripes.get(claim.log) if is_stripe(claim.log) else each.own
            if span and span[0] <= claim.position and first <= span[1] and each.since <= claim.time:
                history = histories.at(named, claim.position)
                if history is None or history.forfeits <= index:
                    return Loss(0, is_certain=False)
        return None

    return list(map(loss_of, claims))


def _skips_among(lost: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Other ranges only end readers' cursors, after a loss in a stripe. Those are short, unless they hold a skip."""
    skips: list[tuple[int, int]] = []
    for after, before in lost:
        if before - after >= LEAST_SKIP // 2 and not (skips and after < skips[-1][1]):
            skips.append((after, before))
    return skips


def _loss_in(
    claim: Claim, lost: Iterable[tuple[int, int]], named: Sequence[History], pauses: Pauses, end: int
) -> Loss | None:
    for after, before in lost:
        if after < claim.position < before:
            return Loss(after)
    if claim.run in histories.NAMES or (named and claim.position > named[0].after):
        if (history := histories.at(named, claim.position)) is None or history.name != claim.run:
            return _loss_of_history(claim, named)
    elif (at := contradiction(pauses, claim.position, claim.time, claim.run)) is not None:
        return Loss(max(0, at - 1))
    return Loss(0) if claim.position > end else None


def _loss_of_history(claim: Claim, named: Sequence[History]) -> Loss:
    if len(named) == histories.MOST and claim.position <= named[0].after:
        return Loss(0, is_certain=False)
    before = bisect_right(named, claim.time, key=attrgetter("time"))
    return Loss(0, history=named[before - 1].name if before else 1)


def is_ordered(claim: Claim, loss: Loss, lost_until: Callable[[int], int]) -> bool:
    """Whether an operator has accepted this loss. `lost_until` gives a log's `Loss.accepted_resume`."""
    if claim.position <= lost_until(claim.log):
        return True
    if not is_stripe(claim.log):
        return False
    in_home = lost_until(home_of(claim.log))
    return bool(in_home) if loss.stripe is None else loss.stripe.is_trusted or loss.stripe.planned < in_home
