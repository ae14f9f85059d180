# Bug 965: `export --all` blamed a sound gateway for a dead partition

- **Found by:** a model that wrote none of the code.
- **How it showed:** it failed, rightly, but said that the gateway had stopped answering.
- **Cause:** the gateway looks for a leader for 30 s, and two of the three commands that list advertisers gave up after 15.
- **Fix:** they share one call, which waits 35 s.
- **What failed:** the third's 300 s. Behind a balancer, a frozen machine then held an export up for that long. With 35 s it failed instead, since the time for retries was over, so that is now 35 s longer too.
- **Cost:** it now does for 20 s longer than before. Beside a dead partition, the error comes after 93 s instead of 30.
- **Test:** `tests/cli/test_listing_advertisers.py`.
