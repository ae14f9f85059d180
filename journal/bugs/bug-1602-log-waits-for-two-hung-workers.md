# Bug 1602: a read of the raw log waited over 90 s for hung workers

**Open.** It was seen once, and has no test.

## Who found it

`python -m checks.history --seed 1603 --etcd --machines --spread --nodes 4 --partitions 2 --duration 200 --rate 2000 --faults kill-workers,hang-workers,power-cut,pause,cut-off,slow,urgent-rules`,
at a load average of 90, with [the new paths forced on](../outside-check-of-reads-and-rounds.md).

## How it showed

All workers of one node were stopped. After 90 s six reads still waited, and the one that was named was of a raw log. None was a poll of counts. The node had replaced its step worker after about 66 s.

## Likely cause

This comes from reading. A spread partition's log is read only after a step has archived the stripes' late events, and a worker is replaced 60 s after it was given a job.
So the read waits a minute for the step worker, and only then gives the `log` worker its job, and waits another. 0.6.0 has the same two waits.
