# Bug 279: `--lookalikes skip` left out new rows that shared a second with another campaign's events

## Who found it

A model that tested the fixes of imports.

## How it showed

Of two reports, newest first, that overlapped by 5 rows, the second lost 8 to 14 of its 200 new rows.

## Cause

Once any row was known, every row above the last known one could pass as an edit of any event of its time.

## Fix

A row passes as edited only among known rows that have few new ones between them, or directly beside them. An equal time alone
counts only within the known rows' times, or if the file has no new row at all. An equal number counts only beside a row that has
kept its own.

## Test

`tests/loading/test_pairing.py`, whose files are imported beside another campaign's, and its test of edited rows.

## Options and wrong guesses

Never pairing by the time alone would count a row again that was edited and moved.

## Cost

An edited row counts again if more than one row for every eight known ones was inserted too (bug 125).

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
