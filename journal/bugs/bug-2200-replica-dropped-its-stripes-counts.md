# Bug 2200: a restarted replica lost its stripes' counts, and later answered fresh zeros

**Fixed.** Found by a model that wrote none of the code, by reading and then on real nodes.

**How it showed.** A spread partition had 192,000 impressions in open windows. One replica restarted during the recount for a large new view.
When it next led, every open window had 0 impressions, with `stale: false` and a clean status.

**Cause.** A checkpoint leaves out large sums, so the replica borrows the current and then the pending one. The new epoch came into force during the second copy, which made the *current* sum missing again.
Nobody looked twice, and copying a missing sum into a fold gave no rows: unknown was read as none.

**Fix.** The replica borrows until neither sum is missing. A fold is not attached while one is, which also covers a leader's checkpoint that arrives after the borrowing. Copying a missing sum raises.

**Cost.** None.

**Tests.** `test_both_sums_are_regained_although_an_epoch_comes_into_force_meanwhile` and the one after it, in `tests/simulator/test_many_rows.py`.
