# Bug 2230: `--moved-from` never deleted the former journal's block lists

## Who found it

A model that wrote none of the code.

## How it showed

A list of 1,000 addresses stayed in the former bucket after its order had expired.

## Cause

Only the present journal was ever tidied.

## Fix

Whenever an order changes, the recorder deletes from the former journal the lists and orders that the present one has let go.

## What it cost

Two listings of the former bucket for each change of an order.

## Test

`tests/backup/test_simulated.py`

## What remains

The journal of a cluster that was restored from is never tidied, since that cluster may still run. Delete its prefix by hand.
