"""`POST /v1/epochs`: checks an order against the cluster's state, stores its lists, and then stores the order."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from kestrel import times
from kestrel.cluster import changes
from kestrel.cluster.issued import author_of
from kestrel.counting.definition import check
from kestrel.counting.epoch import Epoch, summed_field
from kestrel.counting.lists import without_lists
from kestrel.counting.types import all_types
from kestrel.epochs import lists, orders, repeats, undo
from kestrel.epochs.describing import all_orders, describe
from kestrel.epochs.editing import Edited
from kestrel.epochs.holding import require_lists
from kestrel.epochs.host import Host
from kestrel.epochs.measures import check_measures
from kestrel.epochs.numbering import require_unused
from kestrel.epochs.ordering import NewEpoch, draft, in_force_among, rule_sets, rules_since
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import ASK_S, AskBeginnings, AskListlessSince, AskTime, with_open_minutes
from kestrel.epochs.summed_fields import require_amounts
from kestrel.epochs.undo import Beginnings
from kestrel.errors import Conflict, Invalid, Unavailable
from kestrel.http.messages import Request, Response, json_response
from kestrel.meta.store import ABSENT
from kestrel.partition.screen import check_epoch
from kestrel.settings import MINUTE_MS
from kestrel.slowpath.loss_api import require_archives

ATTEMPTS = 50
RETYPING_MINUTES = 10
"""A first minute that an error suggests stays within retention for this long."""


async def create(node: Host, request: Request) -> Response:
    by, edited, edited_from = await author_of(node.view, request), None, list[int]()
    digest = repeats.digest_of(request)
    for _ in range(ATTEMPTS):
        _, turn = await node.view.read(orders.TURN)
        earlier = await all_orders(node.view)
        if made := repeats.made_by(digest, earlier):
            return json_response({"epoch": made}, 202)
        request.require_version(turn, "the list of epochs")
        # Lists are worked out again only if they depend on rules that an activation has changed meanwhile.
        activations, fresh = [order.epoch.number for order in earlier if order.activated], False
        if edited is None or (edited.new.rules is None and edited_from != activations):
            edited, edited_from, fresh = await _edit(node, request.body, earlier), activations, True
        order = replace(await _draft(node, edited, earlier), request=digest)
        if fresh:
            await lists.distribute(node, edited.written)
        await require_lists(node, order, earlier, edited.written)
        order, _ = await asyncio.gather(with_open_minutes(node, order), require_unused(node, order.epoch.number))
        order = replace(order, by=by, activated_by=by if order.activated else None)
        if await orders.store(node.view, order, ABSENT, turn):
            left = {"not_removed": edited.not_removed} if edited.not_removed.total else {}
            return json_response({"epoch": order.epoch.number, **left}, 202)
    raise Unavailable("other requests keep creating or activating epochs; try again")


async def _edit(node: Host, body: bytes, earlier: list[Order]) -> Edited:
    past: list[Epoch] | None = None
    while isinstance(found := await lists.edited(node, body, in_force_among(earlier).epoch, past), NewEpoch):
        past = await _rules_to_edit(found, earlier, await _admit(node, found, earlier))
    return found


async def _rules_to_edit(new: NewEpoch, earlier: list[Order], history: Sequence[Beginnings]) -> list[Epoch]:
    if new.start is None:
        return []
    return [*(await asyncio.to_thread(rules_since, new.start, earlier, history)).values()]


async def _draft(node: Host, edited: Edited, earlier: list[Order]) -> Order:
    new = edited.new
    history = await _admit(node, new, earlier)
    order = await asyncio.to_thread(draft, new, earlier, history, edited.epoch, edited.edit)
    past = (await asyncio.to_thread(rule_sets, order, earlier)).values()
    for epoch in [order.epoch, *await asyncio.to_thread(_other_code, order.epoch, past)]:
        if epoch.rules.custom or epoch.plugin:
            # Live events would wait for it in the lane that screens them.
            await node.workers.run("lists", check_epoch, epoch)
        await asyncio.to_thread(check, epoch)
        if epoch.rules.custom and node.view.level >= 8:
            order = replace(order, epoch=replace(order.epoch, strict=True))
    if order.replay_from is not None and order.activated:
        await require_archives(node.leaders, order.replay_from)
    if new.undo is not None and new.start is None:
        _require_whole_undo(node, new.undo, earlier, history)
    if new.undo is None and not new.new_fields:
        old, asked = (_summed_fields(each.epoch) for each in (in_force_among(earlier), order))
        await require_amounts(node, dict(asked - old), new.start)
    return order


def _summed_fields(epoch: Epoch) -> set[tuple[str, str]]:
    return {(kind, summed_field(each)) for kind, each in epoch.sums.items()}


def _require_whole_undo(node: Host, number: int, earlier: list[Order], history: Sequence[Beginnings]) -> None:
    activated = [order for order in earlier if order.activated]
    if any(undo.first_governed(activated, known, number) < known.counted_until for known in history):
        floor = max(known.floor for known in history)
        aged = (times.now_ms() - changes.in_force(node.view).retention_ms) // MINUTE_MS
        raise Conflict(
            f"epoch {number} can't be undone in full: the raw events before {times.format_minute(floor)} have expired, "
            "so the counts and invoices of those minutes would keep its rules. To undo it for the rest, give "
            f"replay_from (--from {times.format_minute(max(floor, aged + RETYPING_MINUTES))})"
        )


def _other_code(epoch: Epoch, past: Iterable[Epoch]) -> list[Epoch]:
    """One for each further combination of a definition with custom rules."""

    def code(each: Epoch) -> tuple[int, bytes]:
        return each.definition, msgspec.json.encode(each.rules.custom)

    found = {code(each): each for each in past}
    found.pop(code(epoch), None)
    return [*map(without_lists, found.values())]


async def _admit(node: Host, new: NewEpoch, earlier: list[Order]) -> list[Beginnings]:
    """Raises unless the order can be taken now. Returns where each partition's epochs began, if it needs that."""
    if (named := new.measures.apply(Epoch(0))).has_measures():
        change, _ = await changes.read(node.view)
        check_measures(named.sums, named.views, all_types(change))
    if new.start is not None:
        await _require_in_reach(node, new.start)
    if new.start is not None or new.undo is not None:
        replays = [each for each in earlier if each.replay_from is not None and not (each.cancelled or each.abandoned)]
        await _require_ended(node, replays[-1:])  # A partition carries them out in order.
    if not new.needs_history(earlier):
        return []
    await _require_ended(node, [in_force_among(earlier)])
    return await node.leaders.each(AskBeginnings, Beginnings)


