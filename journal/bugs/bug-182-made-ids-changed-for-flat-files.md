# Bug 182: made ids changed for flat Parquet files

## Who found it

A model that tested the fixes of billing and imports.

## How it showed

A flat Parquet file whose time was a float, imported by 0.3.0 with `--make-ids` and again after the upgrade, was billed twice.

## Cause

The part of a fix for bug 155 hashed all columns if a required field came from floats, decimals or bytes.

## Fix

That part is undone, since it harmed every such file to help the rare pair that collides. [Bug
155](bug-155-made-ids-ignore-floats.md) is open again in full. Files with a dotted or nested column still get new ids,
which [bug 67](bug-067-made-ids-collide.md) requires; the changelog has the step.

A title with a digit above the header also stopped such an import. Now only a valid event there does, and the other lines that are
rejected are those that 0.3.0 rejected, so that rows keep their numbers.

## Test

`tests/loading/test_nothing_dropped.py` compares with an id that 0.3.0 made, and has the two titles.

## Options and wrong guesses

See bug 67.

## Cost

Bug 155.
