# Bug 2053: a budget ended unnoticed when a currency lapsed

## Who found it

A model that wrote none of the code.

## How it showed

Euros were dated before a later dollar price. From that price on the advertiser had no budget, and was billed 1000.00 for a limit of 100.

## Cause

Only the minutes that a request named were checked. A request can bring about a later change of currency, or date a budget before one that is already set.

## Fix

The plan as a whole is checked: at every change of currency, each budget that holds until then must be named. Lapses that 0.7.0 allowed stop no later change. An undated `null` at a new currency is now stored.

## What it cost

A budget that is dated before an existing change of currency gets 422 until it is given, or ended, at that change too.

## Test

`tests/billing/test_budget_promises.py`

## What remains

A budget that lapsed under 0.7.0 stays ended until it is set again.
