# Bug 237: An interrupted import of several files was refused when run again

## Who found it

A model that tested the fixes of imports. Another had read it in the code.

## How it showed

Two servers' logs shared some rows. After Ctrl-C the same command exited 1, and the advised `--lookalikes skip` left 275,248 of
300,000.

## Cause

The fix of bug 228 paired unsent rows with saved rows of the run's other files, which the first run had taken as distinct.

## Fix

Which files of a run are versions of each other is decided from the files alone, and only those are compared with each other. So
the verdict doesn't depend on where a run stopped. The advice names `skip` last, and only for another version. After a stop, it
no longer suggests leaving files out.

## Test

`test_an_interrupted_run_of_files_that_share_rows_goes_on` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Marking each event with a name for its run worked too. It put a field in the raw log, and was undone.

## Cost

Files of one run that share only scattered rows count them all, as in 0.3.0.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
