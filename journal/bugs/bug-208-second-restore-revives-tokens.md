# Bug 208: a second restore revived revoked tokens

## Who found it

A model that tested the operator's tools.

## How it showed

A backup was restored, a token was revoked in the new cluster, and the same backup was restored again, all in one etcd. The
token worked. So did one that was revoked after a backup by 0.3.0, under a namespace other than the default.

## Cause

A restore read only the namespace that the manifest names, or the default for a manifest that names none. Finding nothing was no
reason for it to end tokens.

## Fix

A restore notes its own namespace in the old one, under `restored-to/`, and reads every namespace that such notes lead to. If
one is gone, or the note can't be written, the later revocations count as unknown, and tokens end as in bug 127. That also
covers the backup of 0.3.0.

## Test

`test_a_token_revoked_after_the_backup_stays_revoked_if_etcd_has_survived` in `tests/backup/test_updates.py`, and
`tests/backup/test_lapsed_tokens.py`. Both cases of the tester's script hold.

## Options and wrong guesses

Searching all of etcd for namespaces needs rights that a confined role lacks.

## Cost

A restore writes one key in the old namespace. If the namespace of a trial restore is deleted, later restores end the old
tokens, unless they are given `--keep-tokens`.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
