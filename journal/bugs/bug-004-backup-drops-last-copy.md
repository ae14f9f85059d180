# A backup's update deleted the last copy of an archive

**Found by** a model that tested operations.

**How it showed.** The cluster lost an archive, and the next backup rightly kept its earlier copy. After `accept-loss`, the
backup after that deleted the copy, and exited with 0.

**Cause.** `succession.py` skipped every file in the old timeline's `absent`, as if the backup lacked it. That is the
cluster's view. Only the manifest's `lacking` says what the backup lacks.

**Fix.** Both rules read `lacking`. Two more ways to the same loss were found by reading, and closed:

- The given-up archive may be a merge of files that the backup holds under other names. Only a count of rows by day stood
  in the way, which later events make up for. Now any newly given-up archive that begins within the backup's positions refuses the update.
- A damaged timeline in the backup switched every check off ("anything is better"), although its archives may be the last
  copies. The new timeline is now held to what the manifest shows.

**Cost.** After `accept-loss`, backups go to a new folder or need `--replace`, as the manual already said.

**Tests.** `test_the_last_copy_of_a_given_up_archive_stays` in `tests/backup/test_updates.py`, and two in `test_succession.py`.
