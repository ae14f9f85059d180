"""`POST /v1/confirm`: the operator's word that a restored cluster, or a held partition, has all that it should."""

from functools import partial
from itertools import chain

from msgspec import Struct
from msgspec.structs import replace

from kestrel import levels
from kestrel.backup.gaps import ReviewGaps
from kestrel.backup.host import Host
from kestrel.backup.lost_invoices import Lost, Withdraw
from kestrel.billing.register import Registered
from kestrel.cluster import holds
from kestrel.epochs.describing import all_orders, describe_each
from kestrel.errors import Conflict, Unavailable
from kestrel.http.messages import Forbidden, Request, Response, json_response
from kestrel.timeline.absences import Range, joined
from kestrel.times import format_minute

CALL_S = 90.0


def install(node: Host) -> None:
    if node.api is not None:
        node.api.route("POST", "/v1/confirm", partial(_confirm, node))


class Confirmation(Struct, frozen=True, forbid_unknown_fields=True):
    withdrawn: list[str] = []
    """The ids of lost invoices that their advertisers will not pay, or `all`."""
    complete: bool = False
    """All lost events have been sent again, so their minutes are no longer `incomplete`."""


async def _confirm(node: Host, request: Request) -> Response:
    order = request.json(Confirmation) if request.body else Confirmation()
    restore, revision = await node.restore_lock.read()
    if restore and restore.probation and (request.token is None or request.token.origin):
        raise Forbidden(
            "a restore is confirmed with a token that is made from the secret; use "
            f"`kestrel cluster admin-token SECRET_FILE --cluster {node.view.cluster.id}`"
        )
    if (restore and restore.probation) or await holds.read(node.view):
        await _require_orders_applied(node)
    lost = await _withdraw(node, order.withdrawn) | await _review_gaps(node, order.complete)
    if restore and restore.probation:
        await node.restore_lock.write(replace(restore, probation=None), revision)
    outcome = {"restore": bool(restore and restore.probation), "released": await holds.release(node.view)}
    return json_response(outcome | lost)


async def _withdraw(node: Host, ids: list[str]) -> dict[str, list[dict[str, str]]]:
    """Returns the invoices that it has withdrawn, and those that are still lost, if there are any."""
    if ids:
        levels.require(node.view.level, "withdrawing an invoice", 8)
    if node.view.level < 8 or node.closed:
        return {}
    found = await node.leaders.each(lambda each: Withdraw(each, ids, "all" in ids), Lost, CALL_S, bulk=True)
    lists = {
        "withdrawn": [_describe(invoice) for each in found for invoice in each.withdrawn],
        "lost": [_describe(invoice) for each in found for invoice in each.left],
    }
    return {name: invoices for name, invoices in lists.items() if invoices}


async def _review_gaps(node: Host, closes: bool) -> dict[str, list[dict[str, str]]]:
    """Returns the minutes that stay marked, or whose marks it has ended, if there are any."""
    if closes:
        levels.require(node.view.level, "ending the marks of lost minutes", 8)
    if node.view.level < 8 or node.closed:
        return {}
    found = await node.leaders.each(lambda each: ReviewGaps(each, closes), list[Range], CALL_S)
    minutes = [{"from": format_minute(start), "to": format_minute(end)} for start, end in joined(chain(*found))]
    return {"completed" if closes else "incomplete": minutes} if minutes else {}


def _describe(invoice: Registered) -> dict[str, str]:
    about = {"id": invoice.id, "advertiser": invoice.advertiser, "currency": invoice.currency, "total": invoice.total}
    return about | {"from": format_minute(invoice.start), "to": format_minute(invoice.end)}


async def _require_orders_applied(node: Host) -> None:
    """Otherwise the first invoices would count under the rules from before the loss.

    An order that had ended counts too, since a partition that has gone back must carry it out again. So does a paused
    one, since only its replay recounts the windows that closed under it before the loss.
    """
    _first, *orders = await all_orders(node.view, to_describe=True)
    due = [order for order in orders if order.activated and not order.expired]
    async for each in describe_each(node, due, authors=False, needs_answers=True):
        if each["state"] == "paused":
            raise Conflict(
                f"epoch {each['epoch']} is activated and paused, so windows that closed under it may be back under the "
                f"earlier rules; run `kestrel replay resume {each['epoch']}`, and confirm again"
            )
        if each["state"] not in ("active", "cancelled"):
            raise Unavailable(f"epoch {each['epoch']} is not yet active: {each['waiting'] or 'it is being replayed'}")
