"""Before 0.4.0 only the logs knew where an epoch began. This copies that into its order, which outlives lost disks."""

from __future__ import annotations

import msgspec

from kestrel.epochs import orders
from kestrel.epochs.describing import find_order
from kestrel.epochs.host import Host
from kestrel.epochs.orders import Order
from kestrel.epochs.progress import AskBeginnings
from kestrel.epochs.undo import Beginnings
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME

DUTY = "dating old orders"


def is_undated(order: Order) -> bool:
    return order.activated and order.replay_from is None and not order.open_from


class OrderDater:
    """One leadership's, in the first partition."""

    def __init__(self) -> None:
        self._passed = 1

    async def work(self, node: Host, partition: Home) -> bool:
        history: list[Beginnings] = []
        for _ in range(orders.AT_ONCE):
            if (order := orders.known(node.view, number := self._passed + 1)) is None:
                return False
            if is_undated(order):
                history = history or await node.leaders.each(AskBeginnings, Beginnings)
                if any(max(known.first_minutes) < number for known in history):
                    return False
                order, revision = await find_order(node.view, str(number))
                minutes = [known.first_minutes.get(number, END_OF_TIME) for known in history]
                dated = msgspec.json.encode(orders.with_open_from(order, minutes))
                if is_undated(order) and not await node.view.write(orders.key_of(number), dated, revision):
                    return False
            self._passed = number
        return True
