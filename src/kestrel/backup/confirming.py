"""`POST /v1/confirm`: the operator's word that a restored cluster, or a held partition, has all that it should."""

from functools import partial

from msgspec.structs import replace

from kestrel.backup.host import Host
from kestrel.cluster import holds
from kestrel.epochs.describing import all_orders, describe_each
from kestrel.errors import Unavailable
from kestrel.http.messages import Forbidden, Request, Response, json_response


def install(node: Host) -> None:
    if node.api is not None:
        node.api.route("POST", "/v1/confirm", partial(_confirm, node))


async def _confirm(node: Host, request: Request) -> Response:
    restore, revision = await node.restore_lock.read()
    if restore and restore.probation:
        if request.token is None or request.token.origin:
            raise Forbidden(
                "a restore is confirmed with a token that is made from the secret; use "
                f"`kestrel cluster admin-token SECRET_FILE --cluster {node.view.cluster.id}`"
            )
        await _require_orders_applied(node)
        await node.restore_lock.write(replace(restore, probation=None), revision)
    elif await holds.read(node.view):
        await _require_orders_applied(node)
    return json_response({"restore": bool(restore and restore.probation), "released": await holds.release(node.view)})


async def _require_orders_applied(node: Host) -> None:
    """Otherwise the first invoices would count under the rules from before the loss.

    An order that had ended counts too, since a partition that has gone back must carry it out again.
    """
    _first, *orders = await all_orders(node.view, to_describe=True)
    due = [order for order in orders if order.activated and not order.expired]
    async for each in describe_each(node, due, authors=False, needs_answers=True):
        if each["state"] not in ("active", "cancelled", "paused"):
            raise Unavailable(f"epoch {each['epoch']} is not yet active: {each['waiting'] or 'it is being replayed'}")
