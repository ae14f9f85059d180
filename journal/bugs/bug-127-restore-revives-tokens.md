# Bug 127: a restore revived tokens that were revoked after the backup

## Who found it

A model that read the docs, the journal and the code.

## How it showed

Under the old secret, a restored cluster took a token that had been revoked after the backup.

## Cause

It took every token that the secret signed, and knew only the backup's revocations.

## Fix

If the old namespace is still in the same etcd, the restore takes over its revocations (`backup/revoking.py`).
If not, it ends every token that another cluster issued. It also ends those that were made straight from the secret before the new
cluster was created: these now carry their time, and one without it counts as old. Only the token that runs the restore is spared.
Whatever the ended ones have issued on the new cluster ends too. `--keep-tokens` leaves them all valid.

## Test

`tests/backup/test_lapsed_tokens.py`, `tests/backup/test_tokens_from_the_secret.py`, and
`test_a_token_revoked_after_the_backup_stays_revoked_if_etcd_has_survived` in `tests/backup/test_updates.py`. Tests that expect an
old token to work pass `--keep-tokens`. `tests/known_bugs/test_127_restore_revives_tokens.py` shows what remains.

## Options and wrong guesses

Take two tokens from before the backup, and revoke one after it. If only the backup and the secret survive, they are the same
whichever it was, so a restore accepts both or neither.

Ingest tokens were spared at first, so that ad servers could go on. But a leaked one can add to any advertiser's bill, and both the
Python client and the shipper recipe keep their events on 401. Refusing the restore until the operator has chosen would fail every
script that restores under the old secret, also those that use no old token.

The backup's time is too early a limit for tokens from the secret, and the restore's too late: it would end the new cluster's own.

## Cost

After a restore without the old metadata, everyone needs a new token, ad servers too, unless the operator knows that none was
revoked. A token from the secret is 15 bytes longer. On such a cluster, checking one takes up to 34 more look-ups, and one that is made on a
machine whose clock is far behind is refused.

## How it was closed

The sections above describe 0.4.0, which left two cases. An etcd whose folder was put back from a copy holds the same bytes as one in
which nothing was revoked since. And a token that was made from the secret after the new cluster had started looked like that
cluster's own.

Now the operator says whether tokens stay, which the options above had rejected. `--end-tokens` covers both cases. See
[Tokens after a restore](../tokens-after-a-restore.md), and `tests/backup/test_ending_tokens.py`.
