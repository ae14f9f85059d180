# Bug 2031: expired invoices were refunded in full after lost disks

## Who found it

A model that wrote none of the code.

## How it showed

After `trust-disks`, ten clicks were invoiced at -990.00.

## Cause

Invoices came back from the bucket, but their expired events could not be sent again. Their periods then had no counts, which the next invoice took for zero.

## Fix

`billing/unknown.py` says when a period stays as it was billed: its last charge counted a lost log and it now has fewer events, or an expired minute
has an older epoch than it was billed under. Valid and invalid events count together, since a replay only moves events between them. Budgets are charged what such a period was billed.

Two other designs were dropped before they were built. A marker in the books, written at the recovery, would miss books that 0.7.0 has already recovered, and would freeze every period after a mistaken cut
that the operator then calls off. Recording final counts in the journal would not help a month that has only partly expired, which is the usual case.

## What it cost

Until its events are back, such a period gets no adjustments, also for replays or new prices. No format changed.

## Test

`tests/backup/test_simulated.py`, and the model of restores.

## What remains

Late events can hide a loss of as many billed ones; the adjustment is then too low, but never a refund.
