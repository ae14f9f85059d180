# Bug 1019: `cluster wait` passed although its own read got `NoSuchKey`

- **Found by:** a model that wrote none of the code.
- **Cause:** the wait reads a byte of one object, since a store may list what it can't return. It looked only for errors, and "no such key" is an answer.
- **Fix:** that answer makes the object lost, as it does for every other read. The loss ends once the object has been read through.
- **Test:** `tests/bucket/test_half_working_buckets.py`, with a store whose list is stale.
