# Bug 965: `export --all` blamed a sound gateway for a dead partition

- **Found by:** a model that wrote none of the code.
- **How it showed:** it failed, rightly, but said that the gateway had stopped answering.
- **Cause:** the gateway looks for a leader for 30 s, and two of the three commands that list advertisers gave up after 15.
- **Fix:** they share one call, with the third's patience.
- **Test:** `tests/cli/test_listing_advertisers.py`.
