# Bug 107: a top stream from the last possible minute hangs

## Who found it

A model that tested polls, streams and tokens.

## How it showed

`/v1/counts/stream?top=1&from=` the last minute got no answer, and the leader logged a traceback for each retry.

## Cause

The top was ranked over `[start, max(start + 1, end))`, and `start + 1` no longer fits in 32 bits.

## Fix

A top that begins after the last minute that can hold events is empty, with no query. It is chosen again once a campaign turns up.

## Test

`tests/serving/test_bounds.py::test_a_top_stream_from_the_last_minute_begins`, which failed before. The tester's script held three
times in three.

## Options and wrong guesses

Lowering the last allowed minute by one would have hidden the needless query.

## Cost

None.
