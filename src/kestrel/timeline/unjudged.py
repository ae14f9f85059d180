"""Events that passed a custom rule without its verdict. They are counted as valid, but not invoiced unasked."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from msgspec import Struct

from kestrel.counting.epoch import ANYONE, Exemption, Schedule
from kestrel.counting.schedule import number_ranges
from kestrel.limits import RULE_EXEMPTIONS
from kestrel.settings import END_OF_TIME
from kestrel.timeline.absences import Range, joined, outside

RANGES = 16
"""For each advertiser and epoch. Beyond it the nearest are joined."""


class Raised(Struct, frozen=True, array_like=True):
    """One advertiser's events on which an epoch's rules raised, or that they did not judge otherwise."""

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
    advertiser: str = ANYONE


Table = dict[int, dict[str, Raised]]
"""By epoch and advertiser."""


def note(table: Table, number: int, marks: Iterable[Exemption]) -> None:
    """Once the table is full, further advertisers count as anyone."""
    by_advertiser: dict[str, list[Exemption]] = defaultdict(list)
    room = RULE_EXEMPTIONS - sum(map(len, table.values()))
    for each in marks:
        has_room = each.advertiser in table.get(number, ()) or len(by_advertiser) < room
        by_advertiser[each.advertiser if has_room else ANYONE].append(each)
    for advertiser, own in by_advertiser.items():
        known = table.setdefault(number, {})
        known[advertiser] = known.get(advertiser, Raised()).with_more(own)


def reported(known: Sequence[Exemption], marks: Iterable[Exemption]) -> tuple[tuple[Exemption, ...], list[Exemption]]:
    """An epoch's exemptions with reports that cover the marks, and the parts of those reports that are new.

    Every job that counts carries the reports. So the more advertisers have some, the fewer ranges each one keeps,
    and advertisers beyond the limit count as anyone.
    """
    more: dict[tuple[str, str], list[Range]] = defaultdict(list)
    named = {each.advertiser for each in known if each.raised}
    for each in marks:
        if len(named) < RULE_EXEMPTIONS:
            named.add(each.advertiser)
        more[each.rule, each.advertiser if each.advertiser in named else ANYONE].append((each.start, each.end))
    before: dict[tuple[str, str], list[Range]] = defaultdict(list)
    kept, new = list[Exemption](), list[Exemption]()
    for each in known:
        if each.raised and (each.rule, each.advertiser) in more:
            before[each.rule, each.advertiser].append((each.start, each.end))
        else:
            kept.append(each)
    for (rule, advertiser), ranges in sorted(more.items()):
        covered = joined(before[rule, advertiser])
        for start, end in coarsened([*covered, *ranges], min(RANGES, RULE_EXEMPTIONS // len(named) or 1)):
            kept.append(report := Exemption(rule, 1, 0, start, end, advertiser, 1))
            if (start, end) not in covered:
                new += (report.during(*minutes) for minutes in outside(covered, start, end))
    return tuple(kept), new


def listed(table: Table, number: int, advertiser: str | None) -> Iterator[Unjudged]:
    """None stands for any advertiser."""
    for name, own in table.get(number, {}).items():
        if advertiser is None or name in (advertiser, ANYONE):
            yield from (Unjudged(number, rule, *minutes, name) for rule in own.rules for minutes in own.minutes)


def coarsened(ranges: Iterable[Range], most: int = RANGES) -> tuple[Range, ...]:
    apart = joined(ranges)
    widest = sorted(pairwise(apart), key=lambda pair: pair[0][1] - pair[1][0])[: most - 1]
    edges = sorted(edge for before, after in widest for edge in (before[1], after[0]))
    return tuple(zip([apart[0][0], *edges[1::2]], [*edges[::2], apart[-1][1]], strict=True)) if apart else ()


def find(
    schedule: Schedule,
    floor: int,
    exempt: dict[int, tuple[Exemption, ...]],
    accepted: dict[int, Accepted],
    raised: Table,
    advertiser: str | None,
) -> Iterator[Unjudged]:
    """In the minutes that their epochs still govern. None stands for any advertiser."""
    for low, high, number in number_ranges(schedule, floor, END_OF_TIME) if exempt or raised else ():
        found, then = set(listed(raised, number, advertiser)), accepted.get(number, Accepted())
        for each in exempt.get(number, ()):
            if (advertiser is None or each.advertiser in (advertiser, ANYONE)) and each.last > then.position:
                start = each.start if each.first > then.position else max(each.start, then.exact_until)
                found.add(Unjudged(number, each.rule, start, each.end, each.advertiser))
        for own in sorted(found):
            if max(low, own.start) < min(high, own.end):
                yield own._replace(start=max(low, own.start), end=min(high, own.end))
