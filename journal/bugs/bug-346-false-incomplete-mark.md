# Bug 346: the upgrade marks some whole counts incomplete

## Who found it

The model that tested the latest fixes of plugins.

## How it showed

0.3.0 counted a lost block again from its archive, and later gave that archive up. After the upgrade, the minutes are marked
`incomplete`, although their counts are whole.

## Cause

The fix of bug 248 takes given-up minutes that were once backfilled for minutes that lost their counts. It doesn't know which came first.

## Fix

0.3.0 didn't record when an archive was given up. But its checkpoint can prove in two ways that a backfill came first, and then the minutes get no mark
(`timeline/old_losses.py`):

- The backfill is older than the archive itself, as after a later compaction.
- The block that the backfill published is still there, and only that archive had records in its minutes.

## Test

`tests/timeline/test_old_losses.py`. It builds the checkpoints by hand.

## Options and wrong guesses

Undoing the fix of bug 248 would leave lost counts unmarked, which is worse.

The first test asked for no mark wherever any block covers the minutes. That would hide real losses: a minute can have a main block and an amendment's, and lose only the first.
The test's block now has the version that a backfill gives it, and an older block must leave the mark.

## What no program can tell

Take a minute with two archives. In one history its block is lost and counted again, and later one archive is given up. In the other, the block and that archive
are lost together, and the minute is counted from the archive that is left. Both leave the same kinds of absence, span and block, and only the second lacks counts. The checkpoint can't tell them apart,
so both get the mark. A recount could clear some such minutes, by finding more in the block than in the archive that is left. It could not prove that they are whole, so it was not built.

## Cost

A mark that 0.4.0 has already made stays.
