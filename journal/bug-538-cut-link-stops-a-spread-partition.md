# Bug 538: one cut link stopped all answers and closings of a spread partition

**Found by** a model that wrote none of the code. With the link between a home's leader and a stripe's cut, there was no fresh answer for 83 s.

**Cause.** Every log kept its quorum through the third machine. A node that can't reach a leader complains to it through the other replicas, and the leader gives way. That failed twice here.
The complainant was a replica itself, and gave up when it could not pass on its own complaint. And a leader handed over only while it heard both followers.

**Fix.** The complainant leaves itself out. A leader with a defect hands over to a fitter follower even if it hears only that one.

**Wrong guess.** The first change alone looked sufficient, and the script failed just as before.

**Rejected, on paper.** Passing calls through a third node. Every kind of call between logs would need it, including the long ones.

**Cost.** Answers wait some seconds for the complaint. The leadership may be moved back 30 s later, and they then wait again.

**Test.** `test_a_cut_link_between_a_home_and_a_stripe_moves_a_leader` in `tests/simulator/test_recovering_stripes.py`.
