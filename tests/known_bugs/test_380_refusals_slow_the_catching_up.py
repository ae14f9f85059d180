"""After a spike, a crowd that repeats its refused bodies at once takes a third of a slow core from saving."""

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.crowd import Crowd, simulate_crowd


@known_bug("each body of up to 64 KiB is read, and each is owed a 429 within a second")
def test_a_crowd_that_sends_ten_times_the_capacity_gets_nearly_all_of_it():
    share = simulate_crowd(Crowd(3000, 60_000, repeats_whole=True)).share_of_capacity
    require(share >= 0.85, f"{share:.0%} of the capacity was saved")
