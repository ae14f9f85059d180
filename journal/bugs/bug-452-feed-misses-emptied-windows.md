# Bug 452: an accepted loss could empty windows without a new version

## How it showed

`test_the_feed_sends_a_loss_for_advertisers_that_only_old_blocks_name` waited 60 s in vain for emptied windows, with 0.1.0's files, in one of three runs of the whole suite. It was marked as an expected failure for a while.

## Wrong guesses

That it came from 0.1.0's format, or from the order in which files are given up. Sixteen shuffled orders, with pauses of 0 to 0.9 s, all passed.

## Cause

It was found by reading, and 0.4.0 has it too. The backfiller listed all groups of absent files, and then tried them in turn. A `Backfill` names `Timeline.switched`, so that any change to an absence voids it. But that was read
when a group's turn came, and not when the list was made. If an operator gave up a block while an earlier group was being tried, its backfill used the absence from before, which had no minutes to recount.
So the block was gone, and no span got a new version. Readers saw the counts drop under the old version, and the feed sent nothing.

## Fix

`switched` is read with the list. A test in `tests/changes/test_gone_windows.py` gives the block up at that very moment. That this is what the first test met is an inference: it explains a feed that answers, but stays silent.

## Beside it

In the same run, a test of the scrub counted one damaged copy twice. The scrub and a reader can check a copy at the same time, and each reported it. A copy is now reported once for each time of change.

## On real nodes

A model that wrote none of the code showed it with delayed links, in 5 runs of 7. With the fix, that case held in 11 runs of 12. The other had no verdict: its minutes stayed unreadable for 120 s,
as in 3 of 13 runs before the fix. That is the script's mistake. In 24 more runs it happened once, in the only run in which blocks were merged after the script had listed its files.
Status named the merged block and the command that gives it up. After that command, every minute could be read.
