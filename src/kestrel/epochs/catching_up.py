"""The recount that an epoch owes to windows that were open at its activation, and closed before it was in force."""

from kestrel.cluster.view import ClusterView
from kestrel.counting.definition import supports_all
from kestrel.counting.schedule import replay_end
from kestrel.epochs import orders
from kestrel.epochs.orders import Order
from kestrel.partition.home import Home
from kestrel.settings import END_OF_TIME, MINUTE_MS


def first_missed(partition: Home, order: Order) -> int | None:
    """The first of the windows that were open at the order's activation, if they closed before it was in force."""
    timeline, number, start = partition.timeline, order.epoch.number, _open_from(partition, order)
    return start if start < timeline.began.get(number, 0) and start < replay_end(timeline.schedule, number) else None


def missed_since(partition: Home, order: Order) -> int | None:
    """As `first_missed`, but None if they can't be counted under it: a later epoch may have replaced it for that."""
    if (start := first_missed(partition, order)) is None:
        return None
    epoch = order.epoch.in_partition(partition.number)
    return start if partition.timeline.holds(epoch.list_files()) and supports_all([epoch]) else None


def first_owed(view: ClusterView, partition: Home, before: int) -> tuple[int, int]:
    """The earliest minute below `before` that is owed a recount, or will be, and the epoch that owes it."""
    timeline = partition.timeline
    for order in orders.after(view, timeline.schedule[0][1].number):
        number, start = order.epoch.number, _open_from(partition, order)
        if before <= start < END_OF_TIME and not order.history_only:
            break
        if order.replay_from is not None and timeline.settings.closed_until(order.replay_from * MINUTE_MS) >= before:
            break  # It was ordered after that minute, and so were the thousands that may follow.
        if start < before and (number > timeline.in_force.number or missed_since(partition, order) is not None):
            return start, number
    return END_OF_TIME, 0


def _open_from(partition: Home, order: Order) -> int:
    if not (order.activated and order.open_from):
        return END_OF_TIME
    return max(partition.timeline.floor, order.open_from[partition.number % len(order.open_from)])
