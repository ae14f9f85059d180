# Bug 260: a copy of 0.3.0's folders claimed the bucket

## Who found it

A model that tested the operator's tools.

## How it showed

An upgrade was rehearsed on a copy of the folders while the original was stopped. The copy cut its retention and deleted the
original's only raw records, with no alarm.

## Cause

0.3.0 wrote no list of owners, and the first leader to find none wrote its own.

## Fix

The upgrade of a folder compares the time at which its `identity` file last changed with the times in its files' names
(`cluster/copied.py`). In an original, files have come since. In a copy none has. Unless two replicas are originals, the cluster claims
no prefix that already held objects, and raises an alarm. The original claims it when its turn comes.

Two kinds of copy still look like their original, to this comparison: a clone of the block device,
and a copy that has run under 0.3.0 and made files there. They are part of [bug 9](bug-009-copy-deletes-objects.md).

## Test

`tests/bucket/test_copies_of_clusters.py`: copies with and without their times, and both ways out for a cluster that only moved.

## Options and wrong guesses

Waiting some days before the first deletion would outlast a rehearsal, but would delay every upgraded cluster's cuts of retention.
Asking every operator to confirm the claim would leave raw records past retention by default. Comparing a file's two times misses
`cp -r`.

## Cost

A `chown -R` or `cp -al` of stopped folders just before the upgrade looks like a copy. That cluster deletes no object until an empty
object is put where the alarm says.
