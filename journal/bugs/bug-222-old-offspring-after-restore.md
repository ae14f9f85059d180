# Bug 222: after a restore, revoking an admin token of 0.3.0 leaves what it issued valid

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

The token got 401, and the admin token that it had issued under 0.3.0 got 200. Without the restore both ended.

## Cause

A token of 0.3.0 names only the root of its family, so the revocation needs the list of issued tokens, which a backup does not
hold.

## Fix

A backup lists the issuer of each token that doesn't name it, and the restored cluster keeps that list for revocations and for its
own backups (`cluster/lineage.py`). If the old namespace is still in the same etcd, the list is also read from there
([bug 329](bug-329-old-offspring-without-a-lost-backup.md)). If it isn't, the restore now ends all old tokens, ingest tokens too
([bug 127](bug-127-restore-revives-tokens.md)), so by default none is left whose issuer is unknown.

## Test

`tests/backup/test_old_offspring.py`, and `tests/known_bugs/test_222_old_offspring_after_restore.py` for what remains.

## Options and wrong guesses

Restoring the tokens' whole records would list them as valid under a new secret too.

## Cost

A backup reads the list of tokens, and its manifest grows by 38 bytes for each such token.

## Given up

That leaves `--keep-tokens` with a backup that 0.3.0 made, once its metadata store is gone, and a store that was lost before the
upgrade. No fix is possible. If a root issued two admin tokens and one of them issued a third token, the same bytes survive whichever it was.
Ending the root's whole family would end the tokens of every ad server with any one admin's; revoking the root does just that.

## How it was closed

A restore no longer keeps any token unless it is told to. For such a backup the manual says to pass `--end-tokens`, and after such a
recovery to rotate the secret. See [Tokens after a restore](../tokens-after-a-restore.md).
