"""Which rules each minute of a partition had before some epoch. Pure."""

from collections.abc import Sequence

from msgspec import Struct

from kestrel.epochs.orders import Order, Past
from kestrel.errors import Conflict
from kestrel.settings import END_OF_TIME


class Beginnings(Struct):
    floor: int
    first_minutes: dict[int, int]
    """By epoch. One that was wholly replaced before this was recorded is missing."""
    enforced: dict[int, int] = {}
    """By epoch, where it took over the open windows. A replay doesn't move that."""
    counted_until: int = 0
    """Where the last counts end that readers or invoices still need, and whose raw records have expired."""


def reach(activated: Sequence[Order], known: Beginnings, number: int) -> int:
    """`first_governed`, but not below the floor."""
    return max(known.floor, first_governed(activated, known, number))


def first_governed(activated: Sequence[Order], known: Beginnings, number: int) -> int:
    """The first minute that the epochs from `number` on have governed."""
    starts = (_first_minute(order, known) for order in activated if order.epoch.number >= number)
    return min((start for start in starts if start is not None), default=0)


def before(activated: Sequence[Order], known: Beginnings, partition: int, number: int, start: int) -> Past:
    """The rules that the minutes from `start` on had before epoch `number`."""
    replays = {order.epoch.number: order.replay_from for order in activated if order.replay_from is not None}
    sources: list[tuple[int, ...]] = []
    until = END_OF_TIME
    earlier = [order for order in activated if order.epoch.number < number]
    if earlier[-1].history_only:
        # It never had the minutes of the epoch that overtook it. They go back to what was there before both.
        until = _first_minute(activated[len(earlier)], known) or 0
        sources += before(activated, known, partition, earlier[-1].epoch.number, max(start, until)).sources
    for order in reversed(earlier):
        if until <= start:
            break
        if (first := _first_minute(order, known)) is None:
            if any(later >= number and since < until for later, since in replays.items()):
                raise Conflict(
                    f"the cluster has no record of where epoch {order.epoch.number} began; "
                    "give the rules for the range instead"
                )
            first = until if max(replays, default=0) > order.epoch.number else 0
        own = order.past[partition].sources if order.past else ((END_OF_TIME, order.epoch.number),)
        begins = (first, *(each[0] for each in own[:-1]))
        pieces = [
            (max(low, first, start), min(end, until), source) for low, (end, *source) in zip(begins, own, strict=True)
        ]
        sources[:0] = [(end, *source) for low, end, source in pieces if low < end]
        until = min(until, first)
    return Past(start, tuple(sources))


def _first_minute(order: Order, known: Beginnings) -> int | None:
    return 0 if order.epoch.number == 1 else known.first_minutes.get(order.epoch.number, order.replay_from)
