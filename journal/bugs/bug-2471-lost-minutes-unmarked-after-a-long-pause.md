# Bug 2471: lost minutes have no mark if the surviving log is over ten minutes old

## Who found it

A tester who wrote none of the code, while trying the fix of bug 2221. No release had those marks.

## How it showed

One machine was down for over ten minutes, and then the other two lost their disks. After `trust-disks --accept-loss`, only the first lost minute was `incomplete`.
Ten more, which had lost 295 saved clicks, read as exact and were invoiced at 0.00 with no mark.

## Cause

The marks ended at the log time of the record `LossNoted`. But log time follows a leap of over ten minutes only once it is confirmed, and a leader logs that record before it serves.
So the record had the time of the surviving log's end.

## Fix

The record also has the present minute: the latest that the replicas' clocks allow.

## What it cost

One field of a record of level 8. If the clocks are far ahead at that moment, minutes are marked up to their time, until `kestrel cluster confirm --complete`.

## Test

`test_lost_minutes_are_marked_though_the_log_doubts_that_so_much_time_has_passed`, in `tests/backup/test_gaps.py`.

## What remains

The marks for a further log's loss end at the log time of its partition's first log. Whether that can be too early was not tried.
