# Bug 2057: late events were put down to another advertiser's replay

## Who found it

A model that wrote none of the code.

## How it showed

Overdelivery that late clicks had moved had the cause `epoch`.

## Cause

Any switch in the partition since the last invoice counted as the cause.

## Fix

A replay is a cause only if its note lists the owner's minutes. From level 8 an invoice pins the last note that it knew. Where no replay is a cause, late events are. Beside a replay, they are looked up in the raw records of the uninvoiced minutes that have traffic. Rounding is told apart by rounding again without the new period.

## What it cost

One number in each invoice.

## Test

`tests/billing/test_changes_that_cancel_out.py`

## What remains

After ten further replays, or if the last invoice is older than retention, the notes may be gone, and both causes may be named. An adjustment's own lines still name both if a campaign with invalid events had late ones and any replay came too. Narrowing that was tried and undone: a replay can swap events within one minute, which no count shows, and `test_dated_rates.py` rightly expects `epoch` then.
