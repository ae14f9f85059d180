# Bug 145: a comma too many shifts a row's columns if its last cell is empty

## Who found it

A model that tested the clients and connectors.

## How it showed

`Acme, Inc` without quotes was loaded as the advertiser `Acme` and the campaign `Inc`, with exit 0.

## Cause

Empty cells past the header's were always dropped, for files whose rows end in a delimiter.

## Fix

They are dropped only up to the width that over half of the first 100 lines have. A wider row is rejected.

## Test

`tests/loading/test_nothing_dropped.py::test_a_comma_too_many_is_rejected_also_if_the_last_cell_is_empty`, which failed before.
The tester's script held in its one run on the fix.

## Options and wrong guesses

Rejecting every such row would refuse the exports that end each row with a delimiter. If most of the first rows have the same
stray comma, nothing in the file tells the two apart.

## Cost

One row with a trailing comma among others without is now rejected.
