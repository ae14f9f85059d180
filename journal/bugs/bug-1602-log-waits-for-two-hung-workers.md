# Bug 1602: a read of the raw log waited over 90 s for hung workers

## Who found it

`python -m checks.history --seed 1603 --etcd --machines --spread --nodes 4 --partitions 2 --duration 200 --rate 2000 --faults kill-workers,hang-workers,power-cut,pause,cut-off,slow,urgent-rules`,
at a load average of 90, with [the new paths forced on](../outside-check-of-reads-and-rounds.md).

## How it showed

All workers of one node were stopped. After 90 s six reads still waited, and the one that was named was of a raw log. None was a poll of counts. The node had replaced its step worker after about 66 s.

## Cause

It was first put down to two minutes in a row: one for the step worker, and then one for the `log` worker. That was wrong, since [bug 388](bug-388-raw-log-waits-for-a-step.md) had made those run at once.

But they don't begin together. Workers are looked at every 5 s. It takes two looks to find the first silent, and only then do the idle ones get their empty job. So the `log` worker's minute ended 10 s after the step worker's,
at about second 76. That left a new process at niceness 10 about 14 s for six reads, on a machine with a load of 90. This comes from reading the code, and the run was not repeated.

## Fix

When one worker is replaced for hanging, so is every other that has been silent for half as long.

## Test

`tests/node/test_workers.py` stops two workers, and reviews them by a fake clock.
