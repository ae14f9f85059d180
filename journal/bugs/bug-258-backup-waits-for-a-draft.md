# Bug 258: a backup failed if the one holder of a staged block was away

## Who found it

A model that read the code. The model that fixed files reproduced it.

## How it showed

With a replay staged, the node that had its block was killed or paused. A backup that began at once asked for that block until its
`--timeout` of 40 s, and failed.

## Cause

The leader counts such a draft again, under another name. The backup took a newer timeline only for a file that was gone or damaged,
and not for one whose holder didn't answer.

## Fix

It waits 2 s for a draft, and then takes a newer timeline, until `--timeout` has passed.

## Test

`test_a_backup_goes_on_without_the_node_that_had_a_draft` in `tests/node/test_drafts.py`.

## Options and wrong guesses

If the gateway called the draft gone, the backup would give up after five rounds, which is too soon for a large recount.

Two more suspicions from the same reading did not repeat. A disk that hangs during a handover to its node stopped no saving, at seven
moments in the simulator (`tests/simulator/test_lasting_faults.py`). And etcd's unpaged snapshot, which has 6 s, still came with
400 MiB of shared keys on loopback, after 13 s and six tries. A slow link was not tried.

## Cost

While it waits for a draft, the backup fetches the timeline every few seconds.
