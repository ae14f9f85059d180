# Bug 282: a restore can't tell that etcd came from a disk snapshot

## Who found it

A model that tested the fixes of buckets, backups and clocks.

## How it showed

etcd's disk was put back to a snapshot from after the backup. An admin token that had been revoked since worked again after the restore,
which said nothing of ended tokens.

## Cause

Such an etcd keeps its log's index, and lacks nothing that the backup holds.

## Fix

None. It is byte for byte an etcd that lost power at that moment, whose revocations are complete. It is listed with bug 127, and the
runbook has revocations repeated after a snapshot.

## Test

`tests/known_bugs/test_127_restore_revives_tokens.py` shows a revived token, though without etcd.

## Options and wrong guesses

Ending tokens unless the old cluster had stopped cleanly would end them in nearly every real disaster.

## Cost

None.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
