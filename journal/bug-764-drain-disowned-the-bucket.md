# Bug 764: after a drain, a cluster took itself for a copy

Found by a model that tested the fix of [bug 624](bug-624-cluster-disowns-its-bucket.md).

**How it showed.** The bucket was silent for some seconds while all three replicas were drained and stopped. The cluster then deleted nothing in its bucket, and status said so.

**Cause.** That fix made `cluster wait` bring the bucket's list of owners up to date. A drain has a gate of its own.

**Fix.** No node counts as drained while that list names none of a partition's present replicas. A leader that couldn't read the list holds up only a drain of three nodes or more.

**Rejected.** Holding up every drain then. A broken bucket would keep a failing machine in use, to avoid an alarm that one command ends.
So the alarm can still come if the bucket is down through three drains in a row, or while all three machines die in turn.

**Cost.** Such a drain waits for the bucket.

**Test.** `tests/bucket/test_draining_owners.py`.
The finder's script has no verdict now, since it resumes the bucket only after the drain.
