# Bug 228: Naming the original too hid that its copy was imported

## Who found it

A model that tested the fixes of imports.

## How it showed

A file of 1,000 rows was imported, and then again with a copy that lacked one row, as `*.csv` does. The run exited 0, and 1,996
counted. The copy alone was refused.

## Cause

A saved event whose id any file of the run had was taken for explained, so the copy's rows found no partner.

## Fix

A second pass pairs each file's rows with equal events whose ids only other files of the run have.

## Test

`test_naming_the_original_too_does_not_hide_that_its_copy_was_imported` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Comparing wholly file by file would take files times events. The second pass visits only files with a match. It looks for equal
rows only, so a row that was edited in the copy, and two versions that are both new, are still cases of bug 125.

## Cost

Not timed. A run of several files that was interrupted is refused when run again, if an unsent row equals a saved row of another
of its files. `--lookalikes send` goes on.
