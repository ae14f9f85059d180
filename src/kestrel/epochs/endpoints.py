"""`/v1/epochs`: records an operator's orders, and gathers how far the leaders have got with them."""

from __future__ import annotations

import asyncio
from collections.abc import AsyncIterator, Callable, Iterable, Iterator
from functools import partial
from typing import Any

import msgspec
from msgspec.structs import replace

from kestrel import limits, times
from kestrel.archive.scan import END_OF_LOG
from kestrel.cluster.issued import author_of, sees_authors
from kestrel.counting.epoch import Exemption
from kestrel.epochs import (
    accepting,
    fields,
    holding,
    lists,
    notices,
    numbering,
    orders,
    previews,
    progress,
    summed_fields,
    views,
)
from kestrel.epochs.creating import create
from kestrel.epochs.describing import all_orders, describe, describe_each, describe_rules, find_order, rules_at
from kestrel.epochs.differences import PastChanges
from kestrel.epochs.host import Host
from kestrel.epochs.ordering import Activation, activate, in_force_among, require_no_lifting
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import AskExemptions, AskFiles
from kestrel.errors import Conflict, Expired
from kestrel.http.messages import JSON, Download, Request, Response, json_response
from kestrel.http.tokens import check_name
from kestrel.names import partition_of
from kestrel.settings import END_OF_TIME
from kestrel.slowpath.loss_api import require_archives

LISTED_VALUES = 10_000
"""The list of epochs spells out stored lists only for the one in force, and only up to this size."""
ACTION_BYTES = 64 * limits.KIB
PIECE_BYTES = 128 * limits.KIB
"""A long answer is rendered and sent this much at a time."""


def install(node: Host) -> None:
    for module in progress, lists, holding, accepting, notices, previews, views, fields, summed_fields, numbering:
        module.install(node)
    if node.api is None:
        return
    past = PastChanges(node)
    node.api.route("POST", "/v1/epochs", partial(create, node), body_bytes=limits.ORDER_BYTES)
    node.api.route("GET", "/v1/epochs", partial(_list, node, past, {}))
    node.api.route("GET", "/v1/epochs/{epoch}", partial(_show, node, past))
    node.api.route("GET", "/v1/epochs/{epoch}/exemptions", partial(_exemptions, node))
    node.api.route("POST", "/v1/epochs/{epoch}/activate", partial(_activate, node), body_bytes=ACTION_BYTES)
    node.api.route("POST", "/v1/epochs/{epoch}/accept", partial(_accept, node), body_bytes=ACTION_BYTES)
    for action, change in ("pause", _pause), ("resume", _resume), ("cancel", _cancel):
        path = f"/v1/epochs/{{epoch}}/{action}"
        node.api.route("POST", path, partial(_change, node, change), body_bytes=ACTION_BYTES)
    node.api.route("GET", "/v1/files", partial(_files, node))


async def _list(node: Host, past: PastChanges, spelled_out: dict[int, bytes], request: Request) -> Download:
    """`spelled_out` keeps the rules of the epoch in force, so that a poll reads none of its files."""
    everything = await all_orders(node.view, to_describe=True)
    in_force, rendered = in_force_among(everything).epoch, []
    async for each in describe_each(node, [order for order in everything if not order.expired], sees_authors(request)):
        if each["epoch"] == in_force.number and 0 < sum(one.values for one in in_force.lists.values()) <= LISTED_VALUES:
            rules = spelled_out.get(in_force.number) or b"".join(await lists.whole_rules(node, in_force))
            spelled_out.clear()
            if rules != lists.UNREADABLE:
                spelled_out[in_force.number] = rules
            each["rules"] = msgspec.Raw(rules)
        rendered.append(msgspec.json.encode(each | await past.describe(everything[each["epoch"] - 1])))
    return _download(_array("epochs", rendered))


async def _show(node: Host, past: PastChanges, request: Request) -> Response | Download:
    whole = request.flag("lists", True)
    order, _ = await find_order(node.view, request.params["epoch"])
    if order.expired:
        raise Expired(f"epoch {order.epoch.number} has expired, with all the minutes that it governed")
    described, epoch = await _described(node, request, order) | await past.describe(order), order.epoch
    if "at" in request.query or "advertiser" in request.query:
        partition = partition_of(
            check_name(request.required("advertiser"), "advertiser"), node.view.settings.partitions
        )
        epoch, until = await rules_at(node.view, order, partition, request.minute("at"))
        described |= describe_rules(order, epoch) | {"rules_until": until and times.format_minute(until)}
    if not (epoch.lists and whole):
        return json_response(described)
    del described["rules"]
    rules = await lists.whole_rules(node, epoch)
    return _download([msgspec.json.encode(described)[:-1], b',"rules":', *rules, b"}"])


