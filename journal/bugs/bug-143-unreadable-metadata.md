# An unreadable `metadata` or `identity` file kept a node from ever starting

**Found by** a model that tested the core, by clearing the file's inode.

**Cause.** Wrong contents counted as no file, but a read error ended the node.

**Fix.** The errors that mean damage (`EIO`, `EUCLEAN`, `EBADMSG`) count as wrong contents do. A name with a bad inode can't be
replaced either, so the node goes on under `NAME.1`, up to `NAME.3`, and the highest that exists counts. Other errors, such
as a lack of permission, still stop it: they say nothing against the file, which guards the folder.

**Test.** `tests/meta/test_unreadable_files.py`.
