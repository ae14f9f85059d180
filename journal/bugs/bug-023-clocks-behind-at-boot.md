# Setting right the clocks that booted behind refused every event

**Found by** a model that tested ageing clusters. The machines restarted three hours behind. Once the clocks were set right, as
status advised, all events were refused, and would have been for three hours.

**Cause.** A replica measures steps from what its clock showed at its start, even if that was before the log's own time, and so
known to be wrong.

**Fix.** If the clock without the step would be behind the log, the step is no jump: the watch begins anew, and any gap
counts as downtime. Clocks that went back while running keep their old measure, so one that then overshoots is still doubted.

Forgiving only the part of the step up to log time was rejected on paper: the cluster would then wait for as long as it had been down.

**Tests.** `test_clocks_that_booted_behind_the_log_can_be_set_right` and the next in `tests/log/test_logtime.py`.

**What remains.** Clocks that boot behind by less than the downtime are believed. Their correction looks like any other step, and
takes its time or `--trust-clocks`.
