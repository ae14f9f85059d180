"""`GET /v1/epoch-notes`: why an advertiser's counts changed. Rules would help fraud, and a note may name others."""

from __future__ import annotations

from functools import partial

from msgspec import Struct

from kestrel.billing.usage import Usage
from kestrel.counting.figures import tallies_of
from kestrel.counting.spaces import CAMPAIGNS, Space, SpacePart
from kestrel.epochs import orders
from kestrel.epochs.describing import all_orders
from kestrel.epochs.host import Host
from kestrel.files.slices import in_slices
from kestrel.http.api import Access
from kestrel.http.messages import Request, Response, json_response
from kestrel.http.tokens import Kind, check_name
from kestrel.names import partition_of
from kestrel.serving.source import confirmed
from kestrel.timeline.records import Restatement
from kestrel.times import format_minute
from kestrel.topics import topic

SEARCHED_AT_ONCE = 16
"""Epochs, each of which may list all the advertisers of a partition."""


@topic(0x7CD030AB)
class AskChanged(Struct):
    partition: int
    advertiser: str
    campaign: str | None
    names: bool = False


class Changed(Struct):
    noticed: list[int]
    """The epochs that have a notice for the advertiser."""
    replays: dict[int, dict[str, object]]


def install(node: Host) -> None:
    node.network.handle(AskChanged, partial(_changed, node))
    if node.api is not None:
        node.api.route("GET", "/v1/epoch-notes", partial(_get, node), Access.ADVERTISER)


async def _get(node: Host, request: Request) -> Response:
    if request.token and request.token.kind == Kind.ADMIN and not request.query:
        activated = [order.epoch for order in (await all_orders(node.view))[1:] if order.activated]
        return json_response({"notes": {epoch.number: epoch.note for epoch in activated}})
    campaign = check_name(request.query["campaign"], "campaign") if "campaign" in request.query else None
    partition = partition_of(request.advertiser, node.view.settings.partitions)
    asked = AskChanged(partition, request.advertiser, campaign, request.flag("campaigns", False))
    changed = await node.leaders.call(partition, asked, Changed)
    known = [
        orders.known(node.view, number) async for some in in_slices(changed.noticed, orders.AT_ONCE) for number in some
    ]
    noticed = {order.epoch.number: order for order in known if order and order.notice}
    answer = {"notes": {number: order.notice for number, order in noticed.items()}, "replays": changed.replays}
    starts = {number: format_minute(at) for number, order in noticed.items() if (at := order.replay_from) is not None}
    return json_response(answer | ({"replayed_from": starts} if asked.names else {}))


async def _changed(node: Host, request: AskChanged) -> Changed:
    timeline, name = (await confirmed(node, request.partition)).timeline, request.advertiser
    replays = {
        number: describe(each, name, request.campaign) | (_changed_campaigns(each, name) if request.names else {})
        for number, each in timeline.restated.items()
        if name in each.counts
    }
    slices = in_slices([*timeline.changed.items()], SEARCHED_AT_ONCE)
    return Changed([number async for some in slices for number, advertisers in some if name in advertisers], replays)


def describe(restatement: Restatement, advertiser: str, campaign: str | None) -> dict[str, object]:
    span = {"from": format_minute(restatement.start), "to": format_minute(restatement.end)}
    types = restatement.types.get(advertiser, {})
    described = span | _before_and_after(restatement.counts[advertiser], types.get("", {}))
    if campaign is None:
        return described
    listed = restatement.campaigns.get(advertiser)
    if listed and campaign in listed:
        figures = _before_and_after(listed[campaign], types.get(campaign, {}))
        return described | {"campaign": {"changed": True, **figures}}
    return described | {
        "campaign": {"changed": None if listed is None or advertiser in restatement.abridged else False}
    }


def _changed_campaigns(restatement: Restatement, advertiser: str) -> dict[str, object]:
    listed = restatement.campaigns.get(advertiser)
    complete = listed is not None and advertiser not in restatement.abridged
    minutes = {
        campaign: [{"from": format_minute(start), "to": format_minute(end)} for start, end in ranges]
        for campaign, ranges in restatement.minutes.get(advertiser, {}).items()
    }
    changed = {"changed": sorted(listed or ()), "complete": complete}
    return {"campaigns": changed | {"minutes": minutes, "rough": restatement.rough}}


def _before_and_after(counts: tuple[int, ...], types: dict[str, tuple[int, ...]]) -> dict[str, object]:
    def billable(side: int) -> dict[str, object]:
        impressions, clicks = counts[2 * side : 2 * side + 2]
        rows = {CAMPAIGNS: {"": (impressions, clicks, 0, 0)}}
        for name, measures in types.items():
            kind, part = name.split("/")
            first, second, third, fourth = measures[4 * side : 4 * side + 4]
            rows[Space("", kind, SpacePart(part))] = {"": (first, second, third, fourth)}
        usage = Usage.of(tallies_of(rows)[""])
        return {"impressions": impressions, "clicks": clicks} | ({"types": usage.types} if usage.types else {})

    return {"before": billable(0), "after": billable(1)}
