# Bug 295: a write that is pipelined behind a long read gets 503

## Who found it

A model that tested the fixes of serving and overload.

## How it showed

Behind an export of 3 s, a write without a version was refused as having waited in a stalled node. 0.3.0 carried it out. Nothing
is written.

## Cause

The fix of bug 239 hands over the whole time for which a serving process left the bytes unread, and that counts as a stall.

## Fix

Open. Bug 239 was worse, so its fix stays.

## Test

`tests/known_bugs/test_295_write_behind_a_long_read.py`, expected to fail.

## Options and wrong guesses

No fix was tried, for lack of time. The handover could carry the time of arrival and the process's own stalls apart.

## Cost

None.
