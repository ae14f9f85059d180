# Bug 701: large rates could be read by the worker that dashboards wait for

**Status:** fixed from level 6. A model that wrote none of the code found it while looking for [bug 700](bug-700-unread-spend-stays-held.md).
Each GET of an invoice with 480,000 campaigns took 0.87 s of the `read` worker, which can't stop a job whose client has left.

## Cause

Books over 256 KiB go to the `books` worker. A file counted with its compressed size, and those 16 MB of rates took 180,633 bytes.

## Fix

A file counts as 1 MiB at least. Only entries of over 128 KiB are booked in one. The true size would have needed a new field in the record.

Books that were written below level 6 keep their size until their next large entry.

## Test

`test_large_rates_that_compress_well_are_not_read_by_the_worker_of_dashboards` in `tests/billing/test_limits.py`
