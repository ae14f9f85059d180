# Bug 213: an open dashboard stayed in the old currency

## Who found it

A model that tested billing and the web pages.

## How it showed

After a change from USD to EUR the tile stayed at $3.00, with its caveat, until a reload gave EUR 200.00.

## Cause

The view started afresh when the new rates became known, which is a minute before they begin, and took its currency only then.

## Fix

It starts afresh whenever the currency at the end of its range is another.

## Test

`tests/dashboard/test_changes_under_the_page.py`.

## Options and wrong guesses

None.

## Cost

None.
