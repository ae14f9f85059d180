# Bug 2340: uninvoiced counts that were lost with the disks were billed as none

## Who found it

The developer, while fixing bug 2220.

## How it showed

After all disks were lost, an invoice for an expired period without one came to 0.00, with no mark.

## Cause

The rates came back from the bucket, and said that counts were kept from the time when they were first set.

## Fix

As for bug 2220, recovered first rates get the floor of the log that takes them, once that has followed the settings. The period gets 410.

## What it cost

If the metadata store has also lost a longer retention, and the operator repeats it after the recovery, the minutes between the two floors can't be invoiced.

## Test

`tests/backup/test_simulated.py`
