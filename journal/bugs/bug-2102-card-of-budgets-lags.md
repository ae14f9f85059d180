# Bug 2102: the card of budgets said "Open" for a spent budget

## Who found it

A model that wrote none of the code.

## How it showed

It did so for 10 s under "Live", and for campaigns whose advertiser's own budget had run out.

## Cause

It was read every 10 s, and each row went by its own state.

## Fix

It is read every 3 s, and says so if a reading is overdue. A campaign's row also goes by its advertiser's state.

## What it cost

Each open page of an advertiser with budgets asks over three times as often. A reading took 14 to 25 ms of CPU for 90 days and eleven budgets. It now skips its second pass while no budget has run out.

## Test

`tests/dashboard/test_money_on_pages.py`
