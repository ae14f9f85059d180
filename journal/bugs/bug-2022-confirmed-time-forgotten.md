# Bug 2022: a crash forgot that a client had confirmed the time

**Fixed.** Found by a model that wrote none of the code.

**How it showed.** After three hours of real downtime, a Python reader stated its clock once and went on polling. The leader of partition 0 crashed half a second later. Answers stayed stale.

**Cause.** Only that leader had heard the time, in memory. Log time moves only after 10 s of probation, so nothing recorded it until then. A client states its clock again only after it has failed or been idle.

**Fix.** A gateway tells all three replicas of partition 0, and repeats that until two have heard. Doubting leaders already asked all three.
If all three restart, a polling client's requests fail, so it states its clock again.

**Not chosen.** A record in the log would need a new level, and a stop for an upgrade is just when the cluster is below that. A `Date` on every request would spoil the caches of heads and polls.

**Cost.** Three small calls in place of one, at most once a second for each gateway process, and only after a client has stated its clock.

**Test.** `test_a_stated_time_reaches_most_replicas_so_that_no_crash_forgets_it` in `tests/node/test_stated_clocks.py`.
The early page of `test_other_clocks.py` once failed with these symptoms. A change of leader during its start would explain that, but it is not proven.
