"""A mistyped advertiser is marked even in a partition that has more advertisers than its timeline lists."""

import pytest

from kestrel.counting.fold import Fold
from kestrel.log.entry import Entry
from kestrel.serving.windows import is_known
from kestrel.settings import Settings
from kestrel.timeline.records import Cutover, Level, Named, encode_record
from kestrel.timeline.revisions import ADVERTISERS
from kestrel.timeline.timeline import Timeline

NAMES = [f"advertiser {number}" for number in range(ADVERTISERS + 1000)]
TIME = 1_800_000_000_000


def apply(timeline, record):
    assert timeline.apply(Entry(timeline.position + 1, TIME, 1, False, encode_record(record)))


def step(timeline, names):
    bounds = timeline.archived, timeline.position, TIME, timeline.exact_until, timeline.switched
    apply(timeline, Cutover(*bounds, advertisers=tuple(names)))


def crowded(level):
    timeline = Timeline(Settings(), level=level)
    apply(timeline, Named((), is_last=True))
    step(timeline, NAMES[:30_000])
    step(timeline, NAMES[30_000:])
    return timeline


def known_among(timeline, names):
    fold = Fold(timeline.settings)
    return [name for name in names if is_known(timeline, fold, name)]


def test_a_name_is_known_only_if_it_has_counts():
    assert known_among(crowded(8), [*NAMES, "advertizer 7"]) == NAMES


def test_the_names_that_an_earlier_level_dropped_are_collected_first():
    apply(timeline := crowded(7), Level(8))
    assert timeline.unnamed and known_among(timeline, NAMES) == NAMES
    listed = dict(timeline.advertisers)
    apply(timeline, Named(tuple(NAMES[:1000]), is_last=True))
    assert known_among(timeline, [*NAMES, "advertizer 7"]) == NAMES and timeline.advertisers == listed


@pytest.mark.parametrize("level", [7, 8])
def test_no_name_is_denied_after_a_step_that_could_not_name_all(level):
    step(timeline := crowded(level), NAMES[:ADVERTISERS])
    assert known_among(timeline, ["left out"])
