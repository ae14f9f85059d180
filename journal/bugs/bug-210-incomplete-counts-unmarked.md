# Bug 210: counts that an accepted loss left too low had no mark on the dashboard, in spend or in two commands

## Who found it

A model that tested billing and the web pages.

## How it showed

Of 107 saved clicks the page said "7 billable, $7.00, All exact". Its CSV files, `kestrel counts` and `invoice issue --all` had no
mark, and spend gave a fresh, empty day.

## Cause

The fix of bug 47 marked the API's windows and invoices, and most of their readers passed over the mark.

## Fix

The page, its three CSV files and both commands say so. Spend lists such a day's advertisers as unknown.

## Test

`tests/dashboard/test_changes_under_the_page.py`, and `tests/billing/test_accepted_loss.py` for spend.

## Options and wrong guesses

A new key in spend would be ignored by the pacers that exist, and those already know not to take `unknown` for zero.

## Cost

No spend in that partition until the day has ended.
