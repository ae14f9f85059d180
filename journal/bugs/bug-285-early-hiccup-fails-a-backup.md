# Bug 285: with a replay staged, a short outage failed a long backup

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

A staged block was out of reach for 4 s early in a backup that took longer than `--timeout`. It copied all the rest, and failed with that
old error.

## Cause

The fix of bug 258 counted the wait from the first failure, and judged it after the whole round.

## Fix

The wait runs from the end of that round, and only a later round that has failed again can end it.

## Test

`test_a_draft_that_was_away_early_in_a_long_round_is_asked_for_again` in `tests/node/test_drafts.py`.

## Options and wrong guesses

None.

## Cost

None.
