# Bug 139: one lost file of the books stops all billing in its partition

## Who found it

A model that tested the operator's tools.

## How it showed

With every copy of one `.books` file gone, every advertiser of the partition got 503 for rates and invoices, also one with nothing
in that file. Status advised `accept-loss`, which refuses such a file. Only a backup that has this very file helps.

## Cause

Every reading of the books needs all their files (`View.of` in `billing/books.py`), and `slowpath/lost_files.py` gives the same
advice for every kind that can't be rebuilt.

## Fix

None has been tried. It is open.

## Test

`tests/known_bugs/test_139_lost_books_stop_all_billing.py`, expected to fail.

## Options and wrong guesses

An advertiser whose books have never been filed needs no file, and the timeline could know that. For the others, going on without
the file could issue an invoice twice, so giving it up needs a design of its own.

## Cost

None.
