# Bug 2229: an edit that was ordered while a replay was being repeated lifted that replay's block

## Who found it

A model that wrote none of the code.

## How it showed

After a restore or `trust-disks`, a minute with 100 valid clicks ended up with 1,000.

## Cause

An edit stores each minute's rules as the logs have them. It waited only for the last replay that was ordered, even a cancelled one, and not at all for one that had ended before the loss.

## Fix

It waits for the last replay that was not cancelled, and asks the partitions whether they have finished it.

## What it cost

One more round of questions for an order with `replay_from`.

## Test

`tests/backup/test_simulated.py`
