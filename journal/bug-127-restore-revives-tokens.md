# A restore revives tokens that were revoked after the backup

- **Status:** open. No fix has been tried yet.
- **Found by** a model that read the docs, the journal and the code.
- **How it shows:** Tokens that were revoked after a backup work again after its restore, if the new cluster has the
  same secret.
- **Suspected cause:** the restored cluster takes every token that the secret signed, and knows only the backup's
  revocations.
- **Test:** `tests/known_bugs/test_127_restore_revives_tokens.py`, expected to fail.
