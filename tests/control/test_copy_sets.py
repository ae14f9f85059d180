"""History lies on so few sets of nodes that a large failure rarely takes one."""

import itertools

from kestrel.cluster.records import Member
from kestrel.control.homes import HomeFinder, Room


def test_losing_a_twentieth_of_a_thousand_machines_rarely_takes_a_day():
    finder = HomeFinder([Room(Member(f"n{n}", "", "", f"m{n}", ()), 2**40) for n in range(1000)])
    days = itertools.product(range(32), range(90))
    sets = {frozenset(member.name for member in finder.homes(partition, day)) for partition, day in days}
    chance = 1 - (1 - 0.05**3) ** len(sets)
    assert chance < 0.07
