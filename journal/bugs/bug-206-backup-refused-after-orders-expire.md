# Bug 206: a backup could not be updated once an order had expired

## Who found it

A model that tested the operator's tools.

## How it showed

Every update exited with 1: "the cluster has lost epoch 2, which the backup holds".

## Cause

The fix of bug 32 replaces an expired order with a stub that is not activated and has no rules, which `backup/succession.py` took
for a loss.

## Fix

An expired order continues any order of its number.

## Test

`tests/node/test_expiring_orders.py` updates a backup that was taken before the orders expired. It had only taken a new one.

## Options and wrong guesses

None.

## Cost

None.
