# Bug 402: a stripe's worker goes on from a step that its home has forgotten

## How it shows

`python -m tests.simulator --going-back` found it in one seed of 200. After `trust-disks` on a home, a stripe's next step raised a `ValueError`. Had the sizes fitted, it
would have archived its events with other events' verdicts. That was not seen.

## Cause

A worker keeps the verdicts of an unpublished step, and reuses them when the step is run again. That assumes the same events at the same positions. A home that has lost records
gives them other positions. The worker dropped its verdicts when its stripe became broken, but only a round says so, and a step could come before the first round.

## Fix

After an accepted loss, no step runs until a round has found all surviving stripes broken. And a broken stripe's worker never goes on from an earlier step, since it may lose events a second time.
That case was reasoned, and has no test of its own.

## Test

`test_a_stripes_worker_does_not_go_on_from_a_step_that_its_home_has_forgotten`, in `tests/simulator/test_home_goes_back.py`.
