"""A fold that gets its salt in mid-stream gives the verdicts of one that never changes its keys."""

from random import Random

import pytest
from msgspec.structs import replace

from kestrel.counting.fold import DUPLICATE, Fold
from kestrel.settings import MINUTE_MS, LaterSalt, Settings
from tests.counting import traffic


@pytest.mark.parametrize("dedup_minutes", [0, 1, 5])
@pytest.mark.parametrize("seed", range(5))
def test_duplicates_are_found_on_both_sides_of_the_first_salted_minute(seed, dedup_minutes):
    random, settings = Random(seed), Settings(dedup_window_ms=dedup_minutes * MINUTE_MS)
    plain, salted, duplicates = Fold(settings), Fold(settings), 0
    for turn in range(200):
        now = traffic.NOW + turn * 15_000
        if turn == 40:
            later = LaterSalt(random.randbytes(16), settings.first_unreached(now) + dedup_minutes)
            salted.ids.settings = replace(settings, later_salt=later)
        events = [traffic.random_event(random, now, ids=30) for _ in range(random.randint(1, 20))]
        batch = traffic.any_columns(random, events), settings.closed_until(now)
        expected = plain.judge(*batch).tolist()
        assert salted.judge(*batch).tolist() == expected
        duplicates += expected.count(DUPLICATE)
    assert duplicates > 20
