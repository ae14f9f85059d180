# Bug 168: status was clean while one machine was left on the former `--archive`

## Who found it

A model that tested operations.

## How it showed

Two of three nodes were restarted with a new bucket. The third led the partition, so nothing was copied, and `status --check`
passed. Emptying the former bucket then took the raw records of 1,000 saved events.

## Cause

Objects were compared only with the leader's own setting, and no report carried a node's `--archive`.

## Fix

Every node that can lead reports its setting, and status warns while they differ. The manual's gate for emptying a bucket is that
status has stopped warning.

## Test

`tests/bucket/test_mixed_archives.py`.

## Options and wrong guesses

Failing `cluster wait` was proposed too, but it gates each step of the rolling restart that changes the setting. Keeping the
setting in the metadata store would end the difference, but a copy of a cluster needs a setting of its own.

## Cost

A field in each report.
