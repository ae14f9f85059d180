"""`POST /v1/spread`: an operator chooses the number of a partition's logs, or leaves that to its load again."""

import contextlib
from functools import partial
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from kestrel.cluster.layouts import WISHES, CheckSpreading, Wish
from kestrel.control.host import Host
from kestrel.counting.decode import partition_of
from kestrel.errors import Unavailable
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import check_name
from kestrel.timeline.stripes import MOST_STRIPES


class SpreadOrder(Struct, forbid_unknown_fields=True):
    advertiser: str
    over: Annotated[int, Meta(ge=1, le=MOST_STRIPES)] | Literal["auto"]


def install(node: Host) -> None:
    if node.api:
        node.api.route("POST", "/v1/spread", partial(_spread, node))


async def _spread(node: Host, request: Request) -> Response:
    order, view = request.json(SpreadOrder), node.view
    partition = partition_of(check_name(order.advertiser, "advertiser"), view.settings.partitions)
    if order.over == "auto":
        wish = Wish(len(view.layout(partition).stripes))
    else:
        wish = Wish(order.over if order.over > 1 else 0, by_operator=True)
    if wish.by_operator and wish.stripes:
        with contextlib.suppress(Unavailable):  # The order then stands, and status shows what holds it up.
            await node.leaders.call(partition, CheckSpreading(partition), bool)
    key = f"{WISHES}{partition}"
    while not await view.write(key, msgspec.json.encode(wish), (await view.read(key))[1]):
        pass
    return json_response({"partition": partition}, 202)
