# Bug 2360: live states forget what was invoiced for lost counts

## Who found it

The developer, while charging budgets with such periods.

## How it showed

70.00 of a total budget of 100 were invoiced, and then all disks were lost. The next invoice rightly bills 30.00 at most, but the stream, spend and the page have 100.00 left. So ad servers give traffic away.

## Cause

They go by counts alone. Only invoices charge a budget with what a period that stays as billed has cost.

## Fix

`billing/shortfalls.py` asks the code that drafts invoices which periods stay as billed, and by how much their bills exceed their counts. The stream, spend and the page charge budgets with that, where each period ends.

It is worked out at each opening, and not kept in the books: a kept figure would have to follow every resent event. The feared cost falls only on advertisers with an invoice from before a loss.

## What it cost

Nothing in a partition that has never skipped positions. In others, one more read of an advertiser's books at each opening. An advertiser with an invoice from a lost stretch has its billed periods counted too,
and if one lacks events, its history is read twice more. None of that was timed.

## Test

`test_what_is_left_allows_for_invoices_whose_counts_are_lost` and the one after it, in `tests/billing/test_budgets_after_a_loss.py`.

## What remains

- Live states read no raw records. So if a plugin finds duplicates in a period that was billed before a loss, the budget is freed only by the invoice that credits them.
- A budget that began within such a period is charged for what may have been lost before it (bug 2295).
- A replay's preview of `billed` goes by counts alone.
