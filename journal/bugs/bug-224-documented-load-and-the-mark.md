# Bug 224: the documented load of the feed failed on a file with the column `incomplete`

## Who found it

A model that tested the fixes of the feed and of epochs.

## How it showed

The `INSERT` failed, and DuckDB's shell went on to commit the `DELETE`. With the column added, files without it failed.

## Cause

The fix of bug 47 gives only some files that column, and the statements inserted by position.

## Fix

They add the column, and insert by name. The changelog says to copy them again.

## Test

`test_the_documented_load_takes_files_with_and_without_the_mark` in `tests/changes/test_gone_windows.py`.

## Options and wrong guesses

None.

## Cost

None.
