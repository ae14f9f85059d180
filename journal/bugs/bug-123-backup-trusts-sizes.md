# A backup's update trusted names and sizes, and could delete what a restore read

**Found by** a model that read the manual's caveats.

**Rotten files.** An update kept any file of the right size, unless it was given `--verify`. Now every run rereads every
file that it keeps, and the flag has no effect. That costs a read of the whole backup in each run, which in a bucket is
traffic. Checking a share of the files in each run would be cheaper, but then exit status 0 would not mean that the backup restores.

**Restores.** An update deleted the former files whatever was reading them.

- In a folder, a restore shares a lock on `readers`, and a commit that can't have it alone fails and changes nothing. The
  folder's `lock` would not do: `cp -al` shares it, so restoring Monday's copy would have stopped today's backup. Each
  folder locks the byte of its own inode number.
- A bucket has no locks. A restore puts an object under `readers/` before it reads the manifest, and an update looks there
  after it has swapped the manifest. If it finds one, it leaves the deleting to the next run. Refusing instead would let a
  killed restore stop backups until its object counts as abandoned, after seven days.

**Keys that can't write.** An update can't learn of such a restore. So the restore copes: if a file is gone and the manifest has
changed, it goes on with the new backup of the same cluster, and says so. Files that it has sent already are not sent again. For
that, no partition takes its timeline until all files are there, and the cluster lets only the command that began with the former
backup change it. Keeping former files for a while would keep expired events in every backup, and a slow restore could outlast any
while.

**Tests.** `test_damage_is_named_and_mended` no longer gives `--verify`. `tests/backup/test_updates.py` has the two kinds of reader
that announce themselves. `tests/backup/test_overtaken_restore.py` has keys that can't write. It replaces a test that demanded that
the update delete nothing, and demands instead that the restore ends with every record.
