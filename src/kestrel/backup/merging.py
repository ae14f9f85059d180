"""Which of the old cluster's later orders a restored one takes. Pure."""

import itertools
from collections.abc import Callable, Collection, Iterable, Iterator

from msgspec.structs import replace

from kestrel.backup.wording import some
from kestrel.counting.epoch import StoredList
from kestrel.epochs.old_orders import is_undated
from kestrel.epochs.orders import FIRST, Order


def later_orders(own: Callable[[int], Order | None], found: Iterable[Order]) -> list[Order]:
    """Those to store, in order. `found` may hold several states of one order, and some may be older than `own`."""
    merged: dict[int, Order] = {}
    for order in sorted(found, key=lambda each: (each.expired, each.ended)):
        number = order.epoch.number
        if order.finished_events is not None:  # No partition of this cluster has finished it yet.
            order = replace(order, finished_events=None, paused=False)
        merged[number] = _later(merged.get(number) or own(number), order)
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


def describe_unapplied(own: Callable[[int], Order | None], found: Collection[Order]) -> Iterator[str]:
    """Names the later orders that will not govern the minutes which they did in the old cluster."""
    new = {order.epoch.number: order for order in later_orders(own, found)}

    def restored(number: int) -> Order | None:
        return new.get(number) or own(number)

    def has_lost_outcome(number: int) -> bool:
        """It had been activated or cancelled before it expired, and no state says which."""
        if (order := restored(number)) is None:
            return False
        return number in new if order.expired else not (order.activated or order.ended)

    if skipped := sorted({each.epoch.number for each in found if not restored(each.epoch.number)}):
        yield f"These later epochs follow one that is lost, and were left out: {some(skipped)}. Order them all again."
    if gone := sorted({each.epoch.number for each in found if each.expired and has_lost_outcome(each.epoch.number)}):
        yield (
            f"The old cluster's retention had emptied the orders of these later epochs: {some(gone)}. Unless they were "
            "cancelled, order or activate each again, with --from its first minute."
        )
    if undated := [number for number, order in new.items() if is_undated(order)]:
        yield (
            f"An earlier release did not record when these later epochs began, so they apply only from now on: "
            f"{some(undated)}. Order their rules again, with --from their first minute."
        )
    if paused := [number for number, order in new.items() if order.activated and order.paused and not order.ended]:
        yield (
            f"These later epochs are activated and paused: {some(paused)}. The windows that closed under them have the "
            "earlier rules until their replays end, so run `kestrel replay resume` before you confirm."
        )


def lists_named(order: Order) -> set[StoredList]:
    """As in the first partition."""
    edits = order.edit.lists.values() if order.edit else ()
    edited = (each.stored for versions in edits for each in versions.values())
    return {each.in_partition(0) for each in (*order.epoch.lists.values(), *edited) if each}
