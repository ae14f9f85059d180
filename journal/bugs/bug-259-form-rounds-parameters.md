# Bug 259: the New replay form rounded a custom rule's long integer

## Who found it

A model that tested money and rules, in Chromium.

## How it showed

A rule in force had the id 1234567890123456789. The form was filled with 1234567890123456800, the row showed only the publisher
that was added, and 100 blocked clicks were invoiced.

## Cause

The form sent its text unparsed, to keep long numbers, but was filled from parsed JSON. The row compared parsed values too.

## Fix

An epoch also has `custom_json`, each custom rule's parameters as text. The form and the row use that.

## Test

`tests/dashboard/test_custom_parameters.py`.

## Options and wrong guesses

`JSON.parse` with a reviver's `source` needs no new field, but browsers from before 2025 lack it and would round in silence.

## Cost

Custom parameters are in an epoch's description twice.
