# Bug 276: An imported part counted again when the whole came converted

## Who found it

A model that tested the fixes of imports.

## How it showed

After one campaign's report, the report of three with a further column made 1,192 of 900 count, with exit 0.

## Cause

The matching rows had to be most of the stretch of the file that they spanned. Here they were a third.

## Fix

The two tests of [bug 275](bug-275-overlapping-reports-in-one-run.md) also compare a file with the cluster's events.

## Test

The relations "campaign", "morning" and "merged" in `tests/loading/test_pairing.py`.

## Options and wrong guesses

The share of the earlier import that matches is unknown, since the cluster shows only events that have one of the file's marks.

## Cost

That of bug 275.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
