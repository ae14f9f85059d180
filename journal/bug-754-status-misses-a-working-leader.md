# Bug 754: with one link cut, status says that a working log has no leader (open)

**Found by** a model that wrote none of the code. On five machines, it cut the link between the coordinator and a stripe's leader.
Status said "has no working leader" and "not answering, which stops partitions", while reads stayed fresh. It also showed with 0.5.0 at both ends of the link.

**Cause.** It lasts if the coordinator is also a replica of that log.

1. Status knows a node only by its check-ins. So the coordinator takes the leader for down, and `diagnosis._partition` calls a log without a leader's report unavailable.
2. The coordinator plans another leader. But `Leader._hand_over` follows a plan only while both followers vote, and one of them is cut off.
3. The third replica still hears the leader, so no takeover happens, and those two go on committing.

The coordinator's own replica adds that saved events "may be missing", and that another replica should be brought back. Neither is so.

**Wrong guess.** It looked like a fault of stripes, but one log does the same. In the fleet simulator, both kinds kept their leader and kept committing, and the cluster was still "unavailable" 180 s after the cut.
Asked at the leader, which can't reach the coordinator, status was "unavailable" too, and called the coordinator down.
If the coordinator held no replica, the leader had moved within 5 s, and status was "degraded" from 10 s on.

**A fix** was not tried. Status would have to take a follower's word that its leader commits in the current term, and name the cut link.
It would still lack the leader's report, which has the lag, the exact minutes and the missing copies, unless another node passed check-ins on.
`trust-disks` goes by the state "unavailable", so a follower's outdated word must not hide a real outage.

**Test.** `tests/known_bugs/test_754_leader_cut_off_from_the_coordinator.py` is expected to fail, for one log and for a stripe.
