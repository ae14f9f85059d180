# Bug 268: `--lookalikes skip` left out new rows of an overlapping report

## Who found it

A model that tested the clients.

## How it showed

A report of the last 30 minutes, newest first, was imported every 10 minutes with the advised `skip`. Of 8,000 rows, 7,824
counted, with exit 0.

## Cause

A new row was taken for one whose time had been edited, if an event that the file no longer had shared its number and its other
fields. New rows at the top always have the numbers that older ones had when they were new.

## Fix

Such a pair counts only next to a known row that has kept its own number.

## Test

`test_overlapping_reports_count_each_row_once` in `tests/loading/test_lookalikes.py`.

## Options and wrong guesses

Asking for a row that has kept its id would miss a file whose first row's time was edited, since that changes every id.

## Cost

None that was measured.

## Since 0.5.0

The search for lookalikes and its tests are gone, in favour of [named sources](../named-sources.md).
