# Bug 127: a restore revived tokens that were revoked after the backup

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Under the old secret, a restored cluster took a token that had been revoked after the backup.

## Cause

It took every token that the secret signed, and knew only the backup's revocations.

## Fix

If the old namespace is still in the same etcd, the restore takes over its revocations (`backup/revoking.py`).
If not, it ends every token that another cluster issued, except ingest tokens, and
whatever those have issued on the new cluster. `--keep-tokens` leaves them valid.

Only partly, then: ingest tokens, and admin tokens made straight from the secret, still come back.

## Test

`tests/backup/test_lapsed_tokens.py`, and `test_a_token_revoked_after_the_backup_stays_revoked_if_etcd_has_survived` in
`tests/backup/test_updates.py`. `tests/known_bugs/test_127_restore_revives_tokens.py` shows the rest. Two tests in
`tests/backup/test_disasters.py` now pass `--keep-tokens`, since they expect an old admin token to work.

## Options and wrong guesses

Take two tokens from before the backup, and revoke one after it. If only the backup and the secret survive, they are the same
whichever it was, so a restore accepts both or neither. That was first taken to rule out any fix, but it holds for each kind
apart. Ending ingest tokens would give every ad server 401 as the cluster opens, and a sender that doesn't retry that loses its
events. A token made from the secret names no cluster and no time, so an old one looks like the one that runs the restore. A new
secret ends both kinds.

Dating the tokens that are made from the secret was weighed on paper, and not built. A restore could end those from before the
backup. But a new cluster that is started before the last backup, as in a move, would lose its own admin token, and neither the
tokens of 0.3.0 nor those made after the backup would be covered.

## Cost

After a restore without the old metadata, readers and admins need new tokens, unless the operator knows that none was revoked.
