# Bug 222: after a restore, revoking an admin token of 0.3.0 leaves what it issued valid

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

The token got 401, and the admin token that it had issued under 0.3.0 got 200. Without the restore both ended.

## Cause

A token of 0.3.0 names only the root of its family, so the revocation needs the list of issued tokens, which a backup does not
hold.

## Fix

None. It is open.

## Test

`tests/known_bugs/test_222_old_offspring_after_restore.py`, expected to fail.

## Options and wrong guesses

Left to try: put the list into backups.

## Cost

None.
