# Bug 228: Naming the original too hid that its copy was imported

## Who found it

A model that tested the fixes of imports.

## How it showed

A file of 1,000 rows was imported, and then again with a copy that lacked one row, as `*.csv` does. The run exited 0, and 1,996
counted. The copy alone was refused.

## Cause

A saved event whose id any file of the run had was taken for explained, so the copy's rows found no partner.

## Fix

A file is also compared with its other versions in the run.

## Test

`test_naming_the_original_too_does_not_hide_that_its_copy_was_imported` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

The first fix paired equal rows of any two files of the run. That refused too much, as [bug 237](bug-237-interrupted-run-refused.md), and
too little, as [bug 238](bug-238-original-hides-its-conversion.md).

## Cost

Not timed.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
