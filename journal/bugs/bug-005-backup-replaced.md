# A cluster that had gone back replaced the only good backup

**Found by** a model that worked on backups (`lost-metadata.md`), and scripted by one that tested operations.

**How it showed.** All disks and the store went back to a snapshot. The cluster took 3,000 new events for the same day, and
its next backup deleted 1,000 saved events that only the backup held.

**Cause.** Positions and numbers of rows were compared. Both grow again on the other branch.

**Fix.** When a leader gives its timeline to a backup, it first commits an `Exported` record with 64 bits of that timeline's
checksum. A log that holds the record holds everything before it. An update needs the mark of each timeline in the
manifest, which already has the checksums, so this works with a damaged timeline too.

| Option | Why not |
|---|---|
| A mark when the backup begins | A snapshot between the mark and the export has the mark, and lacks events. |
| An id for each term, as in PostgreSQL's timelines | Machines that go back with their memory stay in the term. The id would also have to be each term's first entry. |
| Gaps in log time | No proof under wrong clocks, or for a short gap |
| Marks in the metadata store | It may be newer than the disks, or be rebuilt without them. |
| Compare the records themselves | It reads the whole history, and says nothing of rates. |

**Cost.** One log record for each partition and backup, so a backup needs a log that takes writes. A timeline keeps 4,096
marks (36 KiB at most); a folder that has missed more backups than that is refused. The manifest's format is 3.

**What remains.** A backup by an earlier release has no marks. Its first update is checked by counts, as before, and by
whether the cluster has a file from before the backup's position that the backup doesn't know. That is evidence, not proof.

**Test.** `test_a_cluster_that_went_back_and_took_more_events_does_not_replace_its_backup` in `tests/backup/test_updates.py`.
