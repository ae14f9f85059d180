# Bug 155: made ids ignore Parquet's floats, decimals, bytes and dates

## Who found it

A model that tested the clients and connectors.

## How it showed

Two files whose `time` was seconds as a double got the same ids, and the second was dropped with exit 0.

## Cause

Only text, integers and timestamps were hashed.

## Fix

Ids stay. The comparison of [bug 125](bug-125-made-ids-shift.md) stops an import if a different event has a row's id, in the cluster
or in the same run. `--id-salt` then gives the second file ids of its own. Where `--drop-unmapped` would leave nothing of such
columns, the event keeps their hash.

With an ingest token, which may not compare, nothing is sent: see [bug 125](bug-125-made-ids-shift.md).

## Test

`test_parquet_files_that_differ_only_in_floats_or_bytes_both_count` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Hashing those columns would bill nearly every Parquet file with a price again. Doing so only where a required field has such a type
was tried, and undone: it was [bug 182](bug-182-made-ids-changed-for-flat-files.md).

## Cost

That of bug 125. Such a file that 0.3.0 imported with `--drop-unmapped` needs `--lookalikes skip` to be imported again.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
