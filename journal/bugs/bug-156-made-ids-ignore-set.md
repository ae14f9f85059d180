# Bug 156: made ids ignore --set

## Who found it

A model that tested the clients and connectors.

## How it showed

A report had one file for each campaign, with only the minute and the type in its rows, and `--set campaign=`. Where two files
began alike, 30 of the second's 120 events were counted, with exit 0.

## Cause

Ids depend on the file alone, so that a run with other flags counts nothing twice.

## Fix

Ids stay. The comparison of [bug 125](bug-125-made-ids-shift.md) stops an import if a different event has a row's id.
`--id-salt` then gives the second file ids of its own.

With an ingest token, which may not compare, nothing is sent: see [bug 125](bug-125-made-ids-shift.md).

## Test

`test_files_that_differ_only_in_a_constant_both_count` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Hashing the constant would bill every file again that was imported with one. Salting unasked would bill a file twice whose
campaign had been mistyped the first time.

## Cost

That of bug 125. Importing a file again with other flags needs `--lookalikes skip`.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
