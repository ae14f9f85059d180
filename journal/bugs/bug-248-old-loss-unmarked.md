# Bug 248: a loss that 0.3.0 had accepted had no `incomplete` mark

## Who found it

A model that tested the operator's tools.

## How it showed

Under 0.3.0, 100 late events were given up with an archive. After the upgrade their day was exact and unmarked, and so was its
invoice.

## Cause

Only applying the record of the loss made the mark, and a checkpoint had passed that record.

## Fix

Reading a checkpoint or backup of an earlier format marks the minutes of every archive that was given up while late events waited
for it. It also marks given-up minutes that lie in a span of amendments. Only a backfill made those, and it took such minutes only
if they had lost their counts.

Minutes that expired before the upgrade get no mark. That is a stated limit.

## Test

`tests/timeline/test_old_losses.py`. In a cluster of 0.3.0 that gave up an archive with its block, the minute was marked after the
upgrade. With the archive alone, it was not.

## Options and wrong guesses

It was first thought that counts lost with their archive left no trace. Marking the minutes of every archive that was given up would
call many right counts incomplete. The tester also suspected that replicas whose checkpoints lie on both sides of such a record give
its windows different versions. That was not run.

**Given up** for expired minutes, since no fix is possible: expiry drops the absence and the span, and the log's records are gone,
so nothing tells those minutes from ones without events.

## Cost

The mark comes without a new version, so a follower of the feed doesn't hear of it. Minutes that were rightly recounted after one
loss, and whose archive was given up in a later one, are marked too.
