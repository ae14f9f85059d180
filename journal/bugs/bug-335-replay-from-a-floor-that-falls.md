# Bug 335: after `trust-disks`, a replay began at a floor that then fell

## Who found it

A model that tested the operator's tools.

## How it showed

Retention had been raised from 5 to 60 days, and a block replayed 13 days. All disks were lost. Resent events of eight days before
were counted under epoch 1, and 1000.00 was billed for 800.00.

## Cause

The fix of bug 284 lowers the first floor of a log that begins again. The new leader began the replay just before that, and a
replay's start is clipped to the floor.

## Fix

No replay begins while the floor may still fall.

## Test

`tests/configure/test_blank_log_rules.py`.

## Options and wrong guesses

Lowering a running replay's start with the floor would miss one that had already switched.

## Cost

Such a replay begins a moment later.
