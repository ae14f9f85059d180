# Bug 2223: after `trust-disks`, minutes of an epoch with a long list were billed under the rules before it

## Who found it

A model that wrote none of the code.

## How it showed

The minute was billed 1000.00 for 100.00. The epoch read `active`, status was clean, and the list lay in the bucket.

## Cause

A partition passed over a recount whose list it lacked, as if none were owed. Only a restore took lists from the journal.

## Fix

After an accepted loss, a partition takes the lists that it needs from its journal, or from a copy on any node. If one is gone, it holds its invoices and names the epoch.

## What it cost

After such a loss, a recount that lacks its list waits for the bucket, and later replays wait behind it.

## Test

`tests/backup/test_later_orders.py`
