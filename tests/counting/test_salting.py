"""A fold that gets its salt in mid-stream gives the verdicts of one that never changes its keys."""

from random import Random

import pytest
from msgspec.structs import replace

from kestrel.counting.definition import id_keys
from kestrel.counting.fold import DUPLICATE, Fold
from kestrel.settings import MINUTE_MS, LaterSalt, Settings
from tests.counting import traffic
from tests.counting.traffic import columns_of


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


def test_salted_keys_are_those_that_0_4_0_stored():
    click = {"id": "1", "type": "click", "advertiser": "a", "campaign": "c", "time": 1_800_000_000_000}
    keys = id_keys(columns_of([click, click | {"type": "impression"}]), bytes(range(16)))
    assert keys.tobytes().hex() == "0e4a38f9e07213655a4fec01576cf544a5e01928a42cadfef92cca5ce8538fdd"
