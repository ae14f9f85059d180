# A restore revived tokens that were revoked after the backup

**Status:** fixed where the old metadata survives in the same etcd. Otherwise open, and no fix is possible.

**Found by** a model that read the docs, the journal and the code.

**Cause.** The restored cluster takes every token that the secret signed, and knew only the backup's revocations.

**Fix.** The runbook restores into a new namespace, usually of the same etcd, so the later revocations are often still
there. The manifest names the old namespace, and a restore takes over the revocations that it finds in it, if it still holds the cluster
that was backed up (`_still_on_record` in `backup/restoring.py`). Earlier backups are tried with the default namespace.

**Why the rest can't be fixed.** Take two tokens from before the backup, and revoke one after it. If only the backup and the
secret survive, they are the same whichever it was. So the restored cluster accepts both tokens or neither. Neither is what a new
secret does, which the runbook offers. As the default it would break the promise that ad servers may keep retrying through a restore.

**Tests.** `test_a_token_revoked_after_the_backup_stays_revoked_if_etcd_has_survived` in `tests/backup/test_updates.py`.
`tests/known_bugs/test_127_restore_revives_tokens.py` shows the rest, and is expected to fail.
