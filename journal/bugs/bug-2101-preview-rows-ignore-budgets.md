# Bug 2101: a preview's rows and question ignored budgets

## Who found it

A model that wrote none of the code.

## How it showed

They showed -900.00 where the bill changed by 0.00, as did `kestrel replay show`.

## Cause

Only the total used the API's `billed`.

## Fix

Where anyone has budgets, rows have both the cost and the change in what is billed. The question begins with the latter.

## What it cost

Nothing.

## Test

`tests/dashboard/test_money_on_pages.py`
