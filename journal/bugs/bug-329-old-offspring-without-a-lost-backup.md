# Bug 329: offspring of 0.3.0's tokens outlived their issuer in two more cases

## Who found it

A model that tested the operator's tools.

## How it showed

An admin token that 0.3.0 had issued was revoked, and its child still got 200: after `--recover-metadata`, and after a restore of
0.3.0's backup beside its intact namespace, if that wasn't the default one. That restore also missed later revocations.

## Cause

No node mirrored who had issued such tokens. A backup of 0.3.0 names no namespace, and the restore looked only in `kestrel`.

## Fix

The lineage lies under `shared/`, and the coordinator of an upgraded cluster writes it there once. If a backup names no
namespace, the restore looks for its cluster's id among the first 1,000 in etcd.

## Test

`tests/backup/test_old_offspring.py`.

## Options and wrong guesses

A flag for the namespace would leave the default unsafe. Mirroring the whole list of tokens would wake every node for each new one.

## Cost

Each node's mirror grows by 38 bytes for each token that an issued admin token issued under 0.3.0. A role that is confined to its own
namespace can't search, and the restore then ends the old tokens.
