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

**Open.** It was found too late to try a fix. Left to try: to record only successors that share a secret, and to refuse before any
change unless the operator has chosen.

## Test

`tests/known_bugs/test_347_drill_ends_senders_tokens.py`, expected to fail.

## Options and wrong guesses

None yet.

## Cost

None.
