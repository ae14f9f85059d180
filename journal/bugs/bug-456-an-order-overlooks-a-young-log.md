# Bug 456: `trust-disks` overlooked a replica with a young log

`tests/node/test_awaited_replicas.py` failed once in a full run. After a power cut, status gave a running replica's position as 0 for a minute.

## Cause

A replica reported the last position that it had applied. After a restart without a leader, that is its checkpoint's, and a log has no checkpoint before its first step.
An accepted loss waits for each running replica whose position is not 0. So it could go on without that replica, if it was slow to answer, and give up more than it had to.
Before stripes, only a new cluster had such logs. Now every resize makes some.

## Fix

A replica that has applied nothing reports the end of its log. The test is unchanged, and a second one cuts the power before any checkpoint.

We could have made the test wait for a checkpoint, which would have hidden the bug. Awaiting every running node would also await one whose log is unreadable, and so never end.
