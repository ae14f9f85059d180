"""Which of the old cluster's later orders a restored one takes. Pure."""

import itertools
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from kestrel.counting.epoch import StoredList
from kestrel.epochs.orders import FIRST, Order


def later_orders(own: Callable[[int], Order | None], found: Iterable[Order]) -> list[Order]:
    """Those to store, in order. `found` may hold several states of one order, and some may be older than `own`."""
    merged: dict[int, Order] = {}
    for order in found:
        number = order.epoch.number
        # No partition of this cluster has finished it yet.
        merged[number] = _later(merged.get(number) or own(number), replace(order, finished_events=None))
    numbers = itertools.takewhile(lambda each: each in merged or own(each), itertools.count(FIRST.epoch.number + 1))
    return [merged[number] for number in numbers if number in merged and merged[number] != own(number)]


def _later(known: Order | None, other: Order) -> Order:
    """An activation or an end is never taken back. An order that has expired says less than any earlier state."""
    if known is None:
        return other
    if other.expired:
        return known
    if known.based_on is None and other.based_on is not None:  # The backup had only a stand-in: see `missing_orders`.
        return other
    return known if known.ended or known.activated > other.activated else other


def lists_named(order: Order) -> set[StoredList]:
    """As in the first partition."""
    edits = order.edit.lists.values() if order.edit else ()
    edited = (each.stored for versions in edits for each in versions.values())
    return {each.in_partition(0) for each in (*order.epoch.lists.values(), *edited) if each}
