"""What a replay changes in the rules of its minutes, beyond its difference from the epoch that it was made from."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from typing import Any

import msgspec

from kestrel.counting.epoch import LISTS, Epoch, summed_field
from kestrel.epochs import orders, undo
from kestrel.epochs.describing import ASK_TIMEOUT_S, all_orders
from kestrel.epochs.edits import BlockList
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order, Source, resolve
from kestrel.epochs.progress import AskBeginnings
from kestrel.errors import KestrelError
from kestrel.files.slices import in_slices
from kestrel.settings import END_OF_TIME

NAMED = 200
"""The most values of one list, or changes of one setting, that are spelled out."""

Changes = list[dict[str, Any]]


class PastChanges:
    """Only one replay awaits activation at a time, and only an activation can change its minutes' rules."""

    def __init__(self, node: Host) -> None:
        self._node = node
        self._known: dict[tuple[int, int], Changes] = {}

    async def describe(self, order: Order) -> dict[str, Changes | None]:
        number = order.epoch.number
        if order.replay_from is None or order.activated or order.cancelled:
            return {}
        if (key := (number, await self._activations(order))) not in self._known:
            try:
                history = await self._node.leaders.each(AskBeginnings, undo.Beginnings, ASK_TIMEOUT_S)
                everything = await all_orders(self._node.view)
                self._known = {key: await asyncio.to_thread(past_changes, order, everything, history)}
            except KestrelError:
                return {"past_changes": None}
        return {"past_changes": self._known[key]}

    async def _activations(self, order: Order) -> int:
        """Of the epochs between its base and itself."""
        between = range((order.based_on or order.epoch.number) + 1, order.epoch.number)
        found = [orders.known(self._node.view, n) async for some in in_slices(between, orders.AT_ONCE) for n in some]
        return sum(each.activated for each in found if each)


def past_changes(order: Order, everything: Sequence[Order], history: Sequence[undo.Beginnings]) -> Changes:
    activated = [each for each in everything if each.activated]
    base = order.based_on or max(each.epoch.number for each in activated if each.epoch.number < order.epoch.number)
    plain = set(_differences(everything[base - 1].epoch, order.epoch))
    found: dict[tuple[str, str], set[str]] = defaultdict(set)
    for pair in set(_pairs(order, activated, history)):
        old, new = (resolve(source, lambda number: everything[number - 1]) for source in pair)
        for rule, change, value in set(_differences(old, new)) - plain:
            found[rule, change].add(value)
    return [
        {"rule": rule, "change": change, "values": sorted(values)[:NAMED], "total": len(values)}
        for (rule, change), values in sorted(found.items())
    ]


def _pairs(
    order: Order, activated: Sequence[Order], history: Sequence[undo.Beginnings]
) -> Iterator[tuple[Source, Source]]:
    """The rules that some replayed minute has, and those that it would get."""
    number = order.epoch.number
    for partition, known in enumerate(history):
        start = max(known.floor, order.past[partition].start if order.past else order.replay_from or 0)
        old = [*reversed(undo.before(activated, known, partition, number, start).sources)]
        new = [*reversed(order.past[partition].sources)] if order.past else [(END_OF_TIME, number)]
        while old and new:
            until = min(old[-1][0], new[-1][0])
            if until > start:
                yield old[-1][1:], new[-1][1:]
            for pieces in old, new:
                if pieces[-1][0] == until:
                    pieces.pop()


def _differences(old: Epoch, new: Epoch) -> Iterator[tuple[str, str, str]]:
    for rule in LISTS:
        was, now = BlockList.of(old, rule), BlockList.of(new, rule)
        if not (was.stored or now.stored):
            yield from ((rule, "added", value) for value in set(now.values) - set(was.values))
            yield from ((rule, "removed", value) for value in set(was.values) - set(now.values))
        elif was.fingerprint != now.fingerprint:
            sizes = [each.stored.values if each.stored else len(each.values) for each in (was, now)]
            yield rule, "replaced", f"a list of {sizes[0]:,} → another of {sizes[1]:,}"
    before, after = _settings(old), _settings(new)
    for name in before | after:
        if before.get(name) != after.get(name):
            yield name, "replaced", f"{before.get(name, 'none')} → {after.get(name, 'none')}"


def _settings(epoch: Epoch) -> dict[str, str]:
    settings = {f"custom rule {name}": value for name, value in epoch.rules.custom.items()}
    settings["definition"] = epoch.definition
    settings |= {f"sum of {name}": summed_field(each) for name, each in epoch.sums.items()}
    settings |= {f"view {name}": fields for name, fields in epoch.views.items()}
    if epoch.rules.max_clicks_per_user is not None:
        settings["max_clicks_per_user"] = epoch.rules.max_clicks_per_user
    return {name: msgspec.json.encode(value, order="sorted").decode() for name, value in settings.items()}
