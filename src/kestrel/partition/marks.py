"""Whether a partition still has the entries that senders' marks name. A home answers for its stripes too."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import Struct

from kestrel.cluster import holds
from kestrel.log.candidate import LEAST_SKIP
from kestrel.partition.home import Home
from kestrel.partition.host import Host
from kestrel.timeline.pauses import Pauses, contradiction, run_of
from kestrel.timeline.stripes import Stripe, home_of, is_stripe
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_time
from kestrel.topics import topic


class Claim(Struct, frozen=True, array_like=True, gc=False):
    """A sender was told that this log held its events up to the position, by that log time."""

    log: int
    position: int
    time: int
    run: int = 0
    is_proof: bool = False
    """This very cluster signed the mark, at level 7. Only such a mark may raise an alarm."""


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
    seated, skips = {id(seat.stripe) for seat in spread.seats()}, _skips_among(timeline.lost)

    def loss_of(claim: Claim) -> Loss | None:
        if not is_stripe(claim.log):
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


def _skips_among(lost: Iterable[tuple[int, int]]) -> list[tuple[int, int]]:
    """Other ranges only end readers' cursors, after a loss in a stripe. Those are short, unless they hold a skip."""
    skips: list[tuple[int, int]] = []
    for after, before in lost:
        if before - after >= LEAST_SKIP // 2 and not (skips and after < skips[-1][1]):
            skips.append((after, before))
    return skips


def _loss_in(claim: Claim, lost: Iterable[tuple[int, int]], pauses: Pauses, end: int) -> Loss | None:
    for after, before in lost:
        if after < claim.position < before:
            return Loss(after)
    if (at := contradiction(pauses, claim.position, claim.time, claim.run)) is not None:
        return Loss(max(0, at - 1))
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
        _name_of(loss, claim, partition.timeline): claim
        for claim, loss in found
        if loss and raises_alarm(partition, claim, loss)
    }
    for key, claim in proofs.items():  # First, since a sender forgets a mark once it has sent the events again.
        await holds.place(node.view, partition.number, key, _cause(claim))
    return [index for index, (_, loss) in enumerate(found) if loss]


def raises_alarm(home: Home, claim: Claim, loss: Loss) -> bool:
    def lost_until(log: int) -> int:
        route = home.replica.route if log == home.number else home.node.view.routes.get(log)
        return route.loss.accepted_resume if route and route.loss else 0

    return loss.is_certain and claim.is_proof and not is_ordered(claim, loss, lost_until)


def _name_of(loss: Loss, claim: Claim, timeline: Timeline) -> str:
    """The same for all marks of one loss, so that those which come after its release raise no new alarm."""
    if loss.after:
        return f"log {claim.log} after {loss.after}"
    return f"log {claim.log}" if is_stripe(claim.log) else f"log {claim.log} in run {run_of(timeline.pauses)}"


def _cause(claim: Claim) -> str:
    return (
        f"log {claim.log} has lost events that it acknowledged at {format_time(claim.time)}, as a sender's mark "
        "proves, so its disks have gone back. Kestrel's own senders resend what they still hold; have the others do so"
    )
