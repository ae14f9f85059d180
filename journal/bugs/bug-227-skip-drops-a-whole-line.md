# Bug 227: `--lookalikes skip` dropped every row of a one-line JSON array

## Who found it

A model that tested the fixes of imports.

## How it showed

Ten rows were imported, one was deleted and 990 were appended. The advised flag exited 0, and 10 of 1,000 rows counted.

## Cause

Rows in doubt were kept as line numbers, and such an array has one line. This is bug 218, which a second tester found by itself.

## Fix

That of bug 218: rows are left out by their ids.

## Test

That of bug 218, in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

The wrong guess was that a line holds one row.

## Cost

None beyond that of bug 218.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
