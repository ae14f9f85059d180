# Bug 348: a staging copy's rotation barred production's secret from restores

## Who found it

A model that tested the fixes of restores and copied folders.

## How it showed

Staging was restored from production's backup in the same etcd, and rotated to its own secret. A restore of production's next
backup then exited with 1, and called production's current secret retired.

## Cause

The fix of bug 308 takes the retired secrets of every cluster that was restored from the old one, even if the backup is newer than
that cluster.

## Fix

Only the backup's own list of retired secrets refuses a restore. If the old cluster retired the secret after the backup, the restore
warns. What its copies retired is ignored. [Tokens after a restore](../tokens-after-a-restore.md) has the options.

## Test

`tests/backup/test_keeping_tokens.py`.
