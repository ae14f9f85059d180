# Bug 91: an invoice's page denied its adjustments in another currency

## Who found it

A model that tested the web pages.

## How it showed

After a change from USD to EUR, the head named $7.00 of adjustments, the section said that no earlier period had changed, and the
CSV omitted them.

## Cause

Only the head read `other_currencies`.

## Fix

The section points to the other invoices. The CSV has a row for each after the total, with that invoice's id and currency.

## Test

`tests/dashboard/test_nothing_denied.py`. It was expected to fail before.

## Options and wrong guesses

Listing their lines among this invoice's would mix currencies in one subtotal.

## Cost

None.
