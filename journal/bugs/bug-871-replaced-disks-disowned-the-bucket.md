# Bug 871: replacing disks under a full bucket made a cluster take itself for a copy

Found by a model that wrote none of the code.

**How it showed.** The bucket refused writes. `cluster wait` passed after each of three new disks. The cluster then deleted no expired object.

**Cause.** The census tried to write the new folder into `owners/PARTITION`, and ignored a failure. The fix of bug 764 guarded only drains.

**Fix.** The census fails, with the cause, until the list names every replica's folder. A cluster that knows itself to be a copy is exempt.

**Options.** The drain's test compares nodes' names, so it would pass a new folder under an old name.

**Cost.** `cluster wait` now fails if the bucket can't take the list, even while it holds no object.

**Test.** The second of `tests/bucket/test_half_working_buckets.py`.
