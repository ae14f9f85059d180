# Bug 283: `--keep-tokens` kept nothing after an earlier restore without it

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

A first restore ended the old cluster's tokens. A second one with `--keep-tokens`, beside the same etcd, ended them too.

## Cause

It took over all the first one's revocations, among them the marks that end whole clusters' tokens.

## Fix

With `--keep-tokens` those marks are inherited only from the cluster that was backed up.

## Test

The last restore of the first test in `tests/backup/test_etcd_put_back.py`.

## Options and wrong guesses

None.

## Cost

None.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
