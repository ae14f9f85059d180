# Bug 2059: one read of spend held up the stream

## Who found it

A model that wrote none of the code.

## How it showed

After a replay, reading one advertiser's spend delayed every `spent` by 4 to 7 s.

## Cause

The read had all advertisers' earlier days read again and described in one job, while it held the sheet.

## Fix

A read of one advertiser brings only that one up to date. A read of all waits while the same short slices run as for the stream, whose looks go in between. Each slice also describes what it has read.

## What it cost

A read of all takes somewhat longer after a replay. That was not timed.

## Test

`test_a_read_of_spend_after_a_recount_lets_the_stream_go_on` in `tests/billing/test_budget_model.py`

## What remains

A read of all still describes, in one job, every advertiser that has had events since the last such read. That took 0.3 to 0.6 ms for each, with ten budgets. After 30 s behind, a leader does all the rest at once.
