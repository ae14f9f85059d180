# Bug 346: the upgrade marks some whole counts incomplete

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

0.3.0 counted a lost block again from its archive, and later gave that archive up. After the upgrade, the minutes are marked
`incomplete`, although their counts are whole.

## Cause

The fix of bug 248 takes given-up minutes that were once backfilled for minutes that lost their counts. It doesn't know which came first.

## Fix

Open. No fix was tried, for lack of time.

## Test

`tests/known_bugs/test_346_false_incomplete_mark.py`. It builds the checkpoint by hand.

## Options and wrong guesses

Undoing the fix of bug 248 would leave lost counts unmarked, which is worse.

## Cost

None.
