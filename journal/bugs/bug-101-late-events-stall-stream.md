# Bug 101: a trickle of late events froze a large advertiser's stream

## Who found it

A model that tested the part "serving".

## How it showed

With 20,000 campaigns a minute, two late events every few seconds, 55 and 15 minutes old, held back the stream's live counts,
and those of other streams in its partition.

## Cause

A cutover named one range for each advertiser, so every minute between the changed ones was loaded and sent again. That took
longer than the next amendment needed to come. The loader also put the large advertiser first each time, and it filled each
reply.

## Fix

A cutover also names the runs of amended minutes (`Cutover.amended_runs`): up to 64 for an advertiser, and 8,192 in all. What a
full reply left out is loaded next.

## Test

`tests/serving/test_late_trickle.py` checks what is sent again, and who is served. It replaces a timed test that a fast machine
passed without the fix. The tester's script holds.

## Options and wrong guesses

Comparing amendments' marks on each load would need no new field, but a cache doesn't keep its streams' exact windows.

Late events that change most of such an advertiser's minutes every few seconds still give its own stream more than it can carry.
Its messages then state their age.

## Cost

A field in the log's cutovers, of about 12 bytes a run.
