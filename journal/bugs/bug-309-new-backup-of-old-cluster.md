# Bug 309: the new command spoiled the backup of a cluster that still ran 0.3.0

## Who found it

A model that tested the operator's tools.

## How it showed

It rewrote the backup in format 3, which 0.3.0 refuses. Every later update failed with a false report of lost records.

## Cause

The manifest claimed that each log had recorded the backup's mark, which 0.3.0 doesn't do. Its outline decoded by defaults.

## Fix

The outline's `namespace` is required, so the command names the other release before it writes any file of a backup.

## Test

`test_no_backup_is_taken_of_a_cluster_that_records_no_marks` in `tests/cli/test_other_releases.py`.

## Options and wrong guesses

The other pairings were tried on real clusters: 0.3.0's command refuses a new cluster, and a cluster of 0.3.0 refuses a new backup.

## Cost

A cluster of 0.3.0 must be backed up with its own command, as the checklist says.
