# Bug 198: the hold on unjudged events ended with retention

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

An invoice with 100 clicks on which a rule had raised got 409. Once their minute had expired, status named nothing, and the
invoice was issued for 100.00, unmarked.

## Cause

`unjudged` looked only at minutes that still had blocks, and exemptions were dropped at the floor. The counts that are carried
into the books have no mark.

## Fix

As minutes become final, the timeline moves their unjudged ranges into `expired_unjudged`, by epoch and advertiser, and keeps them
until they are accepted. "Final" and not "expired", since a replay that was staged earlier can still judge expired minutes.

## Test

`tests/timeline/test_unjudged_holds.py`.

## Options and wrong guesses

Keeping the exemptions themselves for ever would also need the schedule for ever, to know which still govern. A mark on the
carried counts would miss billed periods whose adjustment is still due.

## Cost

The checkpoint keeps up to 16 ranges for each of 10,000 pairs of epoch and advertiser until someone accepts them, and status says
so for as long.
