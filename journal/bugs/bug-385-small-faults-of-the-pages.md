# Bug 385: small faults of the pages

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

- Activate's question never gained its money once the recount had ended.
- Going back from an advertiser lost the range and ignored the search. Opening one in a new tab asked to sign in.
- "Not saved" outlasted an outage.
- A new invoice didn't replace the one shown by default.
- Rule keys got capitals, and some errors were the API's raw text.

## Cause

Most were a value that was read once and kept: the preview, the search field, the save's error and the newest invoice's id.

## Fix

Each is now read again. The address holds the operators' range and search. Bug 382 describes the new tab. Only a plain word
gets a capital, and `admin/errors.js` rewords the errors that name parts of a request.

## Test

One for each, in `tests/dashboard`: `test_orders.py`, `test_network.py`, `test_many_campaigns.py` and `test_prices.py`.

## Options and wrong guesses

The rewording matches the API's text. If that changes, the page shows it as it is.

## Cost

None.
