# Bug 2052: a daily budget forgot the expired hours of its day

## Who found it

A model that wrote none of the code.

## How it showed

After two cuts of retention, a first daily budget of 100 was accepted for a day that then billed 160.00.

## Cause

A filing keeps what minutes billed for every advertiser if they are under two days old. The check asked that of the present floor, but the day's first hours had been filed earlier, when they were older than that.

## Fix

It asks that of the day's midnight. Every filing of the day came before now, so if one would keep the midnight now, all have kept theirs. A new budget's record is also void if its midnight expires while it is being set.

## What it cost

Where retention is between one and two days, a first daily budget can no longer be backdated into the floor's day if that began over two days ago. The script gets that 410, which it accepts. The test also bills the date that the error names.

## Test

`tests/billing/test_budget_promises.py`

## What remains

Releases before 0.7.0 kept nothing. A folder of theirs with under two days of retention can still accept a first daily budget on the day on which it is opened. The guard can't see that, since the budget begins within the day.
