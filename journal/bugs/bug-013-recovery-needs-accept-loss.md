# `--recover-metadata` could need `--accept-loss` with every log intact

**Found by** the model that built the recovery (`lost-metadata.md`), and scripted by one that tested operations.

**Cause.** A log enters a term a moment before the node's mirror of the metadata is saved, or long before if that file
can't be written. If only some logs were in the new term, nobody knew where it starts.

**Fix.** The log's head, which is written anyway when the log enters a term, now holds that term's route. Recovery uses it
where the mirror's route is of an earlier term (`Disk.versions`).

Two other ways were weighed. Syncing the mirror before the log adopts a term costs a sync in every takeover, and stops
takeovers while that file can't be written. Working the start out from the logs' terms is safe if two of three are in the
new term. With one, that log may be a laggard, or the only sound holder of commits whose other disk went back, and nothing tells which.

**Cost.** One route in each head. Logs that last entered a term under an earlier release have none, and are treated as before.

**Test.** `test_mirrors_that_missed_a_takeover_need_no_consent_to_a_loss` in `tests/meta/test_recovery.py`.
