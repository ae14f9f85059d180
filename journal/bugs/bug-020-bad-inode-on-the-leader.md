# One bad inode on the leader made exact counts unreadable

**Found by** a model that tested failing disks. With one block's inode cleared on the leader, every read of that minute failed
for 230 s, beside two sound replicas.

**Cause.** Only failed reads counted as a file's fault. A failed `stat` was an error of the whole job, and it also ended the
node's look at its holdings, and its garbage collection.

**Fix.** If `stat` fails on a file and works on its folder, the file is unreadable: it is reported as lacking, and fetched.
That alone cures nothing on ext4, where renaming over such a name fails too. When the replacement fails and the name still
can't be looked up, the replica gives way to a fitter one, and status names the file and the cure. Garbage collection skips the name.

| Option, weighed on paper | Verdict |
|---|---|
| Keep the new copy under another name | Every process would have to look twice for every file. |
| Link all other files into a new folder | It races with every writer. |

**Tests.** The last two in `tests/storage/test_starting_on_bad_disks.py`. The tester's script now has no verdict, because it waits
for the damaged node to lead.

**What remains.** The node lacks that copy, and fails `/healthz`, until its file system is checked or its disk replaced.
