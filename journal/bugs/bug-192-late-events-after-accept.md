# Bug 192: late events that passed a suspended rule were invoiced after an acceptance

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

A rule was suspended, and an operator accepted 61 clicks. Then 1,000 late clicks that the rule would catch arrived for that
minute, and the invoice was issued for all 1,061 without a 409.

## Cause

`find` in `timeline/unjudged.py` clips a suspension to the minutes that were not yet exact at the acceptance, whatever amendments
came later.

## Fix

The record that publishes an amendment already names its advertisers and minutes. Under an accepted suspension the timeline notes
those as it does events on which a rule raised, in the same step that makes them billable. A backfill does so for the events that
waited.

## Test

`tests/timeline/test_unjudged_holds.py`.

## Options and wrong guesses

Holding the minutes of every newer block would make `accept` useless, as blocks aren't per advertiser. Having the leader report
late events as it writes them would need a new record, and would miss those that were written before the acceptance and counted
after it.

## Cost

An advertiser with steady late events for the accepted minutes must be accepted again before each invoice, or replayed.
