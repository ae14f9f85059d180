# Bug 876: a drain could disown the `--moved-from` bucket

Found by a model that wrote none of the code, by reading.

**How it showed.** All three replicas could be drained while that bucket was out of reach. Its `owners/PARTITION` would then name no present node, and
nothing there would expire.

**Cause.** The drain's gate, and the census, looked only at the owners under `--archive`.

**Fix.** Both look at both buckets, and name the object that they wait for.

**Cost.** If the old bucket is deleted while the flag stays, drains of stores and `cluster wait` can fail until the flag is removed.

**Test.** `test_a_drain_of_replicas_waits_for_the_bucket[3-True]` in `tests/bucket/test_draining_owners.py`.
