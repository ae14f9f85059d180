# Bug 376: while etcd is down, a crashed node can't start

**Status:** open.

**Found by** a model that wrote none of the code. With etcd stopped, one node was killed and restarted. Its two partitions were down for all 30 s.

**Cause.** A node reads the store before it starts. And only the run that a route names may vote or lead, so a new run needs a write to the store.

**Attempt.** The proposed fix was to start from the last routes, as a follower. The simulator's nodes can do that, so I tried it there first.
The restarted replica opened its log, and the partition still had no leader after 30 s: the two sound replicas can't open a term without the store either.

So it would bring back only the node's gateway, with revocations and settings of unknown age, and it was not built into real nodes.
A fix needs replicas that agree on routes by themselves. That is another protocol, and it loses the witness against disks that go back.

**Test.** `tests/known_bugs/test_376_restart_without_etcd.py`, expected to fail.
