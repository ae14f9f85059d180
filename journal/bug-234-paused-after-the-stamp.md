# Bug 234: An answer is paused between its stamp and its write

## Who found it

A model that tested the fixes of serving and the relay.

## How it showed

In 6 of 28 pauses of 3.6 s, the first byte of a 1 MB answer came 3.7 to 4.0 s after its `as_of`, with `stale: false`. 0.3.0 did so
in 2 of 28.

## Cause

The age is fixed, and the answer is then joined, hashed and compressed.

## Fix

Open.

## Test

`tests/known_bugs/test_234_paused_after_the_stamp.py`, expected to fail.

## Options and wrong guesses

No fix was tried, for lack of time. Looking at the age again just before the write would narrow the gap. Nothing closes it, since
a pause can follow any last look. `as_of` is right.

## Cost

None.
