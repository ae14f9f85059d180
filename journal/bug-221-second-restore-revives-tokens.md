# Bug 221: a second restore revived a token that the first restored cluster had revoked

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

Cluster A was backed up and restored to B, which issued and revoked an admin token. After a restore of the same backup to C it
worked again, if the namespace of B or of A was gone.

## Cause

Only the tokens of A and its ancestors were ended.

## Fix

The tokens of every cluster that A's namespace names are ended too. That is open where A's store is gone, as nothing else names B.

## Test

`tests/backup/test_lapsed_tokens.py`, and `tests/known_bugs/test_221_second_restore_revives_tokens.py` for the open case.

## Options and wrong guesses

Left to try: a revocation that ends the tokens of every cluster but this one.

## Cost

None.
