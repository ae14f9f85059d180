# Bug 538: one cut link stopped all answers and closings of a spread partition

**Found by** a model that wrote none of the code. With the link between a home's leader and a stripe's cut, there was no fresh answer for 83 s.

**Cause.** Every log kept its quorum through the third machine. A node that can't reach a leader complains to it through the other replicas, and the leader gives way. That failed twice here.
The complainant was a replica itself, and gave up when it could not pass on its own complaint. And a leader handed over only while it heard both followers.

**Fix.** The complainant leaves itself out. A leader with a defect hands over to a fitter follower even if it hears only that one.

**Wrong guess.** The first change alone looked sufficient, and the script failed just as before.

**Rejected, on paper.** Passing calls through a third node. Every kind of call between logs would need it, including the long ones.

**The second fix.** I believed that the leadership returned every 30 s. It doesn't, since the complaint is repeated: three real nodes had one pause, of 6.4 s, in 170 s.
But the complaint named one log, and balancing gave the same node others. With five simulated machines and five stripes, that caused two more pauses in 40 s.
A node now gives way in all logs of that partition. In 16 simulated shapes, of 3 to 6 machines and stripes, none paused again in 90 s.

**Cost.** Answers wait some seconds for the complaint. While the link is cut, and for 30 s more, that node leads none of the partition's logs.
A new stripe's first leader, or the winner of an election, may still be that node for a moment.

**Test.** `test_a_cut_link_between_a_home_and_a_stripe_moves_a_leader` in `tests/simulator/test_recovering_stripes.py`.
`test_a_link_that_stays_cut_pauses_answers_only_once` in `tests/simulator/fleet/test_cut_home.py` fails on five machines without the second fix.
