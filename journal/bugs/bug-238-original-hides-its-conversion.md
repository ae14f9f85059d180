# Bug 238: Naming the original in the same run still turned checks off

## Who found it

A model that tested the fixes of imports.

## How it showed

An imported file, in one run with its Parquet copy, counted 200 of 100, and with an edited copy 101. A row whose type was
corrected counted as both types.

## Cause

Across files, only equal rows were paired. Every mark covered the type.

## Fix

A file goes through all checks against its versions in the run, saved or not. Versions have the same known fields over a
stretch. One mark leaves the type out.

## Test

`test_naming_the_original_too_does_not_hide_that_its_copy_was_imported`, `test_two_versions_that_are_both_new_count_once` and
the change "type edited" in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Equal times alone don't make files of one run versions: whoever names two campaigns' reports together means both.

## Cost

That of [bug 236](bug-236-converted-file-counts-again.md).

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
