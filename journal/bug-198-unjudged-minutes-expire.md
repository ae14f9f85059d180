# Bug 198: the hold on unjudged events ends with retention

## Who found it

A model that tested the fixes of the log and of epochs.

## How it showed

An invoice with 100 clicks on which a rule had raised got 409. Once their minute had expired, status named nothing, and the
invoice was issued for 100.00, unmarked.

## Cause

`unjudged` in `timeline/prefix.py` looks only at minutes that still have blocks, and exemptions are dropped at the floor. The
counts that are carried into the books have no mark.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_198_unjudged_minutes_expire.py`, expected to fail.

## Options and wrong guesses

Left to try: keep those ranges past retention until they are accepted, as the ranges of an accepted loss are kept.

## Cost

None.
