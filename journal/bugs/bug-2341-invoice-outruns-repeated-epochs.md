# Bug 2341: after `trust-disks`, an invoice was issued before the lost replays were repeated

## Who found it

The model of restores, at seed 322.

## How it showed

Without a bucket, clicks that a finished replay had blocked were billed: 7.00 for 3.00. Only the next invoice would have credited them.

## Cause

Only `cluster confirm` waited for the epochs, and only if something was held.

## Fix

After an accepted loss, invoices get 503 until the partition has finished every activated epoch that is not paused. It then notes that in the metadata store.

## What it cost

Invoices wait for those replays. Pausing an unfinished one lets them pass.

## Test

`tests/backup/test_simulated.py`
