# One bad inode stopped a node's garbage collection

- **Status:** fixed, along with [a bad inode on the leader](bug-020-bad-inode-on-the-leader.md).
- **Found by** a model that tested the cluster's core.
- **How it showed:** one unpublished file couldn't be looked up. A sound node deleted 8 or 9 obsolete files, and 45 s later this
  node had deleted none, in two runs of two. Status listed no problem.
- **Cause:** a round reads all candidates' stamps in one step, and `Copies.stamp` caught only a missing file, so each round failed whole.
- **Fix:** a file that can't be looked up has no stamp, and is left as it is. It stays until the file system is checked.
- **Test:** `tests/storage/test_garbage_with_bad_inode.py`, which fails on 0.3.0. A symbolic link to itself stands in for the
  bad inode. The run on a damaged file system was not repeated.
