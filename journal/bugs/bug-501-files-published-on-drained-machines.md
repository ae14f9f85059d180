# Bug 501: files were published on drained machines

**Found by** a model that wrote none of the code. After `drain --wait`, 1,500 saved events lay only on the drained machines.

**Cause.** A stripe copies its part of a step to its replicas, and the home may publish it much later. Drains, repairs and
`cluster wait` know only published files.

**Fix.** They do know the logs. So a step or a compaction publishes a file only if two of its holders have stayed replicas of its log,
without a restart. Otherwise the file is made again. Making the gates wait for every job was rejected: it would not cover disks that fail.

**Cost.** One more call to each stripe in each step, and a repeated step if replicas change meanwhile. Neither was timed.

**The gates** could also miss a `Cutover` that was written and not yet applied: a check of leadership needs no disk, and so overtakes the commit.
They now await `Partition.apply_written`, which costs them one commit at most. `tests/storage/test_gates.py` and the drain's test in
`tests/simulator/test_recovering_stripes.py` fail without that.

**Tests.** Both cases of `tests/simulator/test_unpublished.py` fail without the fix. The finder's three scripts held in one run each.
