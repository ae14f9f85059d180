# Bug 220: `--make-ids` refused a mended or appended row because of another server's file

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

The advised `--lookalikes skip` then dropped the row: 39 of 40 counted, where 0.3.0 counted 40.

## Cause

The row had the number and fields of an event of the other file, and looked as if its time had been edited.

## Fix

A kind of mark is no evidence for a file if it also fits rows of that file that are saved as they are: it then belongs to another
file.

## Test

`test_a_file_grows_and_is_mended_beside_another_servers` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

A made id does not show which file it came from, so this stays a guess. An edited time beside such a file now goes unnoticed.

## Cost

None.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
