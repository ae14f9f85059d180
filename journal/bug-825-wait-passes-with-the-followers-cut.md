# Bug 825: `cluster wait` passed while two followers couldn't reach each other

**Found by** two models that wrote none of the code. With that link cut, the command passed. When the leader was then killed, all events were refused.

**Cause.** Followers use their link only to take over, and the census never tried it.
If one of them was the coordinator, the other used to count as down, which held the command up. The fix of bug 754 took that away, and called the partition healthy.

**Fix.** The census has each replica call each other one, by a message that earlier releases know too. A log with a replica that reports only through others is "degraded".

**Cost.** Up to six calls for each log in a census. Status still doesn't show a cut between two followers of which neither coordinates.

**Test.** `tests/simulator/fleet/test_cut_followers.py`. `tests/known_bugs/test_825_status_misses_cut_followers.py` is expected to fail.
