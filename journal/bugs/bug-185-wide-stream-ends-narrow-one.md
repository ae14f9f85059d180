# Bug 185: one reader's wide stream ended another's narrow one

## Who found it

A model that tested the fixes of serving and of the gateway.

## How it showed

A stream from the present minute ran well, until another reader opened that advertiser's default stream, which was too large. Both
got 422, with the advice to use a later `from`. 0.3.0 does the same.

## Cause

A gateway fetches an advertiser's windows once, from the earliest start of its streams, and failed them all if that was refused.

## Fix

Only the streams with the earliest start fail. The others are fetched again without them.

## Test

`test_a_stream_that_is_too_wide_ends_no_narrower_one` in `tests/serving/test_bounds.py`, which failed before.

## Options and wrong guesses

The leader could say which start would fit, but that needs a new field for a rare case. A view that has grown past its 192 MiB
still ends all its streams, since only that frees it; no test has shown that to harm a narrow one.

## Cost

One refused fetch for each start that is too early.
