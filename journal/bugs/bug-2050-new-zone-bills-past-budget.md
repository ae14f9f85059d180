# Bug 2050: a change of zone on an expiring day billed past a budget

## Who found it

A model that wrote none of the code.

## How it showed

Clicks for 50 and for 500 under a total budget of 100 were invoiced as 0.00 and 500.00.

## Cause

The books keep expired counts by day, and what budgets made of them by stretch. Each had its own code for cutting days. After a change of zone the counts began a new day where the last one had ended, and the outcome went on in one entry. The first invoice got all of its overdelivery, and the second none.

## Fix

`days.cut_days` alone cuts the days, and the outcome is cut at its edges.

Entries that 0.7.0 wrote across two days are still read rightly. If neither day has an invoice, they must be billed together. Otherwise the later period's own counts say how much of the entry is its cost, and the next invoice puts both right.

## What it cost

An invoice of expired minutes reads up to four days of entries more.

## Test

`tests/billing/test_budget_promises.py`

## What remains

The adjustment that mends such an invoice has the cause `amendment`. If 0.7.0 invoiced only the earlier day, that stays too low until the later one is invoiced.
