# Bug 388: a spread partition's raw log waits for the slow path

## How it showed

The history check failed with `--spread` and seed 108. Five reads of the raw log, for minutes that were 40 days old, still waited 90 s after `hang-workers`.

## Cause

`/v1/log` first had the stripes archived, whichever minutes it read. That needs a step. A hung worker is replaced a minute after it gets a job, so
the minute of the `log` worker begins only when that of the `step` worker has ended. With both frozen, a read took 61 s on one log, and 128 and 129 s on three.

## Fix

A read of old minutes needs no step unless the stripes hold late events. That alone was not enough, since real traffic always has some. So each stretch also names the hours of
its late events, up to eight, and a read waits only if they touch its range. One range for all of them was rejected: two events, of last month and of this hour, would cover everything between.

A read of the open windows, or of an hour that has just had late events, still waits for a step. Its records are in the stripes' logs, which only a step reads.
The history check found the two minutes again that way, with seed 211. So once a worker has been silent for a few seconds, the node gives its idle workers an empty job, and their minutes run at once.
Ending them all was rejected, since a sound `step` worker would lose its fold.

## Tests

`tests/node/test_stripes.py` reads yesterday while the step's workers are frozen. `tests/simulator/test_stripes.py` has the boundary.
