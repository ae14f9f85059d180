"""`GET /v1/views`: the views that an advertiser can read, and in which minutes."""

from __future__ import annotations

from functools import partial

from msgspec import Struct

from kestrel.epochs.host import Host
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response
from kestrel.names import partition_of
from kestrel.serving.source import confirmed
from kestrel.serving.views import Stretch, stretches
from kestrel.settings import END_OF_TIME
from kestrel.times import format_minute
from kestrel.topics import topic


@topic(0x3B7E51C4)
class AskViews(Struct, frozen=True):
    partition: int


class Views(Struct, frozen=True):
    stretches: list[Stretch]


def install(node: Host) -> None:
    node.network.handle(AskViews, partial(_views, node, {}))
    if node.api is not None:
        node.api.route("GET", "/v1/views", partial(_get, node), Access.ADVERTISER)


async def _get(node: Host, request: Request) -> Response:
    partition = partition_of(request.advertiser, node.view.settings.partitions)
    found = (await node.leaders.call(partition, AskViews(partition), Views)).stretches
    return json_response({"views": [*map(_describe, found)]})


async def _views(node: Host, known: dict[int, tuple[object, Views]], request: AskViews) -> Views:
    """Every open page asks, and a schedule can have thousands of epochs. So the answer is kept until that changes."""
    timeline = (await confirmed(node, request.partition)).timeline
    since, epoch = timeline.schedule[-1]
    basis = since, epoch.number, timeline.switched, timeline.counts_floor, len(timeline.lost)
    if request.partition not in known or known[request.partition][0] != basis:
        known[request.partition] = basis, Views(stretches(timeline))
    return known[request.partition][1]


def _describe(stretch: Stretch) -> dict[str, object]:
    end = None if stretch.end == END_OF_TIME else format_minute(stretch.end)
    return {"name": stretch.view, "fields": stretch.fields, "from": format_minute(stretch.start), "to": end}
