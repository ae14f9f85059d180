# Bug 770: a read of a view waited for paused workers

Found when a model that wrote none of the code repeated the [outside check](../outside-check-of-0.6.0.md) on `ca9b5d40`.

**How it showed.** Of 2,816 reads, two took 5.9 and 6.3 s, where that check allows 3 s. Both read a view, without a cursor, while a node's workers were paused for 5.9 s.

**Cause.** Such a read runs in the leader's `scan` worker. Since [bug 170](bug-170-hung-read-worker.md), replicas stood in for a stalled worker, but only for reads
with a cursor. Any other long read waited until the worker went on, or was replaced after a minute. A stopped fork server was not noticed at all.

**Fix.** A leader whose worker hangs confirms its lead, and gives the gateway its watermark (`Vouch`, from level 6 on). A follower that has reached that position
lacks nothing that anyone has seen, so it answers, and the leader's age bounds its own. A stopped process counts at once, and a silent one after 2 s.

**Other options.** Replacing the worker sooner would end reads that wait for the bucket, and needs the fork server. Sending it `SIGCONT` would cure only one kind of hang.

**Cost.** While a worker is silent for over 2 s, also for a slow bucket, followers repeat its slow reads and count the open windows.

**Test.** `test_also_a_read_of_a_view_without_a_cursor` in `tests/serving/test_frozen_worker.py`. Before the fix, neither case got an answer in 40 s.
After it, 20 reads took 0.7 to 2.1 s on a busy machine, and none was stale. The outside check was not repeated.
