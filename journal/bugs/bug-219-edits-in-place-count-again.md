# Bug 219: `--make-ids` still billed rows again after edits in place

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

A file with one more column, or converted to Parquet, counted 20 of 10. With its last two rows edited, it counted 12.

## Cause

Rows were compared by number and time only before a row that was known, and their content covered the columns that no field reads.

## Fix

Number and time are compared for all rows of a file of which any is known. A file is also in doubt if every row matches an event
in its number and in every known field.

## Test

The changes "last two edited" and "a column added" in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Comparing number and time for any file would refuse the reports of two campaigns that have a row for each minute. The fix of
[bug 236](bug-236-converted-file-counts-again.md) accepts that, and replaces the rule that every row must match.

## Cost

One more mark for each row.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
