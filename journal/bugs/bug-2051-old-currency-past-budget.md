# Bug 2051: late events during a billing run left an old currency over its budget

## Who found it

A model that wrote none of the code.

## How it showed

Dollar invoices added up to 130.00 under a total budget of 100, after the advertiser had moved to euros.

## Cause

A run booked its invoices one by one, each from new counts. So that late events could not prolong it for ever, it adjusted each old period only once. A second round then billed the late clicks of one period, and skipped the later period whose overdelivery they had raised.

## Fix

One record books all the invoices of a run, from one position. The list of periods that were done is deleted.

## What it cost

A record with adjustments of over 32 MiB now has all of them in one file.

## Test

`tests/billing/test_budget_promises.py`. The test of a trickle in `test_ledger.py` now expects both invoices from one record.
