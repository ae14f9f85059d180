# Bug 287: resends counted twice after an identity was given up for the records so far

## Who found it

A model that tested the fixes of epochs and plugins.

## How it showed

A plugin's identity raised on 200 ids, and was given up for the first 312 records. Another advertiser's 100 clicks were sent
again, and counted 200.

## Cause

Under the fix of bug 27 an exempt record is known by its id, and a later copy, which was not exempt, by its identity.

## Fix

An identity that a replay or activation gives up stays so for all later records of that epoch. They all get the built-in verdict.

## Test

The last test of `tests/node/test_hanging_identities.py`.

## Options and wrong guesses

Comparing each later record under both keys would keep the identity at work, but four places find duplicates.

## Cost

Until another epoch, such a plugin finds only the built-in duplicates.
