# Bug 284: a log that began again went by the cluster's first retention

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

Retention had been raised from 5 to 60 days, and a partition lost all three disks. After `trust-disks`, resent events of 13 days ago
were rejected, and their objects, the last copy, were deleted.

## Cause

An empty log takes its floor from the settings at the cluster's creation, and a floor never falls. The fix of bug 129 trusted that floor
for files that the log doesn't name.

## Fix

Such files, in the bucket and in `salvage/`, now also stay until the retention in force has passed them (`expired_until` in
`files/strays.py`). That the resent events are rejected is open, for lack of time.

## Test

`tests/bucket/test_strays.py`, and `tests/known_bugs/test_284_first_retention_returns.py` for what remains.

## Options and wrong guesses

Left to try: the first `Configure` of a log that began again lowers its floor, if nothing has expired from it. Spans, books and readers
all assume that a floor never falls. Each replica can't simply
begin with the newest settings that it has heard of, since their floors would then differ.

## Cost

After a raise, unnamed files stay for the longer retention.
