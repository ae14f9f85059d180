# Bug 360: a restore under a clock that was ahead locked the operator out

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

A restore without the old namespace ran with the clock a year ahead. Once that was set right, every new token of `kestrel cluster
admin-token` was revoked, and `kestrel up` never reported ready. Only the token that had run the restore worked.

## Cause

The fix of bug 127 ends the tokens that were made from the secret before the new cluster's creation, and trusts one clock for that
time.

## Fix

**Open.** It was found too late to try a fix. Left to try: to cap that limit, or to pass over one that lies in the gateway's
future.

## Test

`tests/known_bugs/test_360_restore_with_clock_ahead_locks_out.py`, expected to fail.

## Options and wrong guesses

None yet.

## Cost

None.
