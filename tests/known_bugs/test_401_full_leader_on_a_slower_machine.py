"""A leader can be full because its machine is a little slower, and neither remedy then applies."""

from tests.control.test_placement import cluster, placed, settle
from tests.control.test_spreading import changes
from tests.known_bugs.expecting import known_bug, require


@known_bug("time that a host withholds is no CPU time, and a fifth of it is too little for a move")
def test_a_full_leader_on_a_slower_machine_is_relieved():
    hosts = cluster(24, 2)
    before = placed(hosts, [330_000] * 6)
    leader = before[0].plan.nodes[0]
    hosts = [each._replace(handicap=1.25) if leader.startswith(f"{each.machine}-") else each for each in hosts]
    is_moved, is_spread = settle(hosts, before)[0][0].plan.nodes[0] != leader, bool(changes((600, 0.5)))
    require(is_moved or is_spread, "the log stays on that leader, and is not spread")
