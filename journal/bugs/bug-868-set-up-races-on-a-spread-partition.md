# Bug 868: a test's set-up failed by chance on a spread partition

- **Found by:** the last stage of `.ci/run` on `ca4b40d1`, and again on `6678d206`. It passed in two earlier runs.
- **How it showed:** `test_a_cut_waits_for_the_recount_that_a_block_owes_beside_a_staged_replay` needs a minute to close before its block takes effect. That minute already had the block's epoch.
- **Cause:** the test restarts its nodes five minutes ahead. One log closes the minute with the new leader's first entry, before any duty runs. A spread partition closes it
  only with `Passed`. In a trace of the home's records, `Prepare` and `Announced` came in the same 10 ms, and `Passed` beat `Enforce` by 30 ms.
  Both orders are right: a minute that is still open gets the block at once, and is owed nothing.
- **Fix:** the test's plugin holds the block back until that minute has closed. Every assertion and limit is as it was, and the mark in `tests/spread.py` is gone.
- **Cost:** none. The product is unchanged.
- **Test:** it failed one of two spread runs before. Since, it has passed 30 of 30 spread and 30 of 30 on one log, beside a full run of CI.
