# Bug 278: stray quotes still joined rows that left out their last cell

## Who found it

A model that tested the fix of bug 261.

## How it showed

Under `publisher,note,added`, the rows `p1,"farm` and `p2,banner 5"` blocked only p1, with exit 0.

## Cause

That fix looked for as many delimiters as the heading has.

## Fix

The joined row's own number of cells counts, if it is lower.

## Test

The last test of `tests/cli/test_stray_quotes.py`.

## Options and wrong guesses

None.

## Cost

A few more real remarks of several lines are refused.
