# Bug 867: Ctrl-C gave a traceback

- **Found by:** `test_counts_can_be_followed`, once.
- **How it showed:** `kestrel counts --follow` exited with 1 and "cannot release un-acquired lock", and not with 130.
- **Cause:** Python's `Condition.wait` releases its lock just before the block that takes it again. An interrupt in between turns into that error.
- **Fix:** the blocking client raises the interrupt behind such an error.
- **Cost:** none.
- **Test:** `tests/client/test_interrupted_wait.py`.
