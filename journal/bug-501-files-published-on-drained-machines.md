# Bug 501: files were published on drained machines

**Found by** a model that wrote none of the code. After `drain --wait`, 1,500 saved events lay only on the drained machines.

**Cause.** A stripe copies its part of a step to its replicas, and the home may publish it much later. Drains, repairs and
`cluster wait` know only published files.

**Fix.** They do know the logs. So a step or a compaction publishes a file only if two of its holders have stayed replicas of its log,
without a restart. Otherwise the file is made again. Making the gates wait for every job was rejected: it would not cover disks that fail.

**Cost.** One more call to each stripe in each step, and a repeated step if replicas change meanwhile. Neither was timed.

**What remains.** By reading, the gates can still miss a `Cutover` that is written and not yet applied. They should await `Partition.apply_written`.

**Tests.** Both cases of `tests/simulator/test_unpublished.py` fail without the fix. The finder's three scripts held in one run each.