async def _require_in_reach(node: Host, start: int) -> None:
    """This node's clock may be wrong, so only a leader's log time can refuse an order."""
    if (change := changes.newest(node.view.documents)) and start < change.floor:
        raise Invalid(f"replay_from is older than the retention floor, {times.format_minute(change.floor)}")
    retention = changes.in_force(node.view).retention_ms

    def objection(now: int) -> str:
        if (start + 1) * MINUTE_MS + retention <= now:
            return f"replay_from is older than the retention of {times.format_duration(retention)}"
        if start > node.view.settings.first_unreached(now):
            return (
                f"replay_from is in the future: the cluster's time is {times.format_time(now)}. New rules can't be "
                "scheduled; leave it out to change the open windows and all later ones"
            )
        return ""

    if objection(times.now_ms()) and (cause := objection(await node.leaders.call(0, AskTime(0), int))):
        with contextlib.suppress(Unavailable):
            if min(await node.leaders.each(AskListlessSince, int, ASK_S)) <= start < times.now_ms() // MINUTE_MS:
                return
        raise Invalid(cause)


async def _require_ended(node: Host, some: list[Order]) -> None:
    """Also those that had ended, since a partition that has gone back must carry them out again."""
    for each in await describe(node, some):
        if each["state"] not in ("active", "cancelled"):
            raise Conflict(
                f"epoch {each['epoch']} is {each['state']}; {_how_to_end(each)}. "
                "Only an epoch without replay_from is taken meanwhile"
            )


def _how_to_end(epoch: dict[str, Any]) -> str:
    """Only an activated epoch ends by itself."""
    go_on = f"`kestrel replay {'resume' if epoch['state'] == 'paused' else 'watch'} {epoch['epoch']}`"
    if epoch["activated"]:
        return f"it is activated, and {go_on} sees it to its end"
    cancel = f"`kestrel replay cancel {epoch['epoch']}`"
    return f"it stays unfinished until you decide: {go_on} shows its preview and activates it, and {cancel} drops it"
