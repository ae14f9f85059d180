"""Empties the orders that no minute in retention and no undo needs. Their keys stay, to number the epochs."""

from __future__ import annotations

from collections.abc import Sequence

import msgspec

from kestrel.epochs import orders
from kestrel.epochs.describing import all_orders, describe, find_order
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import AskBeginnings
from kestrel.epochs.undo import Beginnings
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME

DUTY = "expiring orders"
EVERY_S = 2.0


def expirable(everything: Sequence[Order], history: Sequence[Beginnings]) -> list[int]:
    """Those before the epoch that an undo of the oldest one in retention would bring back."""
    live = [order for order in everything if order.activated and not order.history_only]
    unfinished = (order.epoch.number for order in everything if order.replay_from is not None and not order.ended)
    aged = (order.epoch.number for order in reversed(live) if all(_has_aged(order, known) for known in history))
    oldest = min([next(aged, 1), *unfinished])
    first_kept = max((order.epoch.number for order in live if order.epoch.number < oldest), default=1)
    kept = everything[first_kept - 1 :]
    sources = {number for order in kept for past in order.past for piece in past.sources for number in piece[1:]}
    ended = [order for order in everything[1 : first_kept - 1] if order.activated or order.cancelled]
    return [order.epoch.number for order in ended if not order.expired and order.epoch.number not in sources]


def _has_aged(order: Order, known: Beginnings) -> bool:
    """Whether it took over the open windows in a minute that has expired."""
    number = order.epoch.number
    first = known.first_minutes.get(number, END_OF_TIME) if order.replay_from is None else END_OF_TIME
    return known.enforced.get(number, first) <= known.floor


class OrderExpirer:
    """One leadership's, in the first partition."""

    def __init__(self) -> None:
        self._floor = 0

    async def work(self, node: Host, partition: Home) -> bool:
        if partition.timeline.floor <= self._floor or not orders.known(node.view, 3):
            return False
        history = await node.leaders.each(AskBeginnings, Beginnings)
        if (floor := min(known.floor for known in history)) > self._floor:
            replays = [order for order in await all_orders(node.view) if order.replay_from is not None]
            await describe(node, [order for order in replays if not order.ended])  # That records their end.
            for number in expirable(await all_orders(node.view), history):
                order, revision = await find_order(node.view, str(number))
                if not await node.view.write(
                    orders.key_of(number), msgspec.json.encode(orders.expired(order)), revision
                ):
                    return False
            self._floor = floor
        return False
