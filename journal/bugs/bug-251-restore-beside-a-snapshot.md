# Bug 251: a restore trusted an etcd that had been put back from a snapshot

## Who found it

A model that tested the operator's tools.

## How it showed

etcd was put back, and the cluster restored into a new namespace. An admin token that had been revoked after the backup worked again,
and the restore didn't say that tokens had ended.

## Cause

Any namespace with the old cluster's id was taken to hold all its revocations.

## Fix

It counts as incomplete, so that tokens end, if it lacks a revocation that the backup holds, if nodes have marked it as outdated, or
if etcd's log is shorter than its revision. `etcdctl snapshot restore` leaves it so: with etcd 3.4.23, an index of 29 and a revision
of 19 became 4 and 18.

A copy of etcd's folder that lacks nothing of the backup's shows none of that. It is, byte for byte, an etcd that lost power at that
moment, so it belongs to [bug 127](bug-127-restore-revives-tokens.md).

## Test

`tests/backup/test_etcd_put_back.py`. The run with a real `etcdctl` was made by hand, and ended the token.

## Options and wrong guesses

Comparing only with the backup would miss every snapshot that is newer than it.

## Cost

An etcd that was restored long before the backup can end tokens too. `--keep-tokens` keeps them.

## Since 0.5.0

A restore is told whether tokens stay, and no longer infers it. [Tokens after a restore](../tokens-after-a-restore.md)
names the tests that took the place of those above.
