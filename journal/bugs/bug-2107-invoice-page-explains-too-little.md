# Bug 2107: the invoice's page left things unexplained

## Who found it

A model that wrote none of the code.

## How it showed

Overdelivery named no budget, and a campaign's two prices had no dates. A long link in a notice ran off the paper. A reader's token was told that no rates were set.

## Cause

An invoice's JSON had only the rates of its last minute. Table cells broke only at spaces. Rates that a token may not read were taken for none.

## Fix

With `details=true`, the cluster gives the dates and budgets as the invoice knew them. The history of rates could not serve, since it may have been changed afterwards. Notices break anywhere, and a reader is told that its token can't read prices.

## What it cost

One query parameter. During an upgrade, an older gateway or leader gives no details.

## Test

`tests/dashboard/test_money_on_pages.py`

## What remains

Where a daily and a total budget both held, both are named. The books don't say which one ran out.
