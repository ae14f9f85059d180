# Bug 2470: after a loss, the stream says spent while budget is left

## Who found it

A tester who wrote none of the code, while trying the fix of bug 2360. No release had it.

## How it showed

The budgets were 100 a day and 150 in all. A day's first hour was invoiced at 70.00, and a restore lost its clicks. 80 more clicks came that day, of which 30 are billed.
The page and the next invoice had 50.00 left, but spend had nothing left and the stream said `spent`.

## Cause

What a period was billed beyond its counts is charged where that period ends. The meter cut yesterday and today only where terms or days change.
So it billed the whole day's 80 clicks first, and added the 70.00 afterwards, past the daily budget.

## Fix

If any of an advertiser's invoices may have lost events, the meter also cuts those two days at the end of each of its invoices.
Cutting only where events are lacking now would not do, since a recount can find another such period without opening the account again.

## What it cost

Such an advertiser has one more part for each invoice that ends yesterday or today, and one more read of its books at each opening. That was not timed.

## Test

`test_lost_counts_use_a_daily_budget_before_the_later_events_of_their_day`, in `tests/billing/test_budgets_after_a_loss.py`.

## What remains

Nothing beyond what bug 2360 lists.
