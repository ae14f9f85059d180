# Bug 308: a restore revived the tokens of a retired secret

## Who found it

A model that tested the operator's tools.

## How it showed

A secret was retired, but its file not yet replaced. After a backup and a restore on those machines, its tokens got 200.

## Cause

A new cluster takes the first secret that it finds, and neither the backup nor the restore carried the list of retired ones.

## Fix

A backup holds their fingerprints, and the restore adds those of the old namespace if it can read that. It refuses a cluster that
accepts one of them, until it has been retired there too. The restored cluster inherits the list.

## Test

`tests/backup/test_tokens_from_the_secret.py`.

## Options and wrong guesses

The restore could retire the secret itself, but only if every node has the next one. `retire-secret` already checks that.

## Cost

One more command in such a restore.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
