# Bug 754: with one link cut, status said that a working log had no leader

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

**Fix.** A replica that misses the coordinator sends its check-ins through two fellow replicas too. They expire as soon as direct ones.
Only status goes by them, so plans still move work off that node. A gateway that misses the coordinator gets that node's check-in through the deputies.
Status is then "degraded", and names the link. With two replicas out of step, such a log counts as working only while its leader hears a second voter and saves.
Under such a leader, a replica that calls for a takeover is said not to hear the leader, with no word of missing events.

**Rejected, on paper.** A follower's word for its leader: status would lack the lag, the exact minutes and the missing copies.

**What failed.** The first version asked that the third replica be in step. On real nodes it said "unavailable" once, 2 s after the cut, probably while that replica warmed up as the new standby.
The new messages also shifted a seeded test of stripes, which then found an older flaw: a challenger that had lost the election slept out its turn, and was "unknown" meanwhile. It now stops waiting.

**Result.** On three real nodes with three partitions, all three gateways said "unavailable" 25 s after the cut. Now none did at any time, in three runs of three.
When the third node was killed as well, the coordinator said "unavailable" within 3 s.

**Cost.** While it misses the coordinator, a replica sends two more messages for each check-in. Earlier releases drop them, so the bug remains until the three nodes are upgraded.
A node without a replica is still called "not answering" if only its link to the coordinator is cut.

**Test.** `tests/simulator/fleet/test_cut_from_the_coordinator.py`, for one log and for a stripe.
