# Bug 868: a test's set-up fails by chance on a spread partition (open)

- **Found by:** the last stage of `.ci/run` on `ca4b40d1`, and again on `6678d206`. It passed in two earlier runs.
- **How it showed:** `test_a_cut_waits_for_the_recount_that_a_block_owes_beside_a_staged_replay` needs a minute to close before its block takes effect. That minute already had the block's epoch.
- **Likely cause,** not traced: a spread partition closes only at a barrier, so the block can win the race after the restart.
- **Fix:** none yet. `tests/spread.py` expects any of its assertions to fail, which is too wide. On one log it has no mark.
