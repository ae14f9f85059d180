# Bug 218: `--lookalikes skip` left out every row of a one-line JSON array

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

With one row in doubt, 10 of 1,010 counted, with exit 0.

## Cause

The fix of bug 125 named rows by their line, which all rows of such a file share.

## Fix

Rows are left out by their ids.

## Test

`test_skipping_leaves_out_only_some_rows_of_one_line` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

None.

## Cost

A file with skipped rows is hashed once more.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
