# Bug 96: two polls start a storm of takeovers

## Who found it

A model that tested polls, streams and tokens.

## How it showed

One advertiser's token asked for the last hour, and for an hour years back, in the same round. The tester saw 124 changes of
leader, or 5 GiB of memory and 6 s without a saved event.

## Cause

A serving process keeps the minutes that a view lacks as one set, and the loader asked the leader for `min(set)` to `max(set)`.
The leader builds a list of every minute in a range on its loop. The early load for a poll also ran before the check against
retention, so the old hour needn't exist.

## Fix

The loader splits a view's minutes into runs, at gaps of 20 minutes or more, which is what one look-up in a block costs. One
view's runs in a batch cost no more than one answer may (10,080 windows); the readers of the rest ask again when those are loaded.
Expired ranges are not loaded at all.

## Test

`tests/serving/test_bounds.py`: `test_two_polls_far_apart_load_only_their_own_minutes` and
`test_adjacent_polls_are_not_joined_into_one_long_load`. Both failed before. The tester's script held three times in three.

## Options and wrong guesses

Skipping expired ranges cures the script, and nothing else: two polls 89 days apart did the same. Splitting at gaps was still not
enough, since 720 adjacent polls of three hours have no gap, and make one range of 129,600 minutes. Hence the bound for each view.

Strictly contiguous runs were considered. A stream that lacks every second minute would then make thousands of ranges, each with
its own reader in the worker.

## Cost

No format changed. An advertiser that polls more than a week of distinct minutes at once waits for several batches.
