# Bug 221: a second restore revived a token that the first restored cluster had revoked

## Who found it

A model that tested the fixes of imports and tokens.

## How it showed

Cluster A was backed up and restored to B, which issued and revoked an admin token. After a restore of the same backup to C it
worked again, if the namespace of B or of A was gone.

## Cause

Only the tokens of A and its ancestors were ended.

## Fix

Such a restore now ends the tokens of every cluster but its own, also of those that nothing names (`STRANGERS` in
`http/tokens.py`). Each cluster that is restored from it later adds itself to the exceptions, so `--keep-tokens` keeps what was
valid. Ingest tokens stay, as in [bug 127](bug-127-restore-revives-tokens.md).

## Test

`test_it_ends_the_tokens_of_an_earlier_restore_that_nothing_names` in `tests/backup/test_lapsed_tokens.py`.

## Options and wrong guesses

The first fix ended the tokens of every cluster that A's namespace names, which did nothing where A's store was gone.

## Cost

Two more entries among the revocations. An unrelated cluster that shares the secret can no longer issue tokens for this one.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
