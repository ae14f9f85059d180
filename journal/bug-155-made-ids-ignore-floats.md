# Bug 155: made ids ignore Parquet's floats, decimals, bytes and dates

## Who found it

A model that tested the clients and connectors.

## How it showed

Two files whose `time` was seconds as a double got the same ids, and the second was dropped with exit 0.

## Cause

Only text, integers and timestamps were hashed.

## Fix

None. Hashing all columns where a required field has such a type was tried, and undone: it was
[bug 182](bug-182-made-ids-changed-for-flat-files.md).

## Test

`tests/known_bugs/test_155_made_ids_ignore_optional_floats.py`, expected to fail.

## Options and wrong guesses

Hashing those columns always is one line. But nearly every Parquet file with a price or a flag has right ids today, and would be
billed again if it were imported again. An import keeps no state, so it can't know which ids a file had. No function of one file
can both keep its ids and differ from another file's equal ones.

## Cost

None.
