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

A restore no longer reads a clock to decide about tokens. An admin token names the cluster that it was made for, and that also gets
past a limit that 0.4.0 has written. [Tokens after a restore](../tokens-after-a-restore.md) has the options.

## Test

`tests/backup/test_ending_tokens.py`.
