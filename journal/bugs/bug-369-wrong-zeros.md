# Bug 369: the page showed wrong zeros

## Who found it

A model that tested release 0.4.0, and wrote none of it.

## How it showed

With over 200 campaigns, a search without a match said that no campaign had traffic, and `STRASSE` counted `Straße` but
showed no row. On the day of a change from USD to JPY, rows with only earlier spend read "¥0".

## Cause

The table filtered again what the server had already searched, under another rule for case, and took an empty result for an
empty range. Minutes in another currency were priced at zero, which only the tile's small print said.

## Fix

The table and its CSV take the server's result as it is. The page's own search folds case fully too. Spend is worked out in
each currency, and shown as "¥12,750 + $15.00".

## Test

`test_a_search_finds_any_case_and_denies_no_traffic` in `tests/dashboard/test_many_campaigns.py`, and the tests of currencies
in `test_prices.py`. One of those used to require the wrong "€0.00".

## Options and wrong guesses

A dash for such rows would have mended the zero, but a row with spend in both currencies would still have been too low.

## Cost

The chart's bars and the CSV's `estimated_spend` are still in one currency. The CSV names the others in `omitted_currencies`.
