# Bug 2095: `cluster wait` passed while an archive had two copies

**Narrowed to files that are published at the wait's very end.** Found by a model that wrote none of the code.

**How it showed.** The command waited for a paused gateway. Meanwhile a large archive was published, whose third copy was slow. The gateway woke, and the command passed.

**Cause.** Files that were newer than the *command* could lack a copy, however long the command had waited for something else.

**Fix.** Only files that are newer than the partition's own clean census are exempt.

**Why not all files.** Under load some large file is always on its way, so the wait would never end. And a file can be published just after any check.
Such a file has two synced copies, so it survives the loss of the machine that the wait was for. After 10 s it counts as missing in any case.

**Cost.** A wait can take one more poll.

**Test.** `test_a_file_that_is_published_during_a_wait_must_get_its_third_copy` in `tests/storage/test_files.py`.
