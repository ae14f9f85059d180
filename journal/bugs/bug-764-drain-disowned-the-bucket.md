# Bug 764: after a drain, a cluster took itself for a copy

Found by a model that tested the fix of [bug 624](bug-624-cluster-disowns-its-bucket.md).

**How it showed.** The bucket was silent for some seconds while all three replicas were drained and stopped. The cluster then deleted nothing in its bucket, and status said so.

**Cause.** That fix made `cluster wait` bring the bucket's list of owners up to date. A drain has a gate of its own.

**Fix.** No store counts as drained while that list names none of a partition's present replicas. Nor does it while a new leader can't read the list.

**What failed.** To spare drains during an outage, that leader at first held up only drains of three nodes or more. The next model got the alarm with two drains in a row, and had a drain of three gateways held up for nothing.

**Cost.** After a change of leader, a store's drain ends only once the bucket answers. Its data moves meanwhile, and a stopped node can still be removed.
Other nodes that drained beside it waited too, which was [bug 823](bug-823-drains-wait-without-a-reason.md).
The alarm still comes if all three machines die in turn within one outage of the bucket.

**Test.** `tests/bucket/test_draining_owners.py`.
The finder's script has no verdict now, since it resumes the bucket only after the drain.
