# Bug 745: after an accepted loss, every invoice asked about events without a value

- **Found by:** a model that wrote none of the code, in the second fix of bug 524. No release had it.
- **How it showed:** a billed period with such events became incomplete. Each later invoice got 409, or with consent another adjustment of 0.
- **Cause:** the test for a loss that no invoice had stated took the truth of a generator, rather than of what it yields.
- **Fix:** it looks at the ranges. The three other tests of `outside` for truth were right.
- **Cost:** none.
- **Test:** `test_each_accepted_loss_asks_once` in `tests/measures/test_replayed_sums.py`.
