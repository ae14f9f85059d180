# Bug 2221: a partition that began again refunded its invoices within retention

## Who found it

A model that wrote none of the code.

## How it showed

1,000 clicks of 30 days ago had been invoiced. After `trust-disks` and `cluster confirm`, ten clicks were invoiced at -990.00.

## Cause

As for bug 2031. No sender keeps events for 30 days, so they never came back.

## Fix

The rule of bug 2031 applies at any age. Its first version applied only to periods that had begun to expire, on the wrong guess that an operator who confirms has got back all the rest.

## What it cost

A period that lacks even one billed event gets no adjustments until that is back.

## Test

`tests/backup/test_simulated.py`

## What remains

Readers still see the lost minutes as exact, with no `incomplete`, and a period that had no invoice is billed for the events that came back.
