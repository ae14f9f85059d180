from collections import Counter
from itertools import product

from kestrel.cluster.records import Member
from kestrel.control.homes import HomeFinder, Room
from kestrel.files.placement import cold_period
from kestrel.settings import END_OF_TIME
from kestrel.timeline.files import FileRef


def test_one_day_of_a_spread_partition_uses_the_disks_of_all_24_machines():
    finder, hours = HomeFinder([Room(Member(f"n{n}", "", "", f"m{n // 2}", ()), 2**40) for n in range(48)]), Counter()
    for hour, share in product(range(24), range(8)):
        archive = FileRef("0/a.parquet", "archive", 1, b"", 1, 0, 60 * hour + 30, share=(share, 8))
        hours.update(member.machine for member in finder.homes(0, cold_period(archive, END_OF_TIME)))
    assert len(hours) == 24 and max(hours.values()) < 2 * hours.total() / 24, hours
