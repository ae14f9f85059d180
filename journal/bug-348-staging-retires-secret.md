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

**Open.** It was found too late to try a fix. Left to try: to pass over a successor that is older than the backup.

## Test

`tests/known_bugs/test_348_staging_retires_secret.py`, expected to fail.

## Options and wrong guesses

None yet.

## Cost

None.
