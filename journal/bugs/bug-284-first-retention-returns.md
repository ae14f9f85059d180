# Bug 284: a log that began again went by the cluster's first retention

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

Retention had been raised from 5 to 60 days, and a partition lost all three disks. After `trust-disks`, resent events of 13 days
ago were rejected, and their objects, the last copy, were deleted.

## Cause

An empty log takes its floor from the settings at the cluster's creation, and a floor never fell. The fix of bug 129 trusted that
floor for files that the log doesn't name.

## Fix

Such files, in the bucket and in `salvage/`, also stay until the retention in force has passed them (`expired_until` in
`files/strays.py`).

The first change of settings in such a log lowers its floor to what the retention in force gives, but not below the floor at the
time of that change. Until then, older events are refused and not rejected.

## Test

`tests/bucket/test_strays.py` and `tests/configure/test_blank_log.py`. The expected failure that the second replaces sent an event
from below the floor that the cluster had when retention was raised. That must stay rejected, so the new test lets 20 days pass.

## Options and wrong guesses

Each replica can't simply begin with the newest settings that it has heard of, since their floors would then differ. The record
says whether it may lower the floor, so that the logs of earlier releases read as they did.

## Cost

After a raise, unnamed files stay for the longer retention.
