# Bug 2225: a former bucket's journal paused a finished replay again

## Who found it

A model that wrote none of the code.

## How it showed

After a restore with `--moved-from`, the epoch was paused, and the next invoice took its credit back.

## Cause

Of two activated states of an order, the one that was read last won.

## Fix

A state that has ended outranks all others, and is not paused. Since bug 2033, confirming is also refused while an epoch is paused.

## What it cost

Nothing.

## Test

`tests/backup/test_merging.py`
