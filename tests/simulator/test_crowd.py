"""Whatever the size of its bodies, a crowd gets the cluster's capacity, and the overload ends when it leaves."""

from unittest.mock import patch

import pytest

from kestrel.ingest.bulk import Bulk
from kestrel.limits import MIB
from kestrel.load.window import Window
from tests.simulator.crowd import Crowd, simulate_crowd

SIZES = [(3000, 10_000), (1000, 60_000), (500, 300_000), (120, 1_800_000), (16, 16 * MIB)]
CROWDS = [
    Crowd(6000, 200, repeats_whole=True),
    Crowd(1400, 60_000, repeats_whole=True),  # It sends five times the capacity.
    *(Crowd(*size, repeats_whole=True) for size in SIZES),
    *(Crowd(*size, repeats_whole, shares_core=False) for size in SIZES[1:] for repeats_whole in (True, False)),
]


@pytest.mark.parametrize("crowd", CROWDS, ids=str)
def test_throughput_stays_near_capacity_and_the_overload_ends(crowd):
    figures = simulate_crowd(crowd)
    assert figures.share_of_capacity >= 0.85
    assert figures.live_share >= 0.99
    assert figures.recovery_s <= 2


@pytest.mark.parametrize("crowd", CROWDS[2:4], ids=str)
def test_the_wider_window_of_a_node_that_waits_for_its_core_does_not_swamp_the_leaders(crowd):
    update = Window.update
    with patch.object(Window, "update", lambda window, busy_s, now, _: update(window, busy_s, now, busy_s / 2)):
        test_throughput_stays_near_capacity_and_the_overload_ends(crowd)


def a_window_for_all_that_fits_in_memory():
    return patch.object(Window, "for_bulk", lambda *_: (256 * MIB, 2))


def one_body_at_a_time():
    admit = Bulk.admit
    return patch.object(Bulk, "admit", lambda bulk, window, least_bodies, now: admit(bulk, 0, 1, now))


@pytest.mark.parametrize(
    ("bug", "size"), [(a_window_for_all_that_fits_in_memory, SIZES[3]), (one_body_at_a_time, SIZES[2])]
)
def test_a_planted_bug_loses_throughput(bug, size):
    with bug():
        assert simulate_crowd(Crowd(*size, repeats_whole=True)).share_of_capacity < 0.7
