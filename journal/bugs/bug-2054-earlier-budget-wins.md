# Bug 2054: the earlier of two changes of a budget won

## Who found it

A model that wrote none of the code.

## How it showed

After a stripe's leader had stalled, one change was dated into the minute after next. A later one began a minute earlier, and so held for one minute only.

## Cause

The present was taken to be log time plus the age of `as_of`, which a slow stripe holds back. And the rule that a change never begins before the last one knew only prices.

## Fix

The age is added to `as_of`. Prices and budgets share one clock that never goes back, also for reading the present rates.

## What it cost

Nothing.

## Test

`tests/billing/test_budget_promises.py` has the order of changes. Only the bug's script stalls a stripe.
