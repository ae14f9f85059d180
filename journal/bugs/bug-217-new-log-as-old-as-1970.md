# Bug 217: status gave a new cluster's answers an age of 57 years

## Who found it

A model that tested the system saw it once.

## How it showed

Status said "answers are 1799302168 s old" on a new cluster. It was not seen again; the figure is the time since 1970.

## Cause

A leader may report before its log has a record, and the log's time is 0 until then.

## Fix

It reports no lag until the log has a time.

## Test

`tests/simulator/test_new_log.py`, which sets that time.

## Options and wrong guesses

Leaving out the age of answers too would make them look like a replica's.

## Cost

None.
