# Bug 2030: confirming a restore deleted history that was within retention

## Who found it

A model that wrote none of the code.

## How it showed

Retention was cut by mistake and set back. After a restore of the earlier backup, `cluster confirm` deleted 1,000 restored events that were 40 days old, under a retention of 90 days.

## Cause

Every change of settings records the floor that the cluster had reached, and a floor may leap there. The restore copied the latest change whole, so the old cluster's floor became a cut in the new one.

## Fix

A later change comes back with the restored logs' own floors, for raw records and for counts (`configure/leader.py`). A change that the backup already has keeps the floors that its log gives it.

## What it cost

A later cut that was meant is no longer carried out at once. The history expires at ten days a day after the confirmation, or the operator cuts again.

## Test

`tests/backup/test_simulated.py`, and the model of restores. `test_nothing_expires_until_the_confirmation` relied on the carried floor, and now orders a cut of its own.