async def _described(node: Host, request: Request, order: Order) -> dict[str, Any]:
    return (await describe(node, [order], sees_authors(request)))[0]


async def _exemptions(node: Host, request: Request) -> Download:
    order, _ = await find_order(node.view, request.params["epoch"])
    parts = await node.leaders.each(partial(AskExemptions, epoch=order.epoch.number), list[Exemption], bulk=True)
    found = (
        {
            "partition": partition,
            "rule": each.rule,
            "first": each.first,
            "last": each.last if each.last < END_OF_LOG else None,
            "from": times.format_minute(each.start),
            "to": times.format_minute(each.end) if each.end < END_OF_TIME else None,
        }
        for partition, part in enumerate(parts)
        for each in part
    )
    return _download(_array("exemptions", map(msgspec.json.encode, found)))


async def _accept(node: Host, request: Request) -> Response:
    order, revision = await find_order(node.view, request.params["epoch"])
    request.require_version(revision, f"epoch {order.epoch.number}")
    if not (order.activated or order.expired):
        raise Conflict(f"epoch {order.epoch.number} is not activated, so no invoice waits for it")
    await accepting.accept_everywhere(node, order)
    return json_response(await _described(node, request, order))


async def _change(node: Host, change: Callable[[Order], Order], request: Request) -> Response:
    while True:
        order, revision = await find_order(node.view, request.params["epoch"])
        is_done = order.cancelled or order.abandoned if change is _cancel else order.paused == (change is _pause)
        request.require_version(revision, f"epoch {order.epoch.number}", is_done)
        lost = await _lost_list(node, order) if change is _cancel else ""
        changed = replace(order, abandoned=True, problem=lost, format=4) if lost else change(order)
        key = orders.key_of(order.epoch.number)
        if (order.ended and changed == order) or await node.view.write(key, msgspec.json.encode(changed), revision):
            return json_response(await _described(node, request, changed))


async def _activate(node: Host, request: Request) -> Response:
    history_only = bool(request.body) and request.json(Activation).history_only
    by = await author_of(node.view, request)
    while True:
        _, turn = await node.view.read(orders.TURN)
        order, revision = await find_order(node.view, request.params["epoch"])
        if not order.activated:
            request.require_version(revision, f"epoch {order.epoch.number}")
            everything = await all_orders(node.view)
            order = replace(activate(order, everything, history_only), activated_by=by)
            require_no_lifting(order, in_force_among(everything).epoch)
            await holding.require_lists(node, order, everything)
            if order.replay_from is not None:
                await require_archives(node.leaders, order.replay_from)
                await progress.require_staged_minutes(node, order.epoch.number)
            order = await progress.with_open_minutes(node, order)
            if not await orders.store(node.view, order, revision, turn):
                continue
        return json_response(await _described(node, request, order))


async def _lost_list(node: Host, order: Order) -> str:
    """Why an activated replay can never finish, if that is for lack of a list."""
    if not order.activated or order.abandoned or order.replay_from is None:
        return ""
    if (await describe(node, [order]))[0]["state"] == "active":
        return ""
    try:
        await holding.require_lists(node, order, await all_orders(node.view))
    except Conflict:
        return "its replay was cancelled, since one of its block lists had expired or was lost"
    return ""


def _pause(order: Order) -> Order:
    if order.ended:
        raise Conflict(f"epoch {order.epoch.number} has ended, so there is nothing to pause")
    return replace(order, paused=True)


def _resume(order: Order) -> Order:
    return replace(order, paused=False)


def _cancel(order: Order) -> Order:
    if order.abandoned:
        return order
    if order.activated:
        raise Conflict(f"epoch {order.epoch.number} is activated and only rolls forward; undo it with a further epoch")
    return orders.cancelled(order)


async def _files(node: Host, request: Request) -> Download:
    parts = await node.leaders.each(AskFiles, memoryview, bulk=True)
    return _download(_array("files", filter(len, parts)))


def _array(name: str, items: Iterable[bytes | memoryview]) -> Iterator[bytes | memoryview]:
    """An object with one member, from the JSON of that array's items."""
    yield b'{"%s":[' % name.encode()
    for number, item in enumerate(items):
        yield from (b"," * bool(number), item)
    yield b"]}"


def _download(parts: Iterable[bytes | memoryview]) -> Download:
    """`parts` is consumed a piece at a time, and the loop runs in between."""

    async def pieces() -> AsyncIterator[bytes]:
        piece = bytearray()
        for part in parts:
            for at in range(0, len(part), PIECE_BYTES):
                piece += part[at : at + PIECE_BYTES]
                if len(piece) >= PIECE_BYTES:
                    yield bytes(piece)
                    piece.clear()
                    await asyncio.sleep(0)
        if piece:
            yield bytes(piece)

    return Download(pieces(), JSON)
