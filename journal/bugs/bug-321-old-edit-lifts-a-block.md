# Bug 321: an edit that 0.3.0 had staged could lift an older block

## Who found it

A tester's model read it in the code, and the model that fixed epochs reproduced it on a stored order.

## How it showed

Such an order was activated as history-only, although an older epoch had been activated after it was staged.

## Cause

The fix of bug 243 relies on a field that 0.3.0 didn't write, and took its absence for a whole rule set.

## Fix

An order without that field is taken for an edit, unless it is an undo.

## Test

The last test of `tests/node/test_ordering.py`.

## Options and wrong guesses

Only an edit of several rule sets can be told from a whole set, so refusing only those would miss most.

## Cost

A whole rule set that 0.3.0 staged, and that was overtaken in this way, gets 409 too, and must be ordered again.
