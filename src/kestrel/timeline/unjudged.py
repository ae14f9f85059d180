"""Events that passed a custom rule without its verdict. They are counted as valid, but not invoiced unasked."""

from collections.abc import Iterable, Iterator
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

from kestrel.counting.epoch import Exemption, Schedule
from kestrel.counting.schedule import number_ranges
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Range, joined

RANGES = 16
"""For each advertiser and epoch. Beyond it the nearest are joined."""
ANYONE = ""


class Raised(Struct, frozen=True, array_like=True):
    """One advertiser's events on which an epoch's rules raised."""

    rules: tuple[str, ...] = ()
    events: int = 0
    minutes: tuple[Range, ...] = ()

    def with_more(self, marks: Iterable[Exemption]) -> "Raised":
        more = list(marks)
        minutes = coarsened([*self.minutes, *((each.start, each.end) for each in more)])
        rules = tuple(sorted({*self.rules, *(each.rule for each in more)}))
        return Raised(rules, self.events + sum(each.raised for each in more), minutes)


class Accepted(Struct, frozen=True, array_like=True):
    """When an operator accepted an epoch's exemptions. A suspended rule goes on passing the later minutes."""

    position: int = 0
    exact_until: int = 0


class Unjudged(NamedTuple):
    epoch: int
    rule: str
    start: int
    end: int


def coarsened(ranges: Iterable[Range]) -> tuple[Range, ...]:
    apart = joined(ranges)
    widest = sorted(pairwise(apart), key=lambda pair: pair[0][1] - pair[1][0])[: RANGES - 1]
    edges = sorted(edge for before, after in widest for edge in (before[1], after[0]))
    return tuple(zip([apart[0][0], *edges[1::2]], [*edges[::2], apart[-1][1]], strict=True)) if apart else ()


def find(
    schedule: Schedule,
    floor: int,
    exempt: dict[int, tuple[Exemption, ...]],
    accepted: dict[int, Accepted],
    raised: dict[int, dict[str, Raised]],
    advertiser: str | None,
) -> Iterator[Unjudged]:
    """In the minutes that their epochs still govern. None stands for any advertiser."""
    for low, high, number in number_ranges(schedule, floor, END_OF_TIME) if exempt or raised else ():
        found, then = set(), accepted.get(number, Accepted())
        for each in exempt.get(number, ()):
            if advertiser is None or each.advertiser in (advertiser, ANYONE):
                if each.first > then.position:
                    found.add((each.rule, each.start, each.end))
                elif each.last > then.position:
                    found.add((each.rule, max(each.start, then.exact_until), each.end))
        for name, own in raised.get(number, {}).items():
            if advertiser is None or name in (advertiser, ANYONE):
                found.update((rule, *minutes) for rule in own.rules for minutes in own.minutes)
        for rule, start, end in sorted(found):
            if max(low, start) < min(high, end):
                yield Unjudged(number, rule, max(low, start), min(high, end))
