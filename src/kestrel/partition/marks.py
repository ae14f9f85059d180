"""Whether a partition still has the entries that senders' marks name. A home answers for its stripes too."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct

from kestrel import levels
from kestrel.cluster import holds
from kestrel.log.candidate import LEAST_SKIP
from kestrel.partition.host import Host
from kestrel.partition.partition import Partition
from kestrel.timeline.pauses import Pauses
from kestrel.timeline.stripes import Stripe, home_of, is_stripe
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_time
from kestrel.topics import topic


class Claim(Struct, frozen=True, array_like=True, gc=False):
    """A sender was told that this log held its events up to the position, by that log time."""

    log: int
    position: int
    time: int
    is_proof: bool = False
    """This very cluster signed the mark, at level 7. Only such a mark may raise an alarm."""


@levels.since(7)
@topic(0x5A1C83E9)
class CheckClaims(Struct, frozen=True):
    """For the home's leader. Answered with the indexes of the claims whose events must be sent again."""

    partition: int
    claims: list[Claim]


class Loss(NamedTuple):
    after: int
    """The log lacks what came after this position. 0 if that is not known."""
    stripe: Stripe | None = None
    is_certain: bool = True
    """Otherwise the partition has lost some entries, but perhaps not the claim's own. That raises no alarm."""


def losses(timeline: Timeline, claims: Iterable[Claim]) -> list[Loss | None]:
    """Pure. The timeline must hold all that anyone has been told."""
    spread = timeline.spread
    stripes: dict[int, list[Stripe]] = {}
    for each in *spread.ended, *(seat.stripe for seat in spread.seats()):
        stripes.setdefault(each.number, []).append(each)
    seated = {id(seat.stripe) for seat in spread.seats()}

    def loss_of(claim: Claim) -> Loss | None:
        if not is_stripe(claim.log):
            # A range that is shorter than any skip may only end readers' cursors, after a loss in a stripe.
            skips = [(after, before) for after, before in timeline.lost if before - after >= LEAST_SKIP // 2]
            doubt = Loss(0, is_certain=False) if timeline.has_lost(claim.position) else None
            return _loss_in(claim, skips, timeline.pauses, timeline.position) or doubt
        stripe = next((each for each in reversed(stripes.get(claim.log, ())) if each.planned < claim.position), None)
        if stripe is None:
            return Loss(0)
        end = stripe.gathered if id(stripe) in seated else stripe.archived
        if loss := _loss_in(claim, stripe.lost, stripe.pauses, end):
            return loss._replace(stripe=stripe)
        earlier = [after for after, _ in stripe.lost if stripe.broken and after < claim.position]
        return Loss(earlier[0], stripe, is_certain=False) if earlier else None

    return list(map(loss_of, claims))


def _loss_in(claim: Claim, lost: Iterable[tuple[int, int]], pauses: Pauses, end: int) -> Loss | None:
    for after, before in lost:
        if after < claim.position < before:
            return Loss(after)
    for pause in pauses:
        if pause.position <= claim.position and claim.time < pause.time:
            return Loss(pause.position - 1)
    return Loss(0) if claim.position > end else None


def is_ordered(claim: Claim, loss: Loss, lost_until: Callable[[int], int]) -> bool:
    """Whether an operator has accepted this loss. `lost_until` gives a log's `Loss.accepted_resume`."""
    if claim.position <= lost_until(claim.log):
        return True
    if not is_stripe(claim.log):
        return False
    in_home = lost_until(home_of(claim.log))
    return bool(in_home) if loss.stripe is None else loss.stripe.is_trusted or loss.stripe.planned < in_home


async def check(node: Host, request: CheckClaims) -> list[int]:
    partition = node.leading(request.partition)
    await partition.confirm()
    found = list(zip(request.claims, losses(partition.timeline, request.claims), strict=True))
    proofs = {
        f"log {claim.log} after {loss.after}" if loss.after else f"log {claim.log}": claim
        for claim, loss in found
        if loss and loss.is_certain and claim.is_proof and not is_ordered(claim, loss, _orders_of(node, partition))
    }
    for key, claim in proofs.items():  # First, since a sender forgets a mark once it has sent the events again.
        await holds.place(node.view, partition.number, key, _cause(claim))
    return [index for index, (_, loss) in enumerate(found) if loss]


def _orders_of(node: Host, home: Partition) -> Callable[[int], int]:
    def lost_until(log: int) -> int:
        route = home.replica.route if log == home.number else node.view.routes.get(log)
        return route.loss.accepted_resume if route and route.loss else 0

    return lost_until


def _cause(claim: Claim) -> str:
    return (
        f"log {claim.log} has lost events that it acknowledged at {format_time(claim.time)}, as a sender's mark "
        "proves, so its disks have gone back. Kestrel's own senders resend what they still hold; have the others do so"
    )
