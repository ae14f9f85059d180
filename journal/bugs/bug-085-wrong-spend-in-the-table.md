# Bug 85: the campaign table shows wrong spend across a price change

## Who found it

A model that tested the web pages in Chromium.

## How it showed

With over 200 campaigns and a change of price in the range, a row said $15.00 where a dry-run invoice said $3.00. With 300 random
campaigns, 46 rows were wrong.

## Cause

A window is priced at its last rates, and corrected by its earlier part. That part was read with the same `top` and `offset`, but
ranked by itself, so it listed other campaigns, and the missing ones got no correction.

## Fix

Each part is read with all its campaigns (`parts.js`). That can be large, so it is kept until its version changes: one cheap read
checks all earlier minutes, and one for each part only if that shows a change. The chart uses the same code.

## Test

`tests/dashboard/test_many_campaigns.py` compares all 300 rows of both pages with a dry-run invoice, in Chromium. It failed
before.

## Options and wrong guesses

Asking for each of the 200 campaigns would be 200 requests every 2 s. A parameter to rank over one range and count over another
would be lightest, but is new API. The window and its parts are separate snapshots, so a late event between the two reads
misprices one row until the next.

## Cost

An advertiser's whole list of campaigns is downloaded once for each price in the range, and again when late events change that
part.
