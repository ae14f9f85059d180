# Bug 241: an `identity` that raised, or returned an Arrow array, ended the partition

## Who found it

The model that tested plugins.

## How it showed

The node ended, and the partition had no leader, even after an order for the built-in definition.

## Cause

`identity` was not tried, and its result was trusted.

## Fix

That of bug 27: it is tried, and its result is converted.

## Test

`tests/node/test_hanging_identities.py`. Both scripts of the tester held, in one run each.

## Options and wrong guesses

None.

## Cost

None beyond that of bug 27.
