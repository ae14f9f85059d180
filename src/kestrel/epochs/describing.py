"""Reads the orders, and says how far the partitions have got with each."""

from __future__ import annotations

import asyncio
import contextlib
from collections.abc import AsyncIterator, Iterator, Sequence
from typing import Any

import msgspec
from msgspec.structs import replace

from kestrel import times
from kestrel.cluster.view import ClusterView
from kestrel.counting.epoch import LISTS, Epoch, places_of, summed_field
from kestrel.counting.lists import rules_of
from kestrel.epochs import orders
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import AskProgress, Progress
from kestrel.errors import KestrelError, NotFound, Unavailable
from kestrel.files.slices import in_slices

ASK_TIMEOUT_S = 3.0
ASKED_AT_ONCE = 2048


async def find_order(view: ClusterView, number: str) -> tuple[Order, int]:
    """With its revision, linearizably."""
    if number == "1":
        return orders.first(view), 0
    if number.isascii() and number.isdecimal() and len(number) < 10:
        value, revision = await view.read(orders.key_of(int(number)))
        if value:
            return orders.decode(value), revision
    raise NotFound(f"there is no epoch {number[:20]}; GET /v1/epochs lists them")


async def all_orders(view: ClusterView, to_describe: bool = False) -> list[Order]:
    """Those that have not ended are read afresh. For deciding, those that can only go on to end need not be."""
    found = [orders.first(view)]
    while True:
        order = orders.known(view, number := len(found) + 1)
        if order is None or not (order.ended or (order.activated and order.replay_from is None and not to_describe)):
            try:
                order, _ = await find_order(view, str(number))
            except NotFound:
                return found
        found.append(order)
        if number % orders.AT_ONCE == 0:
            await asyncio.sleep(0)


async def describe(node: Host, some: Sequence[Order], authors: bool = False) -> list[dict[str, Any]]:
    return [each async for each in describe_each(node, some, authors)]


async def describe_each(
    node: Host, some: Sequence[Order], authors: bool, needs_answers: bool = False
) -> AsyncIterator[dict[str, Any]]:
    """A silent partition is taken to have kept the orders that have ended. With `needs_answers`, it is an error."""
    silent: dict[int, Progress] = {}

    async def ask(partition: int, asked: list[tuple[int, bool, bool]]) -> list[Progress]:
        try:
            if partition not in silent:
                return await node.leaders.call(partition, AskProgress(partition, asked), list[Progress], ASK_TIMEOUT_S)
        except Unavailable as error:
            if needs_answers:
                raise
            silent[partition] = Progress(waiting=str(error), answered=False)
        return [silent[partition]] * len(asked)

    async for many in in_slices(some, ASKED_AT_ONCE):
        asked = [
            (each.epoch.number, each.replay_from is not None, each.activated) for each in many if not each.cancelled
        ]
        partitions = range(node.view.settings.partitions) if asked else ()
        parts = zip(*await asyncio.gather(*(ask(partition, asked) for partition in partitions)), strict=True)
        async for few in in_slices(many, orders.AT_ONCE):
            for order in few:
                each = await _describe(node.view, order, () if order.cancelled else next(parts))
                private = {"note": order.epoch.note, "by": order.by, "activated_by": order.activated_by}
                yield each | private if authors else each


async def _describe(view: ClusterView, order: Order, parts: Sequence[Progress]) -> dict[str, Any]:
    done, total = sum(part.events_done for part in parts), sum(part.events_total for part in parts)
    failure = next((part.failure for part in parts if part.failure), "")
    waiting = failure or next((part.waiting for part in parts if part.waiting), None)
    if order.cancelled:
        await _drop_rules(view, order)
    elif order.activated and not order.ended and all(part.finished and not part.catching_up for part in parts):
        # It is active only once that is stored. Otherwise it would cease to be so whenever a leader is away.
        try:
            order = await _record_finish(view, order, done)
        except KestrelError as error:
            waiting = str(error)
    elif order.finished_events is not None and any(map(_is_unfinished, parts)):
        order = replace(order, finished_events=None)  # A partition has gone back, as after `trust-disks`.
    if order.finished_events is not None:
        done = total = order.finished_events
    start, until = _reach(order, parts)
    switch_after = max((part.switch_after for part in parts), default=0)
    return {
        "epoch": order.epoch.number,
        "state": _state(order, parts, bool(failure)),
        "note": "",
        "notice": order.notice,
        "undo": order.undo,
        "based_on": order.based_on,
        "edits_history": order.edit is not None and order.edit.whole is None,
        **describe_rules(order, order.epoch),
        "replay_from": _time(order.replay_from),
        "from": _time(start),
        "until": _time(until),
        "activated": order.activated,
        "history_only": order.history_only,
        "events_done": done,
        "events_total": total,
        "waiting": order.problem or (None if order.ended else waiting),
        "switch_after": times.format_time(switch_after) if switch_after and not order.paused else None,
    }


