# Bug 624: a cluster took itself for a copy after its folders were replaced quickly

**Found by** a model that wrote none of the code. It replaced all three folders within 10 s, with `cluster wait` in between. The cluster then deleted nothing in its bucket.

**Cause.** The bucket lists the owner's folders, and the leader brought that list up to date only every 10 s. The existing test shortened that time.

**Fix.** The census behind `cluster wait` brings it up to date too.

**Cost.** One more write to the bucket in a wait, if replicas have changed.

**Tests.** `test_the_wait_ends_only_once_the_bucket_lists_a_new_folder` in `tests/bucket/test_archive.py` fails without the fix. The finder's script held in its one run.
