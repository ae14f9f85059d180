"""If each commit takes over 0.6 s, credit shrinks in every interval, although the leader could save far more."""

from tests.gateway.test_slow_commits import simulate
from tests.known_bugs.expecting import known_bug, require


@known_bug("a leader takes any long wait for a queue")
def test_an_idle_cluster_whose_commits_take_most_of_a_second_saves_most_events():
    saved, busy = simulate(0.8, other_work=0.2)
    assert busy < 0.7
    require(saved > 0.85, f"{saved:.0%} of the requests were saved")
