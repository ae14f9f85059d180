# Bug 339: a light advertiser's fourth and fifth read got 429 after 6.5 s

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Behind five exports, two of an advertiser's five small reads were refused after 6.4 to 6.7 s.

## Cause

The fix of bug 294 spared only three waiting reads from the last resort.

## Fix

The last resort applies only to an advertiser with a crowd, or that has just been refused. A gateway now says so of overdue reads too.
The tester's script then held in its one run.

## Test

`test_a_light_readers_few_jobs_wait_out_any_exports` in `tests/node/test_fair.py`, with 3, 5 and 12 reads.

## Options and wrong guesses

None.

## Cost

Such reads wait for the exports: 14 s in that run.
