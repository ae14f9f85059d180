# Bug 2228: after `trust-disks`, a cut did not wait for a replay that the log had to repeat

## Who found it

A model that wrote none of the code.

## How it showed

A day was billed 1000.00 for 100.00, for good.

## Cause

A cut waited only for orders that had not ended. That is the cluster's memory, and a log that has gone back still owes them. The same test hid a recount that was still owed from `cluster confirm`.

## Fix

Both go by what the log has done.

## What it cost

Nothing.

## Test

`tests/backup/test_simulated.py`

## What remains

Ordinary expiry waits only for the replay that is under way, so the oldest minutes can expire while a later one waits its turn.
