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

**What remains.** A restore whose keys can't write is not protected, nor is one that began before this release first wrote
to the folder. It then fails and names the file. An update can't learn of a reader that leaves no trace, so only keeping former
files in every run would help. That would keep expired events in every backup, and was not built.

**Tests.** `test_damage_is_named_and_mended` no longer gives `--verify`. `tests/backup/test_updates.py` has the two kinds of reader.
Keys that can't write are in `tests/known_bugs/test_123_unannounced_restore.py`, expected to fail.
