# A leader that couldn't fork kept the lead, and saved nothing

**Found by** a model that tested the core. The leader was at its limit of processes before it had forked its sandbox. For the
100 s of the test every request failed, beside two sound replicas.

**Cause.** Screening turned events away and tried again for ever. A replica's fitness took no notice.

**Fix.** After three failed jobs in a row, or 30 s in one job, the leader gives way for two minutes, and status says why. The
second limit is for a worker that is frozen, which takes a minute to be replaced; no test covers it. One failure isn't enough, since a killed
worker is replaced sooner than a leader.

**Cost.** A change of leader, also when a search for the events that hang a rule takes over 30 s.

**Test.** `test_a_leader_that_cannot_start_its_sandbox_gives_way` in `tests/counting/test_shortages.py`.

Under a real `RLIMIT_NPROC` the first request now succeeds, since its gateway follows the change of leader. We took that at first
for a script that no longer met the shortage; the leader's log and a run against 0.3.0 showed that it does.
