"""If all machines stop alike, one of them now and then looks well just as a leader looks its worst."""

from tests.known_bugs.expecting import known_bug, require
from tests.simulator.fleet.test_slow_machines import handovers_among_machines_that_stop_alike


@known_bug("a follower's last second is compared with its leader's worst")
def test_no_log_moves_with_any_seed():
    for seed in range(40):
        require(not handovers_among_machines_that_stop_alike(seed), f"a log moved with seed {seed}")
