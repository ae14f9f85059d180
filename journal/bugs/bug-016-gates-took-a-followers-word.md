# The gates passed while a follower could not save

**Found by** a model that tested the log, and one that tested full disks. `cluster wait` and `/healthz` passed while a
follower's disk hung or was nearly full, or its acknowledgements never reached the leader. Stopping the next machine then
stopped all saving. With the cut link, status was healthy too.

**Cause.** A follower called itself in step if it heard the leader and held, in memory, all that was committed. None of
that shows that it adds to a commit.

## Fix

`partition/saving.py` serves both gates. The node looks at its free space, and asks the leader of each of its partitions
whether it has synced, as a voter, a record that was written after the question. An idle leader writes a tick for that, at most
one in 90 ms. `/healthz` takes no token, so requests that wait together share one check, which began after they came.

For status, each heartbeat says how far the leader has seen the follower sync. A replica for which that stands still for
3 s is out of step, and says whether its disk or its link is at fault. The leader judges its own disk in the same way.

| Option, weighed on paper | Verdict |
|---|---|
| Only the heartbeats' figure | No new calls, but the gates would pass for the first 3 s of a fault. |
| Wait for the next regular tick | No new calls either, but half a second for each `/healthz`. |

`kestrel up` waited for `/healthz`, and would have hung on one full disk. After 5 s it accepts any nodes that have rejoined.

## Test

`tests/control/test_cannot_save.py` begins each of the three faults just before each gate is asked.

## Cost

`/healthz` now takes a commit's time, and up to 0.1 s more when it is asked repeatedly. It fails while a sync takes over 1.5 s.
