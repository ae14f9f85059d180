# Bug 961: a restored cluster forgot that sources had been lost

- **Found by:** a model that wrote none of the code.
- **How it showed:** after a loss of partition 0, a backup and a restore, [bug 510](bug-510-sources-forgotten-after-a-loss.md) was back: 1,000 rows counted as 2,000. That bug's file admitted this, but the known issues didn't.
- **Cause:** only the partition's route says that a loss was accepted, and a backup holds no routes.
- **Fix:** a backup's timeline carries that time as `forgot_at`, also through later backups.
- **Wrong guess:** that the timeline's `lost_at` would do. Every restore and every takeover from disks alone sets it too, so sound files would be refused.
- **Cost:** one field at level 6. A backup that was taken below that level lacks it.
- **Test:** the end of `test_a_source_that_is_lost_with_partition_0_adds_only_its_lost_rows` in `tests/loading/test_unrecorded_rows.py`.
