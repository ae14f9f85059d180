# An update deleted the last copy of events whose archive had been merged, and then given up

**Found by** a model that tested the operator's tools, on 0.3.0.

**Cause.** The given-up file was sought by name in the old timeline, and later events of the same day made up for its rows.

**Fix.** Made with that of [the last copy](bug-004-backup-drops-last-copy.md): a newly given-up archive that begins within
the backup's positions refuses the update.

**Test.** `test_a_given_up_file_may_have_been_merged_from_those_of_the_backup` in `tests/backup/test_succession.py`.
