# Bug 354: a sender's `Date` without a zone was read in the node's own

## Who found it

A model that tested the fixes of clocks, reads and retention.

## How it showed

East of UTC, a right `Date` that ended in `-0000`, or had HTTP's asctime form, prolonged a real outage by up to an hour.

## Cause

Python gives a time without a zone for those forms, and `timestamp` takes that as local.

## Fix

Such a time is taken as UTC, as HTTP says.

## Test

`test_a_right_date_does_not_prolong_a_real_outage` in `tests/node/test_other_clocks.py`.

## Options and wrong guesses

The fix of bug 340 had been tried only with the client's own form, on a machine in UTC.

## Cost

None.
