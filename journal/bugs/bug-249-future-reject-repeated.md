# Bug 249: a reject for its time was written again on each import

## Who found it

A model that read the fixes of imports.

## How it showed

Two runs of a file with a future and an expired row left four rejects.

## Cause

The reason names the cluster's clock, so no two runs gave the same line.

## Fix

Lines are compared without that time.

## Test

`test_a_reject_that_names_the_clock_is_written_once` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Leaving the whole reason out would hide that a row is now rejected for another.

## Cost

None.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
