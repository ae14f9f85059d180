# Bug 2361: minutes could be filed before their budgets were back

## Who found it

The developer, while looking for ways in which the guard could stop billing.

## How it showed

By reading only. After `trust-disks`, a budget may be missing from the books until the bucket's journal is read. Minutes that were filed meanwhile would keep no outcome, and the guard would then refuse the invoice that took back their overdelivery.

## Cause

Filing did not wait for the journal, as changes of rates do.

## Fix

It waits too. After a restore, nothing expires until the operator confirms it.

## What it cost

While the bucket is down after such a loss, expired blocks stay on disk.

## Test

`tests/billing/test_budgets_after_a_loss.py` checks the wait, but no test plays the whole story.
