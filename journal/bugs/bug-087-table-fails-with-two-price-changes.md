# Bug 87: the campaign table stops with two price changes

## Who found it

A model that tested the web pages in Chromium.

## How it showed

With over 200 campaigns and a second change over 7 days into the range, every read got 422. A page that was open kept the old
prices.

## Cause

With several changes, the earlier part was read by minute, and that is over 10,080 windows.

## Fix

Each price's part is read as one total: see bug 85.

## Test

`tests/dashboard/test_many_campaigns.py`, with two changes far apart. It failed before.

## Options and wrong guesses

None were tried.

## Cost

One request for each price in the range, the first time.
