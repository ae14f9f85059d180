# Bug 155: made ids ignore Parquet's floats, decimals, bytes and dates

## Who found it

A model that tested the clients and connectors.

## How it showed

Two files whose `time` was seconds as a double got the same ids, and the second was dropped with exit 0.

## Cause

Only text, integers and timestamps were hashed.

## Fix

Partly. If a required field comes from such a column, all columns are hashed: see bug 67. The tester's script then holds. Two flat
files whose first rows are equal in every column of text, integers and timestamps, and differ only in an optional column of
another type, still give equal rows the same id.

## Test

`tests/loading/test_nothing_dropped.py::test_files_that_differ_in_any_kind_of_column_get_different_ids` has the fixed part, and
`tests/known_bugs/test_155_made_ids_ignore_optional_floats.py` the rest.

## Options and wrong guesses

Hashing those columns always is one line. But nearly every Parquet file with a price or a flag has right ids today, and would be
billed again if it were imported again. An import keeps no state, so it can't know which ids a file had. No function of one file
can both keep its ids and differ from another file's equal ones.

## Cost

As for bug 67.
