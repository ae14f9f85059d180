# Bug 857: campaigns without events kept everyone's spend stale

- **Found by:** the history check, seed 11201. On an idle cluster, each of 20 polls of `/v1/spend` took about 6.5 s and was stale, although it listed no change.
- **Cause:** once a type had a price or a sum, every update wrote that type's JSON for every campaign that the partition knew. The run had set prices for 440,000, and its floods had made more.
- **Fix:** the campaigns without events today share one row.
- **Measured:** beside 440,000 priced campaigns and three sums, a poll fell from 0.75 s to 0.09 s, in one run each. That is less than the check saw, and the rest was not traced.
- **Cost:** none.
- **Test:** `tests/billing/test_idle_campaigns.py`.
