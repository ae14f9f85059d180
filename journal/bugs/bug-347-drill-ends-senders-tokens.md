# Bug 347: after a restore drill, a real restore ended the ad servers' tokens

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

A backup was restored as a drill, under its own secret in the same etcd, and that namespace was deleted. A later real restore,
beside the intact old namespace, ended every token. Running it again with `--keep-tokens` undid nothing.

## Cause

The old namespace records every cluster that was restored from it, whatever its secret. A missing one means that revocations are
unknown, and since the fix of bug 127 that ends ingest tokens too.

## Fix

The operator now says whether tokens stay. A namespace that is missing only makes the restore say whose revocations it could not
read. [Tokens after a restore](../tokens-after-a-restore.md) has the options.

## Test

The first test of `tests/backup/test_keeping_tokens.py`.
