# Bug 388: a spread partition's raw log waits for the slow path

## How it showed

The history check failed with `--spread` and seed 108. Five reads of the raw log, for minutes that were 40 days old, still waited 90 s after `hang-workers`.

## Cause

`/v1/log` first had the stripes archived, whichever minutes it read. That needs a step. A hung worker is replaced a minute after it gets a job, so
the minute of the `log` worker begins only when that of the `step` worker has ended. With both frozen, a read took 61 s on one log, and 128 and 129 s on three.

## Fix

Partly open. A read of old minutes now needs no step unless the stripes hold late events, and that read takes 64 s. But one late event of any day brings the wait back,
and real traffic always has some. The read could skip the step if the stripes hold nothing for its minutes. Or a node that finds one hung worker could probe its others.

## Test

`tests/known_bugs/test_388_raw_log_waits_for_a_step.py`. It passes on one log.
