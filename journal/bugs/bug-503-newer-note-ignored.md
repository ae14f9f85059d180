# Bug 503: disks that went back passed as sound after a change of leader

**Found by** a model that wrote none of the code. The volumes of all nodes and of etcd went back to a snapshot, and no machine restarted.
Saved events vanished, and status was healthy.

**Cause.** A [note in memory](../second-crash.md) belongs to one run, and was read only if the route named that run and no earlier term.
After a change of leader, the route that came back named runs whose notes were replaced, or were of a later term. The best evidence was thrown away.

**Fix.** Each machine keeps one more note for each log, which belongs to no run: the term and position of the last commit that it saw.
A reply to a fence carries it. A note of a later term than the route's shows that the store has gone back, so no log of that term counts as whole.
The partition waits for the true disks, or for `trust-disks`.

The note is stored under the cluster's id, since a restored cluster may use the same folders. It counts only on a machine that the route names as a voter,
since a store that has gone back may use a stripe's number again.

**Cost.** One more write of 64 bytes to shared memory for each commit, which was not timed. `Fenced` has one more field at its end, which earlier releases ignore.

**Test.** The cases "later term" in `tests/log/test_remembered_commits.py`.