def _is_unfinished(part: Progress) -> bool:
    return part.answered and (part.catching_up or not part.finished)


def describe_rules(order: Order, epoch: Epoch) -> dict[str, Any]:
    rules = rules_of(epoch)
    shown = None if order.rules_dropped or epoch.lists else epoch.rules
    custom = {name: msgspec.json.encode(given).decode() for name, given in shown.custom.items()} if shown else {}
    return {
        "rules": shown,
        "custom_json": custom,
        "list_sizes": {rule: size for rule in LISTS if (size := len(getattr(rules, rule)))},
        "definition": epoch.definition,
        "sums": {kind: summed_field(each) for kind, each in epoch.sums.items()},
        "sum_places": {kind: places_of(each) for kind, each in epoch.sums.items()},
        "views": epoch.views,
    }


async def rules_at(view: ClusterView, order: Order, partition: int, minute: int) -> tuple[Epoch, int | None]:
    """What an order gives to one minute, and the first minute to which it gives something else, if any."""
    for until, *source in order.past[partition].sources[:-1] if order.past else ():
        if minute < until:
            found = {number: (await find_order(view, str(number)))[0] for number in source}
            return orders.resolve(tuple(source), found.__getitem__), until
    return order.epoch, None


def _state(order: Order, parts: Sequence[Progress], failing: bool) -> str:
    if order.ended:
        return "cancelled" if order.cancelled or order.abandoned else "active"
    if order.paused or failing:
        return "paused" if order.paused else "failed"
    staged = order.replay_from is None or all(part.staged for part in parts)
    return "staged" if staged and not order.activated else "replaying"


def _reach(order: Order, parts: Sequence[Progress]) -> tuple[int | None, int | None]:
    """The minutes that it governs, or would. Partitions switch by themselves, so this spans all of theirs."""
    starts = [order.replay_from, *(part.start for part in parts if order.activated)]
    start = min((each for each in starts if each is not None), default=None)
    start = max(_cut_short(order, parts), default=start)
    untils = [part.until for part in parts if part.until is not None]
    return (None, None) if order.cancelled else (start, max(start, *untils) if start is not None and untils else None)


def _cut_short(order: Order, parts: Sequence[Progress]) -> Iterator[int]:
    """Where a replay began in each partition that switched without its oldest minutes, since they had expired."""
    for number, part in enumerate(parts):
        ordered = order.past[number].start if order.past else order.replay_from
        if part.finished and part.start is not None and ordered is not None and part.start > ordered:
            yield part.start


def _time(minute: int | None) -> str | None:
    return None if minute is None else times.format_minute(minute)


async def _drop_rules(view: ClusterView, order: Order) -> None:
    """An order that was stored with its rules after it was cancelled is stored again without them."""
    key, value = orders.key_of(order.epoch.number), msgspec.json.encode(order)
    if order.rules_dropped and view.documents.get(key) != value:
        with contextlib.suppress(KestrelError):
            await view.write(key, value, (await view.read(key))[1])


async def _record_finish(view: ClusterView, order: Order, events: int) -> Order:
    while True:
        stored, revision = await find_order(view, str(order.epoch.number))
        if stored.ended:
            return stored
        finished = replace(stored, finished_events=events, paused=False)
        if await view.write(orders.key_of(order.epoch.number), msgspec.json.encode(finished), revision):
            return finished
