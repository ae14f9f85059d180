"""Which minutes each epoch governs."""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from itertools import pairwise
from operator import attrgetter, itemgetter

from msgspec.structs import replace

from kestrel.counting.epoch import Epoch, Schedule
from kestrel.settings import END_OF_TIME


def epoch_ranges(schedule: Schedule, start: int, end: int) -> Iterator[tuple[int, int, Epoch]]:
    """Cuts the minutes [start, end) at each item. An epoch has two if it has replayed what came before it."""
    at = max(0, bisect_right(schedule, start, key=itemgetter(0)) - 1)
    while at < len(schedule) and schedule[at][0] < end:
        (first, epoch), at = schedule[at], at + 1
        until = min(end, schedule[at][0] if at < len(schedule) else END_OF_TIME)
        if max(first, start) < until:
            yield max(first, start), until, epoch


def between(schedule: Schedule, start: int, end: int = END_OF_TIME) -> list[tuple[int, Epoch]]:
    """A schedule that agrees with this one on the minutes [start, end), and holds no other epoch."""
    items = [(first, epoch) for first, _, epoch in epoch_ranges(schedule, start, max(start + 1, end))] or schedule[-1:]
    return [(0, items[0][1]), *items[1:]]


def outline(schedule: Schedule, start: int, end: int) -> list[tuple[int, Epoch]]:
    """`between`, with only what it takes to label windows, and to find and read their blocks."""
    return [(first, _without_rules(epoch)) for first, epoch in between(schedule, start, end)]


def _without_rules(epoch: Epoch) -> Epoch:
    earlier = tuple((until, _without_rules(each)) for until, each in epoch.earlier) if epoch.has_measures() else ()
    return Epoch(epoch.number, earlier=earlier, continues=epoch.continues, sums=epoch.sums, views=epoch.views)


def piece_ranges(schedule: Schedule, start: int, end: int) -> Iterator[tuple[int, int, Epoch]]:
    """`epoch_ranges`, each with the epoch whose own rules, definition, sums and views apply there."""
    for low, high, epoch in epoch_ranges(schedule, start, end):
        yield from epoch_ranges(epoch.pieces(), low, high) if epoch.earlier else [(low, high, epoch)]


def applying_from(schedule: Schedule, start: int) -> Iterator[Epoch]:
    """The pieces that apply from that minute on, each without those before it."""
    pieces = (piece for _, _, piece in piece_ranges(schedule, start, END_OF_TIME))
    return (replace(piece, earlier=()) if piece.earlier else piece for piece in pieces)


def partly_summed(schedule: Schedule, edges: Sequence[int]) -> dict[int, set[str]]:
    """By the number of a window [edges[i], edges[i + 1]), the types that only some of its minutes sum."""
    found = {}
    for number, window in enumerate(pairwise(edges)) if any(epoch.has_measures() for _, epoch in schedule) else ():
        summed = [set(piece.sums) for _, _, piece in piece_ranges(schedule, *window)]
        if summed and (types := set.union(*summed) - set.intersection(*summed)):
            found[number] = types
    return found


def number_ranges(schedule: Schedule, start: int, end: int) -> list[tuple[int, int, int]]:
    """Cuts the minutes [start, end) where the epoch's number changes."""
    return _runs(schedule, start, end, attrgetter("number"))


def layer_ranges(schedule: Schedule, start: int, end: int) -> list[tuple[int, int, int]]:
    """Cuts the minutes [start, end) where the label of the visible blocks changes."""
    return _runs(schedule, start, end, attrgetter("layer"))


def _runs(schedule: Schedule, start: int, end: int, label: Callable[[Epoch], int]) -> list[tuple[int, int, int]]:
    runs: list[tuple[int, int, int]] = []
    for low, high, epoch in epoch_ranges(schedule, start, end):
        own = label(epoch)
        runs.append((runs.pop()[0] if runs and runs[-1][2] == own else low, high, own))
    return runs


def replay_end(schedule: Schedule, number: int) -> int:
    """Where an unfinished replay ends: at the first minute of its own epoch or a newer one."""
    return next((first for first, epoch in schedule if epoch.number >= number), END_OF_TIME)
