# Bug 2055: windows that stayed open for days used no budget

## Who found it

A model that wrote none of the code.

## How it showed

With a lateness of four days, a spent total stayed `open` on the stream, also once the minutes were exact.

## Cause

The sheet began two to three days back, and took all earlier minutes from blocks. Open ones are in none.

## Fix

The sheet begins no later than the day of the first open window.

## What it cost

With such a lateness, the sheet has a part for each of those days.

## Test

`tests/billing/test_changes_that_cancel_out.py`
