# Bug 872: the lag was 0 while the clocks were behind log time

Found by a model that wrote none of the code.

**How it showed.** Answers were stale, but status said "lag 0 ms" and called the partition healthy. `KestrelCountsStale` could not fire.

**Cause.** The report turned an unknown age into 0.

**Fix.** The lag is then the distance between the clocks and log time, and at least 3,001 ms, so whatever reads it finds the partition stale. Status
doesn't call that figure an age; its `clocks:` warning gives the cause.

**Options.** A null would be plainer, but programs expect a number there (bug 767).

**Cost.** The partition is degraded meanwhile, so `cluster wait` fails, as it does for any other stale partition.

**Test.** `test_the_lag_counts_as_stale_while_the_clocks_are_behind` in `tests/simulator/test_new_log.py`.
