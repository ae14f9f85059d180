# Bug 960: an import that ran through a restore counted rows twice

- **Found by:** a model that wrote none of the code.
- **How it showed:** a source began after the backup, and its first row had been mended. Its import retried into the restored cluster. Repeated as the runbook says, 600,000 rows counted as 803,314.
- **Cause:** made ids depend on the source's record, which was made only in the old cluster. The restored one took the rows without it, so the repeat made other ids.
- **Fix:** the answer about a source names its cluster, and the import sends its events with `?cluster=ID`. Any other cluster answers 409, and the import says to send every file again.
- **Rejected, on paper:** recording the source again at the end misses an import that is killed first. Treating every restore like [a loss of partition 0](bug-510-sources-forgotten-after-a-loss.md) would refuse sound new files after each one.
- **Cost:** one more parameter, which is checked once for each distinct head. It needs level 6, since earlier gateways reject it. Below that, stop imports before a restore.
- **Test:** `test_an_import_sends_nothing_to_a_cluster_that_was_restored_meanwhile` in `tests/loading/test_unrecorded_rows.py`.
