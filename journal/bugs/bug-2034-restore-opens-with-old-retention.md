# Bug 2034: a restored cluster opened with the backup's retention

## Who found it

A model that wrote none of the code.

## How it showed

For half a second, resent events were rejected for good as too old.

## Cause

Leaders followed the settings only once the cluster was open.

## Fix

A restored log follows them while it is closed, and the restore ends only when every log has them.

## What it cost

A restore with later settings takes up to half a second longer.

## Test

`tests/backup/test_simulated.py`

## What remains

A cluster that is still at level 7 doesn't wait, since a leader of 0.7.0 would never answer.
