# A node could not start on a full disk

**Found by** a model that tested the log. After a crash of all three, another program filled one node's disk. That node ended
at each start with its ballast untouched, and every partition waited for its answer.

**Cause.** A start saves the node's copy of the metadata, and any error there was fatal. Only the open log gave up the
ballast, and it opens later.

**Fix.** A lack of space no longer fails that save: it is retried, as it is while the node runs. A takeover needs only the
node's answer. The log also gives up its ballast before it recovers, since recovery writes a little. Only freeing the ballast
earlier would not do, as the other program may have taken that room too.

**Tests.** The first three in `tests/storage/test_starting_on_bad_disks.py`.

**What remains.** A new folder, or one that an upgrade must mark, still needs room for its `identity` file.
