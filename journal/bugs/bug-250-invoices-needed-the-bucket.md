# Bug 250: invoices needed the bucket

## Who found it

A model that tested the operator's tools, on MinIO.

## How it showed

An invoiced day in the bucket had had late events and a replay. With the bucket down, that advertiser's next invoice got 503. With
it hung, another's took 14 s.

## Cause

The fix of bug 50 read raw records whenever both the epochs and a campaign's number of events had changed, in the one worker that
drafts all invoices.

## Fix

Only a plugin's definition can change that number without late events. So the records are read only if the epochs then and now
have different ones, which the schedule and the pinned epochs show. Such a draft runs with the audits.

## Test

`test_raw_records_are_read_only_where_the_idea_of_a_duplicate_has_changed` in `tests/billing/test_adjustments.py`.

## Options and wrong guesses

Guessing the causes whenever the bucket fails would never wait, but an issued invoice would then depend on the moment. Comparing
the definitions' `identity` is narrower than comparing their numbers, but needs every old plugin to load.

## Cost

An invoice that adjusts a period across a change of definition still waits for the bucket, and now also behind audits.
