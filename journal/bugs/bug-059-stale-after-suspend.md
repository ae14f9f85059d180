# Bug 59: after a suspend, streams call old counts fresh

## Who found it

A model that tested disks, clocks and old clusters.

## How it showed

After 13 s of suspend, a stream's messages said `stale: false`.

## Cause

A gateway aged its snapshot by `time.monotonic`, which stands still in a suspend. The log already allowed for that.

## Fix

Ages of streams, polls and long reads are measured by `CLOCK_BOOTTIME`, from before the request to just before the write. Timers
keep the monotonic clock.

## Test

`tests/serving/test_suspend.py`; all three cases failed before. `test_messages_that_follow_a_pause_state_their_own_age` now moves
the new clock, with the same assertion.

## Options and wrong guesses

The wall clock would do too, but it can be set back.

## Cost

One more reading of a clock for each round of fetches.

`GET /v1/spend` still measured an answer's age by the monotonic clock, as a model that read this fix noticed. It now uses the same
clock as the streams. That part has no test of its own.
