# Bug 2360: live states forget what was invoiced for lost counts

## Who found it

The developer, while charging budgets with such periods.

## How it showed

70.00 of a total budget of 100 were invoiced, and then all disks were lost. The next invoice rightly bills 30.00 at most, but the stream, spend and the page have 100.00 left. So ad servers give traffic away.

## Cause

They go by counts alone. Only invoices charge a budget with what a period that stays as billed has cost.

## Fix

None yet. The difference could be added to each opening balance, but finding it takes the advertiser's invoices and two more passes over its history. By estimate that would triple the cost of every opening and every reading of the card, for good, in any cluster that was ever restored. It should be worked out once and kept in the books, and kept right while events are sent again.

## Test

`tests/known_bugs/test_2360_states_forget_lost_counts.py`
