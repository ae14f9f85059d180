# Bug 2058: the most affected were ranked by bare amounts

## Who found it

A model that wrote none of the code.

## How it showed

Twenty advertisers that lost one click each in rupiah pushed out one that lost 4,000 dollars.

## Cause

Amounts were compared across currencies.

## Fix

Currencies take turns to give their largest change in what is billed. Within a turn, more changed events come first. Kestrel knows no exchange rates. Ranking by events alone was rejected, since one conversion can be worth a million impressions.

## What it cost

With several currencies, the list is not the 20 largest by value.

## Test

`tests/billing/test_changes_that_cancel_out.py`
