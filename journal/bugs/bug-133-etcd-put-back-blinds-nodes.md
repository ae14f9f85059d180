# After etcd was put back from a snapshot, running nodes missed orders for good

**Found by** a model that tested the operator's tools. Only witnesses had been written since the snapshot, so no recovery was asked for.

**Cause.** A watch resumed at the revision of its last full read. etcd accepts a revision that it has not reached, and
then reports nothing up to there.

**Fix.** Before a watch resumes, it asks whether etcd's revision is below its own, or any key has changed between its last
change and its revision. Either makes it start over. The first question alone is not enough: a busy etcd may have passed
the revision again by then. Reading everything at each reconnection would be simpler, and would have a thousand nodes do so at once.

**Cost.** One read of keys at each reconnection. A key that was only *deleted* in that gap is not noticed, if etcd has passed the revision again.

**Test.** `test_a_watch_misses_nothing_after_etcd_was_put_back` in `tests/meta/test_failures.py`.
