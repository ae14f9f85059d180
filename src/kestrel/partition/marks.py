"""Answers questions about senders' marks, and raises the alarm over a loss that no operator has ordered."""

from msgspec import Struct

from kestrel.cluster import holds
from kestrel.partition.claims import Claim, Loss, is_ordered, losses
from kestrel.partition.home import Home
from kestrel.partition.host import Host
from kestrel.timeline.pauses import run_of
from kestrel.timeline.stripes import is_stripe
from kestrel.timeline.timeline import Timeline
from kestrel.times import format_time
from kestrel.topics import topic


@topic(0x5A1C83E9)
class CheckClaims(Struct, frozen=True):
    """For the home's leader. Answered with the indexes of the claims whose events must be sent again."""

    partition: int
    claims: list[Claim]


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
    if loss.history:
        return f"log {claim.log} after history {loss.history}"
    return f"log {claim.log}" if is_stripe(claim.log) else f"log {claim.log} in run {run_of(timeline.pauses)}"


def _cause(claim: Claim) -> str:
    return (
        f"log {claim.log} has lost events that it acknowledged at {format_time(claim.time)}, as a sender's mark "
        "or a gateway proves, so its disks have gone back. Kestrel's own senders resend what they still hold; have the "
        "others do so"
    )
