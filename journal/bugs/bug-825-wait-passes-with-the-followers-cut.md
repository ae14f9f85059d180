# Bug 825: `cluster wait` passed while two followers couldn't reach each other

**Found by** two models that wrote none of the code. With that link cut, the command passed. When the leader was then killed, all events were refused.

**Cause.** Followers use their link only to take over, and the census never tried it.
If one of them was the coordinator, the other used to count as down, which held the command up. The fix of bug 754 took that away, and called the partition healthy.

**Fix.** The census has each replica call each other one, by a message that earlier releases know too. A log with a replica that reports only through others is "degraded".

**Cost.** Up to six calls for each log in a census.

**Status** at first stayed healthy if neither follower coordinated. Now each follower calls the other every 2 s, by the same message, and names it in its check-ins after three failures in a row.
Status then calls their logs "degraded", and names the link. Plans don't go by it.
A report outlasts its cause by up to one round, so it counts only once both nodes have checked in for 8 s without a gap or a restart.

**Rejected, on paper.** Calls made when status is asked: their cost grows with the askers, and each answer would wait for a timeout.
The pings that find slow machines: they reach only six peers, and decide moves.

**Cost of that.** One call every 2 s in each direction between two followers, however many logs they share, and a connection that stays open. Beyond 125 nodes with replicas, rounds grow longer with the check-ins.
A cut shows after up to 13 s, and a new coordinator misses it for its first 8 s. A cut between two nodes of earlier releases doesn't show.

**Result.** On five real nodes, a rolling upgrade from 0.5.0 blamed no link. A cut showed after 7 s, and ended 3 s after it was mended. No leader changed.

**Test.** `tests/simulator/fleet/test_cut_followers.py`.
