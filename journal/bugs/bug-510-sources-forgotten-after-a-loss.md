# Bug 510: after an accepted loss of partition 0, a source doubled in sound partitions

- **Found by:** a model that wrote none of the code.
- **How it showed:** a file's first row had been mended. After the loss the file was imported again, as the runbook says, and its
  rows counted twice.
- **Cause:** ids depend on the first row that the source began with, and only the lost record had its digest.
- **Fix:** the timeline notes the time of a loss. New rows from before it are looked up in the log, as for
  [509](bug-509-imported-before-doubled-skipped-rows.md). Those that survive under other ids are rejected, and the lost ones are
  sent.
- **Other options:** refusing every new source with earlier events would stop the sending that recovers the lost rows. The digest
  can't be recovered from the ids.
- **Cost:** those of 509. Every later import of such a file rejects the same rows again, and exits with 1.
- **Edited rows:** only the lost record could show an edit. So a new source is refused if the log lacks one of its rows, but has made ids in its
  advertisers' minutes. The user then says which case it is, as after an upgrade: `--imported-before`, or a salt. Looking only for the file's own
  rows would miss a campaign that was renamed in all of them. A new log that shares a minute with the one before is refused too, if it is older than the loss.
- **Still open:** a row that is given to an advertiser of partition 0 looks like one of the lost rows, and a file whose times were all moved looks like a new one.
  File and log are the same either way, so only refusing every import that recovers lost rows would stop those. For a later restore, see [bug 961](bug-961-backup-forgot-a-lost-source.md).
- **Test:** `tests/loading/test_unrecorded_rows.py`.
  `tests/known_bugs/test_510_forgotten_source.py` shows the unnoticed edit.
- **Later:** closed by [copies of sources](../an-imports-duplicates.md#sources-after-a-loss-509-510). The lookups and their tests are gone.
